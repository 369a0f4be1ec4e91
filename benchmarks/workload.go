package main

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"perch.example/perch/addr"
)

const (
	maxServers = 200
	maxHosts   = 250_000
)

// A workload is the same for both systems, and every process can work it out from these numbers.
// Task identifiers count from 1, host by host.
type workload struct {
	Hosts, PerHost, Peers int
	Changes, Rate, Burst  int
	Seed                  uint64
}

func (w workload) tasks() int          { return w.Hosts * w.PerHost }
func (w workload) home(id addr.ID) int { return int(id-1) / w.PerHost }

// peer returns a host's kth peer. It has one in each of Peers equal parts of the table, so they are
// distinct and scattered, and whether a task is among them needs no set.
func (w workload) peer(host, k int) addr.ID {
	width := uint64(w.tasks() / w.Peers)
	return addr.ID(1 + uint64(k)*width + addr.Mix(addr.Mix(w.Seed, uint64(host)), uint64(k))%width)
}

func (w workload) interested(host int, id addr.ID) bool {
	k := int(id-1) / (w.tasks() / w.Peers)
	return k < w.Peers && w.peer(host, k) == id
}

// A change moves a task from its home to another host.
type change struct {
	ID  addr.ID
	To  int
	Due time.Duration // after the start
}

// changes returns moves of distinct tasks, in the order in which they are due.
func (w workload) changes() []change {
	r := rand.New(rand.NewPCG(w.Seed, 0))
	var all []change
	for taken := make(map[addr.ID]bool); len(all) < w.Changes; {
		if id := addr.ID(1 + r.IntN(w.tasks())); !taken[id] {
			taken[id] = true
			due := time.Duration(len(all)/w.Burst*w.Burst) * time.Second / time.Duration(w.Rate)
			all = append(all, change{id, (w.home(id) + 1 + r.IntN(w.Hosts-1)) % w.Hosts, due})
		}
	}
	return all
}

// A subnet gives every node a loopback address of its own. It is drawn at random, so that runs do not meet.
type subnet struct {
	Second byte
	Port   uint16
}

func newSubnet() subnet { return subnet{byte(4 + 4*rand.N(60)), uint16(10_000 + rand.N(9_000))} }

func (s subnet) server(i int) addr.Locator { return s.at(1 + i) }
func (s subnet) host(i int) addr.Locator   { return s.at(256 + i) }

func (s subnet) at(n int) addr.Locator {
	ip := netip.AddrFrom4([4]byte{127, s.Second + byte(n>>16), byte(n >> 8), byte(n)})
	l, _ := addr.LocatorFrom(netip.AddrPortFrom(ip, s.Port)) // an IPv4 address with a port is always valid
	return l
}
