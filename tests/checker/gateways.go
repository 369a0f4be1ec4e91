package main

// Two gateways to one outside machine, which calls the servers and is called by the clients.

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const outsideAddress = "2001:db8:1::1"

var gateways []*node

func startGateways() {
	out := newNode("out", "", 0)
	sh("ip -n out addr add %s/128 dev lo; nsenter --net=/run/netns/out sysctl -qw net.ipv6.fib_multipath_hash_policy=1", outsideAddress)
	for i := range 2 {
		n := newNode(fmt.Sprint("g", i), "host", 7430)
		n.rack, n.stock, n.gateway = "gateways", true, true
		// The blackhole keeps a machine whose gateway is down from answering "no route" before its route is withdrawn.
		sh(`ip -n out link add %[1]s type veth peer name out netns %[1]s
			printf 'addr add 2001:db8:f%[2]d::2/64 dev %[1]s nodad\nlink set %[1]s up\n' | ip -n out -batch -
			printf 'addr add 2001:db8:f%[2]d::1/64 dev out nodad\nlink set out up\nroute add 2001:db8:1::/48 via 2001:db8:f%[2]d::2\n' | ip -n %[1]s -batch -
			ip -n %[1]s route add blackhole fd70:6572:6368::/64 metric 9999999; nsenter --net=/run/netns/%[1]s sysctl -qw net.ipv6.conf.all.forwarding=1`, n.name, i)
		gateways = append(gateways, n)
		n.wanted.Store(true)
		n.start()
	}
	if !within(20*time.Second, func() bool { return allReady(gateways) }) {
		die("the gateways did not start")
	}
	routed := ""
	route := func() { // as a routing protocol would
		hops := ""
		for i, n := range gateways {
			if n.ready() {
				hops += fmt.Sprintf(" nexthop via 2001:db8:f%d::1", i)
			}
		}
		if hops != "" && hops != routed {
			sh("ip -n out route replace fd70:6572:6368::/64 src %s %s", outsideAddress, hops)
			routed = hops
		}
	}
	route()
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			route()
		}
	}()
	out.background("out", must(os.Executable()), "outsider", text(servers[0]), text(servers[1]))
	if !within(20*time.Second, func() bool { _, err := os.Stat("ends/client-out"); return err == nil }) {
		die("the outside machine did not start")
	}
}

// gatewayFaults always leaves one gateway whole.
func gatewayFaults(d dice) {
	for d.nap(1000, 6000); !calm.Load(); d.nap(1500, 8000) {
		n := pick(d, gateways)
		n.Lock()
		what := pick(d, []string{"kill", "term", "dead", "pause", "cut"})
		end := fault(what, n)
		switch what {
		case "pause":
			n.signal(syscall.SIGSTOP)
			d.hold(100, 3000)
			n.signal(syscall.SIGCONT)
		case "cut":
			_, heal := cut(d, n, nil)
			d.hold(300, 3000)
			heal()
		default:
			n.stop(map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL}[what == "term"])
			if what == "dead" {
				switchOff(d, n)
			}
			d.hold(0, 3000)
			n.start()
		}
		n.Unlock()
		if !within(45*time.Second, n.ready) {
			put("problem", M{"id": "Gateways", "what": n.name + " did not serve again in 45 s"})
			return
		}
		end()
	}
}

// outsiderMain takes the servers' addresses.
func outsiderMain(args []string) {
	l := must(net.Listen("tcp6", net.JoinHostPort(outsideAddress, "7")))
	openJournal("ends/client-out")
	go func() {
		for {
			c := must(l.Accept())
			go func() {
				_, _ = io.Copy(struct{ io.Writer }{c}, struct{ io.Reader }{c}) // the caller sees any failure
				_ = c.Close()
			}()
		}
	}()
	var wg sync.WaitGroup
	for _, server := range args {
		keepConversing(&wg, server, "long", "short", "bulk")
	}
	wg.Wait()
	note("IDLE")
	select {}
}
