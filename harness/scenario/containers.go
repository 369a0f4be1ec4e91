package scenario

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// Limits on a scenario of containers.
const (
	maxMachines    = 1000
	maxContainers  = 50_000
	maxConnections = 1000
	minData        = 1 << 20
	maxData        = 1 << 40
)

// Containers describes a scenario whose tasks are real programs under containerd.
type Containers struct {
	Rack        int     // where they all start
	ClientHosts int     // added to the fleet, for their clients
	Link        float64 // each machine's, in bits a second each way
	// After is how long traffic goes on once every drain has ended.
	After     time.Duration
	Interrupt Victim
	Groups    []ContainerGroup
}

// A Victim is what is killed while the largest container is being copied.
type Victim string

// The victims.
const (
	NoVictim     Victim = "none"
	TargetVictim Victim = "target"
	LeaderVictim Victim = "leader"
)

// ParseVictim checks the name of one.
var ParseVictim = oneOf(NoVictim, TargetVictim, LeaderVictim)

// A Program is a server that keeps values by key.
type Program string

// The programs.
const (
	Redis        Program = "redis"
	DurableRedis Program = "redis-aof"
	Memcached    Program = "memcached"
	JVM          Program = "jvm"
	NodeJS       Program = "node"
	SQLite       Program = "sqlite"
)

// Programs has them all.
var Programs = []Program{Redis, DurableRedis, Memcached, JVM, NodeJS, SQLite}

var parseProgram = oneOf(Programs...)

// A ContainerGroup is a set of like containers.
type ContainerGroup struct {
	Name        string
	Program     Program
	Count       int
	Data        Range[int] // bytes of values
	Volume      Range[int] // bytes of other files
	Connections int        // to each
	Rate        float64    // writes a second to each, on average
}

var containerName = regexp.MustCompile(`^[a-z][a-z0-9]*(-[a-z0-9]+)*$`)

func isContainerName(name string) bool { return len(name) <= 32 && containerName.MatchString(name) }

func size(lo, hi uint64) parser[int] {
	return func(text string) (int, error) {
		n, err := humanize.ParseBytes(text)
		if err != nil || strings.Contains(text, ",") || n < lo || n > hi { // the parser drops a decimal comma
			return 0, fmt.Errorf("want a size such as 64MiB, from %s to %s", humanize.IBytes(lo), humanize.IBytes(hi))
		}
		return int(n), nil
	}
}

func bitRate(text string) (float64, error) {
	for suffix, unit := range map[string]float64{"Mbit": 1e6, "Gbit": 1e9} {
		if digits, ok := strings.CutSuffix(text, suffix); ok {
			n, err := number(1, 1000)(digits)
			return n * unit, err
		}
	}
	return 0, errors.New("want a rate such as 500Mbit or 10Gbit")
}

func (s *Scenario) readContainers(top section) {
	in := top.section("containers", "rack", "client_hosts", "link", "after", "interrupt", "groups").require("groups")
	c := &Containers{
		Rack:        get(in, "rack", 0, integer(0, s.Fleet.Racks()-1)),
		ClientHosts: get(in, "client_hosts", 1, integer(1, maxMachines)),
		Link:        get(in, "link", 10e9, bitRate),
		After:       get(in, "after", 5*time.Second, anyDuration),
		Interrupt:   get(in, "interrupt", NoVictim, ParseVictim),
	}
	s.Containers = c
	for _, item := range in.items("groups") {
		group := newSection("a group of containers", item.Line, item, in.err,
			"name", "program", "count", "data", "volume", "connections", "rate").require("name", "program", "count", "data", "rate")
		g := ContainerGroup{
			Name:        get(group, "name", "", word),
			Program:     get(group, "program", Redis, parseProgram),
			Count:       get(group, "count", 1, integer(1, maxContainers)),
			Data:        get(group, "data", Range[int]{}, rangeOf(size(minData, maxData))),
			Volume:      get(group, "volume", Range[int]{}, rangeOf(size(0, maxData))),
			Connections: get(group, "connections", 4, integer(1, maxConnections)),
			Rate:        get(group, "rate", 1, rate),
		}
		if !isContainerName(g.Name) {
			group.fail("name", "want up to 32 small letters, digits and dashes")
		} else if slices.ContainsFunc(c.Groups, func(other ContainerGroup) bool { return other.Name == g.Name }) {
			group.fail("name", "another group is already called %q", g.Name)
		}
		c.Groups = append(c.Groups, g)
	}
	switch f := s.Fleet; {
	case c.count() != f.Tasks:
		in.fail("groups", "they have %d containers, and the fleet %d tasks", c.count(), f.Tasks)
	case f.Tasks > maxContainers || f.Hosts+c.ClientHosts+f.StoreReplicas+f.Routers > maxMachines:
		top.fail("fleet", "want at most %d containers and %d nodes", maxContainers, maxMachines)
	case f.Processes != f.Hosts || f.CacheEntries != 0:
		top.fail("fleet", "containers take neither processes nor cache_entries")
	case s.Traffic.Streams != nil || s.Traffic.PeersPerHost != 0:
		top.fail("traffic", "containers take only zipf")
	case top.has("moves") || s.Network != (Network{Delay: s.Network.Delay}):
		top.fail("containers", "they take no moves, and of network only delay")
	}
	s.checkContainerEvents(top)
}

// checkContainerEvents admits only kills that leave the store a majority, and every container its source.
func (s *Scenario) checkContainerEvents(top section) {
	rack, drains, leaders := s.Containers.Rack, 0, 0
	for _, e := range s.Events {
		switch {
		case e.Hog != nil:
		case e.Kill != nil:
			nodes := e.Kill.Nodes
			if nodes.Kind == StoreLeader {
				leaders++
			}
			isTarget := nodes.Kind == OneHost && s.Fleet.RackOf(nodes.N) != rack
			if e.Kill.Restart || !isTarget && nodes.Kind != StoreLeader && nodes.Kind != OneRouter {
				top.failAt(e.Line, "containers take a kill of store:leader, router:N or a host:N outside rack %d, with no restart", rack)
			}
			if 2*leaders >= s.Fleet.StoreReplicas {
				top.failAt(e.Line, "this kill would leave the store without a majority, and containers take no restart")
			}
		case drains == 0 && e.Drain != nil && e.Drain.Rack == rack && e.Drain.Then != ThenReuse:
			drains++
		default:
			top.failAt(e.Line, "containers take one event besides hog and kill: a drain of rack %d, then keep or kill", rack)
		}
	}
}

// CheckReceived is for a scenario of containers that was not parsed here. Its names become paths and the arguments of
// programs, and its counts become processes.
func (s *Scenario) CheckReceived() error {
	c, f := s.Containers, s.Fleet
	if c == nil || f.HostsPerRack < 1 || c.Rack < 0 || c.Rack >= f.Racks() {
		return errors.New("the scenario has no rack of containers")
	}
	counts := []int{f.Hosts, c.ClientHosts, f.StoreReplicas, f.Routers}
	if slices.Min(counts) < 0 || slices.Max(counts) > maxMachines || c.ClientHosts == 0 {
		return fmt.Errorf("the scenario needs a client host, and at most %d nodes", maxMachines)
	}
	for _, g := range c.Groups {
		if _, err := parseProgram(string(g.Program)); err != nil || !isContainerName(g.Name) {
			return fmt.Errorf("%q of the program %q is not a group of containers", g.Name, g.Program)
		}
		if g.Count < 1 || g.Count > maxContainers || g.Connections < 1 || g.Connections > maxConnections || g.Data.Min < minData {
			return fmt.Errorf("the group %s has an impossible count or size", g.Name)
		}
	}
	return nil
}

func (c *Containers) count() (n int) {
	for _, g := range c.Groups {
		n += g.Count
	}
	return n
}

// Scale multiplies the count, sizes and rate of each group of containers by a fraction. None becomes empty.
func (s *Scenario) Scale(by float64) {
	scale := func(r Range[int], least int) Range[int] {
		return Range[int]{max(int(float64(r.Min)*by), least), max(int(float64(r.Max)*by), least)}
	}
	for i := range s.Containers.Groups {
		g := &s.Containers.Groups[i]
		g.Count, g.Data, g.Volume, g.Rate = int(math.Ceil(float64(g.Count)*by)), scale(g.Data, minData), scale(g.Volume, 0), g.Rate*by
	}
	s.Fleet.Tasks = s.Containers.count()
}

// A Container is one of a group.
type Container struct {
	Index, Host  int
	Name         string
	Group        *ContainerGroup
	Data, Volume int
	Rate         float64
}

// AllContainers deals them out to their rack's hosts in turn. Half of a group's writes go by popularity. The rest are
// spread evenly, so that every container's stall is seen.
func (p *Plan) AllContainers() (all []Container) {
	first, end := p.Fleet.RackHosts(p.Containers.Rack)
	for n := range p.Containers.Groups {
		g, rng := &p.Containers.Groups[n], p.Rand("containers", n)
		popularity, total := zipf{g.Count, p.Traffic.Zipf}, 0.0
		for rank := range g.Count {
			total += popularity.weight(rank)
		}
		for i, rank := range rng.Perm(g.Count) {
			all = append(all, Container{
				Index: len(all), Host: first + len(all)%(end-first), Name: fmt.Sprintf("%s.%d", g.Name, i), Group: g,
				Data: g.Data.Pick(rng.Uint64()), Volume: g.Volume.Pick(rng.Uint64()),
				Rate: g.Rate / 2 * (1 + float64(g.Count)*popularity.weight(rank)/total),
			})
		}
	}
	return all
}

// Write returns a connection's n'th write: how long after the last it is due, and which of its keys it changes.
func (p *Plan) Write(c Container, connection, keys, n int) (gap time.Duration, key int) {
	slot := uint64(c.Index*maxConnections + connection)
	seconds := -math.Log(unit(p.hash(keyGap, slot, uint64(n)))) * float64(c.Group.Connections) / c.Rate
	rank := zipf{keys, p.Traffic.Zipf}.draw(p.hash(keyReceiver, slot, uint64(n)))
	return time.Duration(min(seconds, maxDuration.Seconds()) * float64(time.Second)), newShuffle(keys, p.hash(keyRank, slot, 1)).forward(rank)
}
