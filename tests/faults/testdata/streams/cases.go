package main

import (
	"fmt"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
)

const ms = int64(time.Millisecond)

func init() {
	// A scanner on h0, beside well-behaved tasks. Their peers move, and so do they; with kill=1, each old host of the peers dies.
	// real=N scans N tasks that exist, and otherwise addresses that nobody has. rate=0 is the control.
	cases["scan"] = func(l *lab) bool {
		l.hosts(upTo(5)...)
		length := secs(opt("for", 90))
		peers := l.create(1, "echo", 8, nil)
		cold := l.create(3, "echo", 1500, nil)
		first, span := int64(1<<40), int64(1<<40)
		mine := l.create(0, "echo", 4, nil)
		if n := opt("real", 0); n > 0 {
			for i := 0; i < n; i += 50_000 {
				if id := l.create(2+i/50_000%2, "echo", 50_000, nil); i == 0 {
					first, span = int64(id), int64(n)
				}
			}
			time.Sleep(secs(3))
		}
		start := time.Now()
		end := start.Add(length).UnixNano()
		l.create(0, "ping", 8, ping{Group: "neighbour", Peer: peers, Spread: 8, Gap: 100 * ms, End: end})
		l.create(0, "ping", 1, ping{Group: "neighbour-new", Peer: cold, Spread: 1500, Fresh: 1, Gap: 100 * ms, End: end})
		l.create(4, "ping", 4, ping{Group: "to-neighbour", Peer: mine, Spread: 4, Gap: 100 * ms, End: end})
		l.create(4, "ping", 1, ping{Group: "bystander-new", Peer: cold, Spread: 1500, Fresh: 1, Gap: 100 * ms, End: end})
		l.create(0, "scan", opt("scanners", 1), scan{First: first, Span: span, Rate: int64(opt("rate", 2000)), Patience: int64(opt("patience", 0)) * ms, Start: start.UnixNano(), End: end, Size: opt("size", 1)})
		moved, failed, at := 0, 0, 1
		for round := 1; time.Since(start) < length-secs(5) && failed == 0; round++ {
			time.Sleep(time.Until(start.Add(secs(5 * round))))
			old := at
			at = 5 + round%2
			if opt("kill", 1) == 1 || round <= 2 {
				l.hosts(at)
			}
			count := func(err error) {
				if moved++; err != nil {
					failed++
					l.say("%v", err)
				}
			}
			for i := range addr.ID(8) {
				count(l.move(peers+i, at))
			}
			if opt("kill", 1) == 1 && failed == 0 {
				l.signal(hostName(old), syscall.SIGKILL)
			}
			for i := range addr.ID(4) {
				if failed == 0 {
					count(l.move(mine+i, []int{0, 3}[round%2]))
				}
			}
			if round%opt("every", 2) == 0 {
				line := ""
				for _, n := range []string{"h0", "router0", "router1"} {
					mem, cpu := l.usage(n)
					line += fmt.Sprintf("%s %d MiB %.1f s; ", n, mem, cpu)
				}
				l.say("%s%s", line, l.note("h0/stats"))
			}
		}
		time.Sleep(time.Until(start.Add(length + secs(4))))
		mem, cpu := l.usage("h0")
		l.say("%d moves, %d failed; h0 %d MiB %.1f s; %s", moved, failed, mem, cpu, l.note("h0/stats"))
		l.signal("h0", syscall.SIGTERM)
		time.Sleep(300 * time.Millisecond)
		return l.judge(start) && failed == 0
	}

	// A host is away while the routers are replaced, one by one, and its peer moves off a host that is then switched off.
	// replace=0 is the control. pause=1 stops the host in place of cutting it off.
	cases["routers-replaced"] = func(l *lab) bool {
		n := opt("hosts", 6)
		l.hosts(upTo(2 + n)...)
		peer := l.create(0, "echo", 1, nil)
		away := secs(opt("away", 28))
		start := time.Now()
		heal := func(i int) time.Time { return start.Add(secs(3) + away + time.Duration(i)*900*time.Millisecond) }
		for i := range n {
			wake := heal(i).UnixNano() + 50*ms
			l.create(2+i, "ping", 1, ping{Group: hostName(2 + i), Peer: peer, Gap: 100 * ms, End: wake + 2000*ms, IdleFrom: start.Add(secs(2)).UnixNano(), IdleTo: wake})
		}
		time.Sleep(secs(3))
		off, on := syscall.SIGUSR1, syscall.SIGUSR2
		if opt("pause", 0) == 1 {
			off, on = syscall.SIGSTOP, syscall.SIGCONT
		}
		for i := range n {
			l.signal(hostName(2+i), off)
		}
		for i := range 2 * opt("replace", 1) {
			l.router(2 + i)
			l.waitRouters(3)
			l.run("router", "remove", l.at(10+i), "--cluster", l.dir+"/c")
			time.Sleep(secs(10)) // as docs/reference/operations.md says
			l.signal(fmt.Sprint("router", i), syscall.SIGTERM)
		}
		must(l.api.Drain(ctx, client.DrainRequest{Hosts: []string{"h0"}}, func(client.DrainEvent) {}))
		if t := must(l.api.GetTask(ctx, peer)); t.Host != "h1" {
			check(l.move(peer, 1))
		}
		l.signal("h0", syscall.SIGKILL)
		if time.Until(heal(0)) < time.Second {
			check(fmt.Errorf("too slow"))
		}
		for i := range n {
			time.Sleep(time.Until(heal(i)))
			l.signal(hostName(2+i), on)
		}
		l.say("healed")
		time.Sleep(secs(9))
		return l.judge(start)
	}

	// One task that every host has cached and talks to is moved as fast as the store lets it, up to rate a second.
	cases["hot"] = func(l *lab) bool {
		n, length := opt("hosts", 24), secs(opt("for", 180))
		l.hosts(upTo(n)...)
		hot, other := l.create(0, "echo", 1, nil), l.create(0, "echo", 1, nil)
		start := time.Now()
		end := start.Add(length).UnixNano()
		for i := range n {
			l.create(i, "ping", 1, ping{Group: "busy", Peer: hot, Gap: 100 * ms, End: end})
			l.create(i, "ping", 1, ping{Group: "rare", Peer: hot, Gap: 7000 * ms, End: end})
			l.create(i, "ping", 1, ping{Group: "new", Peer: hot, Fresh: 1, Gap: 1000 * ms, End: end})
		}
		l.create(1, "ping", 1, ping{Group: "other", Peer: other, Gap: 100 * ms, End: end})
		time.Sleep(secs(3))
		moved, failed, last := 0, 0, time.Now()
		for tick := time.Tick(time.Second / time.Duration(opt("rate", 50))); time.Since(start) < length; <-tick {
			if moved++; l.move(hot, moved%n) != nil {
				failed++
			}
			if time.Since(last) > secs(30) {
				last = time.Now()
				mem, _ := l.usage("h3")
				rmem, _ := l.usage("router0")
				smem, _ := l.usage("store1")
				l.say("%d moves, %d failed; host %d MiB, router %d, replica %d; %s", moved, failed, mem, rmem, smem, l.note("h3/stats"))
			}
		}
		l.say("%d moves, %d failed", moved, failed)
		time.Sleep(secs(3))
		return l.judge(start)
	}

	// Many short-lived tasks each ask one server one question, and reset the stream once they have the answer. They are then
	// deleted. A new client must still be served. close=1, where they close the stream instead, is the control.
	cases["peer-table"] = func(l *lab) bool {
		l.hosts(upTo(3)...)
		server := l.create(0, "echo", 1, nil)
		const batch = 1000
		for n := 0; n < opt("clients", 264_000); n += batch {
			first := l.create(1, "once", batch, once{Peer: server, Close: opt("close", 0) == 1})
			for try := 0; l.note("h1/once") != fmt.Sprint(n+batch); try++ {
				if time.Sleep(5 * time.Millisecond); try > 2000 {
					check(fmt.Errorf("only %s of %d clients ended", l.note("h1/once"), n+batch))
				}
			}
			ids := make([]addr.ID, batch)
			for i := range ids {
				ids[i] = first + addr.ID(i)
			}
			must(l.api.DeleteTasks(ctx, client.DeleteRequest{IDs: ids}))
		}
		time.Sleep(secs(opt("wait", 5)))
		l.say("clients done, %s of them refused; the server's host: %s", l.note("h1/refused"), l.note("h0/streams"))
		check(l.move(server, 1))
		start := time.Now()
		l.create(2, "ping", 1, ping{Group: "new-client", Peer: server, Fresh: 1, Gap: 100 * ms, End: start.Add(secs(2)).UnixNano()})
		time.Sleep(secs(4))
		return l.judge(start)
	}

	// A task is lost and restarted, and must answer each time. It is for a binary whose epochs start near their end.
	cases["restarts"] = func(l *lab) bool {
		l.hosts(0, 1)
		id, start := l.create(0, "echo", 1, nil), time.Now()
		for i := range opt("times", 3) + 1 {
			if i > 0 {
				l.signal("h0", syscall.SIGKILL)
				time.Sleep(200 * time.Millisecond)
				l.hosts(0)
				if _, err := l.api.RestartTask(ctx, client.RestartRequest{ID: id, Host: "h0"}); err != nil {
					l.say("%v", err)
				}
			}
			t := must(l.api.GetTask(ctx, id))
			l.create(1, "ping", 1, ping{Group: fmt.Sprint(i, ":epoch-", t.Epoch), Peer: id, Gap: 100 * ms, End: time.Now().Add(secs(1)).UnixNano()})
			time.Sleep(secs(3))
		}
		return l.judge(start)
	}
}
