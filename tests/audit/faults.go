package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/tests/audit/actor"
	"perch.example/perch/tests/audit/lab"
	"perch.example/perch/tests/audit/record"
)

const (
	brief = 1500 * time.Millisecond
	// long outlasts the 2 s of the promises, so that merely waiting a fault out does not keep them.
	long = 3500 * time.Millisecond
)

var badDisks = []string{record.OldDisk, record.EmptyDisk, record.DamagedDisk}

// strike plays every fault once. Those of the store, the routers, the hosts and the gateways go on side by side,
// each in an order drawn from the seed.
func (f *fleet) strike(seed uint64, only *regexp.Regexp) {
	f.sleep(time.Second)
	for _, n := range f.replicas {
		f.copyDisk(n)
	}
	f.eventually("the routers to save their tables", func() bool {
		return !slices.ContainsFunc(f.routers, func(n *node) bool {
			files, _ := os.ReadDir(f.path(n, "data"))
			return !slices.ContainsFunc(files, func(e os.DirEntry) bool { return !e.IsDir() })
		})
	})
	for _, n := range f.routers {
		f.copyDisk(n)
	}
	var tracks sync.WaitGroup
	for i, faults := range []func(*rand.Rand) []fault{f.storeFaults, f.routerFaults, f.hostFaults, f.gatewayFaults} {
		r := rand.New(rand.NewPCG(seed, uint64(i)))
		list := faults(r)
		if only != nil {
			list = slices.Repeat(slices.DeleteFunc(list, func(f fault) bool { return !only.MatchString(f.name) }), 5)
		}
		r.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
		tracks.Go(func() {
			for _, next := range list {
				if !f.sleep(next.after) {
					return
				}
				fmt.Printf("%s  %s\n", time.Now().Format("15:04:05.000"), next.name)
				next.play()
			}
		})
	}
	tracks.Wait()
}

type fault struct {
	name  string
	after time.Duration // the calm before it
	play  func()
}

func (f *fleet) storeFaults(r *rand.Rand) []fault {
	minority := len(f.replicas) / 2
	on := func(name string, play func(replicas []*node)) fault {
		return fault{name, 0, func() {
			play(f.leaderFirst(r))
			f.recovered()
		}}
	}
	// The only replicas that hold the last commits go away, but for one that returns without them.
	// With those that never had them it would make a majority, which must not answer.
	amnesia := func(disk string, reboot bool) func([]*node) {
		return func(rs []*node) {
			heal := f.cut(lab.Both, rs[minority+1:]...)
			f.await("a move with a minority cut off", record.Now(), committedMove)
			crash := f.kill
			if reboot {
				crash = f.powerOff
			}
			holders, forgetful := f.kill(rs[:minority]...), crash(rs[minority])
			end := f.note(record.NoMajority)
			f.swapDisk(rs[minority], disk)
			forgetful()
			heal()
			f.sleep(long)
			end()
			holders()
		}
	}
	outage := func(undo func()) {
		end := f.note(record.NoMajority)
		f.sleep(long)
		end()
		undo()
	}
	return []fault{
		on("the leader is killed", func(rs []*node) { f.hold(brief, f.kill(rs[0])) }),
		on("the leader is paused", func(rs []*node) { f.hold(brief, f.pause(rs[0])) }),
		on("the leader is starved", func(rs []*node) { f.hold(long, f.slow(rs[0])) }),
		on("the leader is cut off one way", func(rs []*node) { f.hold(brief, f.cut(pick(r, lab.In, lab.Out), rs[0])) }),
		on("a minority with the leader loses power, and returns with bad disks", func(rs []*node) {
			undo := f.powerOff(rs[:minority]...)
			f.await("a move without a minority", record.Now(), committedMove)
			for _, n := range rs[:minority] {
				f.swapDisk(n, pick(r, badDisks...))
			}
			undo()
		}),
		on("a majority is killed, and a bare majority carries on", func(rs []*node) {
			rest := f.kill(rs[:minority]...)
			outage(f.kill(rs[minority]))
			f.await("a move by a bare majority", record.Now(), committedMove)
			rest()
		}),
		on("the leader is cut off from a majority", func(rs []*node) { outage(f.cut(lab.Both, rs[minority:]...)) }),
		on("a majority is paused", func(rs []*node) { outage(f.pause(rs[pick(r, 0, minority):][:minority+1]...)) }),
		on("the last holder of a commit returns with an old disk", amnesia(record.OldDisk, r.IntN(2) == 0)),
		on("the last holder of a commit returns with an empty disk", amnesia(record.EmptyDisk, r.IntN(2) == 0)),
		on("the last holder of a commit returns with a damaged disk", amnesia(record.DamagedDisk, r.IntN(2) == 0)),
		on("the leader is removed from the store, and joins it again", func(rs []*node) { f.rejoin(rs[0]) }),
		on("a replica is replaced, and at once it and the leader lose power", f.replace),
		on("the whole store loses power, and the leader's disk is bad", func(rs []*node) {
			undo := f.powerOff(rs...)
			f.swapDisk(rs[0], pick(r, badDisks...))
			outage(undo)
		}),
		on("the whole store loses power, and returns at once", func(rs []*node) {
			start := f.powerOff(rs...)
			f.hold(100*time.Millisecond, f.note(record.NoMajority))
			start()
		}),
		on("every router is cut off from the store, and a move's source loses power", func([]*node) {
			f.onHosts.Lock()
			defer f.onHosts.Unlock()
			f.onRouters.Lock()
			defer f.onRouters.Unlock()
			heal := f.part(f.routers, f.replicas)
			f.sleep(brief)
			n := f.busyHost(r) // a target of one move is soon the source of others
			f.hold(long, f.powerOff(n))
			heal()
			f.registered(n)
		}),
		on("every host is cut off from the store", func([]*node) {
			f.onHosts.Lock()
			defer f.onHosts.Unlock()
			f.hold(long, f.part(f.replicas, f.hosts))
		}),
		on("every router loses power, and returns with a bad disk", func([]*node) {
			f.onRouters.Lock()
			defer f.onRouters.Unlock()
			end := f.note(record.NoRouter)
			undo := f.powerOff(f.routers...)
			for i, n := range f.routers {
				f.swapDisk(n, badDisks[i])
			}
			f.hold(long, undo)
			end()
		}),
	}
}

func (f *fleet) routerFaults(r *rand.Rand) []fault {
	on := func(name string, strike func(*node) func()) fault {
		return fault{name, 2 * time.Second, func() {
			f.onRouters.Lock()
			defer f.onRouters.Unlock()
			f.hold(long, strike(pick(r, f.routers...)))
		}}
	}
	reboot := func(disk string) func(*node) func() {
		return func(n *node) func() {
			defer f.swapDisk(n, disk)
			return f.powerOff(n)
		}
	}
	return []fault{
		on("a router is killed", func(n *node) func() { return f.kill(n) }),
		on("a router is paused", func(n *node) func() { return f.pause(n) }),
		on("a router is starved", f.slow),
		on("a router hears nothing", func(n *node) func() { return f.cut(lab.In, n) }),
		on("a router is not heard", func(n *node) func() { return f.cut(lab.Out, n) }),
		on("a router is cut off from the store and its peers", func(n *node) func() { return f.part([]*node{n}, slices.Concat(f.replicas, f.routers)) }),
		on("a router is cut off from half of the hosts", func(n *node) func() { return f.part([]*node{n}, f.hosts[:len(f.hosts)/2]) }),
		on("a router returns with an old disk", reboot(record.OldDisk)),
		on("a router returns with an empty disk", reboot(record.EmptyDisk)),
		{"a copy of the store is restored beside it, and calls the routers", 2 * time.Second, f.rehearse},
	}
}

func (f *fleet) hostFaults(r *rand.Rand) []fault {
	on := func(name string, play func(*node)) fault {
		return fault{name, 2 * time.Second, func() {
			f.onHosts.Lock()
			defer f.onHosts.Unlock()
			play(f.busyHost(r))
		}}
	}
	reuse := func(name string, when record.Kind) fault {
		return fault{name, 0, func() {
			f.onHosts.Lock()
			defer f.onHosts.Unlock()
			since, due := record.Now(), func(e record.Event) bool { return e.Kind == when }
			if f.await("a drain to end", since, due) {
				name := f.latest(since, due).What
				n := f.hosts[slices.IndexFunc(f.hosts, func(n *node) bool { return n.name == name })]
				f.hold(long, f.powerOff(n))
				f.registered(n)
			}
		}}
	}
	var agents []fault
	if f.tasks != streamTasks {
		agents = []fault{
			on("an agent is killed, and its tasks wait for the next", func(n *node) { f.hold(long, f.killAgent(n)) }),
			on("one agent after another is killed, and started at once", func(*node) {
				for range 6 {
					f.killAgent(f.busyHost(r))()
					f.sleep(time.Duration(r.Int64N(int64(time.Second))))
				}
			}),
			on("a host whose agent is down is stated to be off", func(n *node) {
				f.agentUp(n, n.started) // one that never heard that it had registered has nothing to be fenced for
				end := f.note(record.AgentDown, n)
				n.process.Signal(actor.KillAgent)
				f.fence(n, brief, func() { n.process.Signal(actor.StartAgent); end() })
			}),
		}
	}
	return append(agents,
		reuse("a drained host is switched off, and later reused", record.Safe),
		reuse("a host loses power at the last commit of its drain", record.Emptied),
		on("a host is paused", func(n *node) { f.hold(brief, f.pause(n)) }),
		on("a host is cut off", func(n *node) { f.hold(long, f.cut(pick(r, lab.In, lab.Out, lab.Both), n)) }),
		on("a host is killed with its tasks, and reused at once", func(n *node) {
			f.kill(n)()
			f.registered(n)
		}),
		on("a host that is only cut off is stated to be off", func(n *node) { f.fence(n, brief, f.cut(lab.Both, n)) }),
		on("a host that is stated to be off returns after the store has stopped calling it", func(n *node) { f.fence(n, 13*time.Second, f.cut(lab.Both, n)) }),
		on("an agent at another address claims a host's name", f.impersonate),
		on("a host is starved", func(n *node) { f.hold(long, f.slow(n)) }),
		on("a host shares one core with four busy programs", func(n *node) { f.hold(long, f.crowd(n)) }),
		on("a host that is only paused is stated to be off", func(n *node) { f.fence(n, brief, f.pause(n)) }),
		on("datagrams are reordered by up to 250 ms", func(*node) {
			f.net.Jitter(250 * time.Millisecond)
			f.hold(long, func() { f.net.Jitter(0) })
		}),
		on("1% of datagrams are lost", func(*node) {
			f.net.Lose(0.01)
			f.hold(long, func() { f.net.Lose(0) })
		}),
	)
}

func (f *fleet) gatewayFaults(r *rand.Rand) (faults []fault) {
	if f.outside == nil {
		return nil
	}
	starts := 2
	for _, down := range []time.Duration{0, 0, brief, long, long, long} {
		faults = append(faults, fault{"a gateway is killed", 5*time.Second + time.Duration(r.Int64N(int64(5*time.Second))), func() {
			end := f.note(record.Killed, &node{name: "gateway"})
			f.outside.process.Signal(actor.KillGateway)
			f.sleep(down)
			f.outside.process.Signal(actor.StartGateway)
			starts++
			f.gatewaysStarted(starts)
			end()
		}})
	}
	return faults
}

// gatewaysStarted waits until gateways have started so many times in all.
func (f *fleet) gatewaysStarted(times int) {
	tail := record.Tail{Dir: f.dir}
	f.eventually("a gateway to start", func() bool {
		events, err := tail.Next(f.outside.name)
		f.must(err)
		for _, e := range events {
			if e.Kind == record.Passing {
				times--
			}
		}
		return times <= 0
	})
}

// fence lets a host's tasks be restarted elsewhere while it still runs them. It must then stop by itself.
func (f *fleet) fence(n *node, away time.Duration, heal func()) {
	end := f.note(record.StatedOff, n)
	f.expectExit(n)
	f.operate("host", "off", n.name, "--request-id", client.NewRequestID())
	f.hold(away, heal)
	f.eventually(n.name+" to be fenced", n.exited)
	end()
	f.start(n)
	f.registered(n)
}

// impersonate starts a clone of a host, which must be refused.
func (f *fleet) impersonate(n *node) {
	rack := n.argv[slices.Index(n.argv, "--rack")+1]
	f.clone.argv = []string{f.perch, "host", "--cluster", f.keys(), "--name", n.name, "--rack", rack, "--listen", f.clone.locator()}
	if f.start(f.clone); f.ctx.Err() == nil {
		f.eventually("a clone of "+n.name+" to be refused", f.clone.exited)
	}
}

// rehearse restores a backup onto a machine of its own. That store runs on through the later faults, and must leave the fleet alone.
func (f *fleet) rehearse() {
	n := f.drill
	if n.process != nil {
		f.kill(n)
	}
	dir, err := os.MkdirTemp(f.dir, n.name)
	if f.must(err); err != nil {
		return
	}
	backup, keys := filepath.Join(dir, "backup"), filepath.Join(dir, "keys")
	f.operate("backup", "save", backup)
	at, err := addr.ParseLocator(n.locator())
	f.onOperator.Lock() // its commands rewrite cluster.yaml
	f.must(errors.Join(err, os.CopyFS(keys, os.DirFS(f.keys())), cluster.SaveReplicas(keys, []addr.Locator{at})))
	f.onOperator.Unlock()
	flags := []string{"--cluster", keys, "--listen", n.locator(), "--data-dir", filepath.Join(dir, "data"), "--runtime-dir", filepath.Join(dir, "run")}
	f.setUp(append([]string{"store", "restore", backup}, flags...)...)
	n.argv = append([]string{f.perch, "store"}, flags...)
	f.start(n)
}

// rejoin changes the store's members twice.
func (f *fleet) rejoin(n *node) {
	f.operate("replica", "remove", n.locator())
	start := f.powerOff(n)
	f.await("a move by the smaller store", record.Now(), committedMove)
	f.join(n, start)
	f.operate("replica", "add", n.locator())
}

// replace gives a follower's seat to the spare, and leaves a bare majority of the new members, which is
// none of the old. It then gives the seat back.
func (f *fleet) replace(rs []*node) {
	leader, old := rs[0], rs[1]
	startRest := f.powerOff(rs[2:][:len(rs)/2-1]...)
	f.join(f.spare, func() { f.start(f.spare) })
	f.operate("replica", "replace", old.locator(), f.spare.locator())
	startLeader, startOld := f.powerOff(leader), f.powerOff(old)
	f.await("a move by the new members", record.Now(), committedMove)
	startLeader()
	startRest()
	f.join(old, startOld)
	f.operate("replica", "replace", f.spare.locator(), old.locator())
	f.powerOff(f.spare)
}

// join starts a replica as a newcomer, with an empty disk.
func (f *fleet) join(n *node, start func()) {
	f.swapDisk(n, record.EmptyDisk)
	argv := n.argv
	n.argv = append(slices.Clone(argv), "--join")
	start()
	n.argv = argv
}

// operate repeats a perch command until it succeeds.
func (f *fleet) operate(args ...string) {
	f.onOperator.Lock()
	defer f.onOperator.Unlock()
	flags := f.operator.argv
	f.operator.argv = slices.Concat([]string{f.perch}, args, flags)
	f.eventually("perch "+strings.Join(args, " "), func() bool {
		f.start(f.operator)
		if f.ctx.Err() != nil {
			return false
		}
		<-f.operator.process.Exited
		return f.operator.process.State.Success()
	})
	f.operator.argv = flags
}

// Each fault below returns what undoes it.

func (f *fleet) note(what string, nodes ...*node) (end func()) {
	start := record.Now()
	if what == record.NoMajority {
		f.headless.Store(true)
	}
	return func() {
		if what == record.NoMajority {
			f.headless.Store(false)
		}
		if len(nodes) == 0 {
			f.out.Write(record.Event{Kind: record.Faulted, What: what, Start: start})
		}
		for _, n := range nodes {
			f.out.Write(record.Event{Kind: record.Faulted, What: what, Start: start, Node: n.name})
		}
	}
}

func (f *fleet) each(what string, nodes []*node, do, undo func(*node)) func() {
	end := f.note(what, nodes...)
	for _, n := range nodes {
		do(n)
	}
	return func() {
		for _, n := range nodes {
			undo(n)
		}
		end()
	}
}

func (f *fleet) kill(nodes ...*node) func() {
	return f.each(record.Killed, nodes, func(n *node) { f.expectExit(n); n.process.Kill() }, f.start)
}

// powerOff closes no connection, and loses what does not outlive a boot. Only a disk of its own loses unsynced writes.
func (f *fleet) powerOff(nodes ...*node) func() {
	return f.each(record.PoweredOff, nodes, func(n *node) {
		for _, other := range nodes { // all stop at one instant
			other.process.SignalAll(syscall.SIGSTOP)
		}
		f.net.Unplug(n.ip)
		f.expectExit(n)
		n.process.Kill()
		f.must(os.RemoveAll(f.path(n, "run")))
		if n.disk != "" {
			f.must(n.disk.Reboot())
		}
	}, f.start)
}

func (f *fleet) pause(nodes ...*node) func() {
	return f.each(record.Paused, nodes, func(n *node) { n.process.SignalAll(syscall.SIGSTOP) }, func(n *node) { n.process.SignalAll(syscall.SIGCONT) })
}

// slow lets a node run for 20 ms in every 100, as a CPU quota does.
func (f *fleet) slow(n *node) func() {
	end, over := f.note(record.Slowed, n), make(chan struct{})
	go func() {
		for {
			n.process.SignalAll(syscall.SIGSTOP)
			time.Sleep(80 * time.Millisecond)
			n.process.SignalAll(syscall.SIGCONT)
			select {
			case over <- struct{}{}:
				return
			case <-time.After(20 * time.Millisecond):
			}
		}
	}()
	return func() {
		<-over
		end()
	}
}

func (f *fleet) crowd(n *node) func() {
	end := f.note(record.Slowed, n)
	undo, err := n.process.Crowd(4)
	f.must(err)
	return func() {
		undo()
		end()
	}
}

// killAgent leaves a host's tasks running. Its undoing waits for the next agent to be up.
func (f *fleet) killAgent(n *node) func() {
	return f.each(record.AgentDown, []*node{n}, func(n *node) { n.process.Signal(actor.KillAgent) }, func(n *node) {
		since := record.Now()
		n.process.Signal(actor.StartAgent)
		f.agentUp(n, since)
	})
}

func (f *fleet) agentUp(n *node, since int64) {
	tail := record.Tail{Dir: f.dir}
	f.eventually(n.name+"'s agent to be up", func() bool {
		events, err := tail.Next(n.name)
		f.must(err)
		return slices.ContainsFunc(events, func(e record.Event) bool { return e.Kind == record.Up && e.At > since })
	})
}

func (f *fleet) cut(d lab.Direction, nodes ...*node) func() {
	return f.each(record.CutOff, nodes, func(n *node) { f.net.Cut(n.ip, d) }, func(n *node) { f.net.Cut(n.ip, 0) })
}

func (f *fleet) part(nodes, from []*node) func() {
	set := func(apart bool) func(*node) {
		return func(n *node) {
			for _, other := range from {
				f.net.Part(n.ip, other.ip, apart)
			}
		}
	}
	return f.each(record.CutOff, nodes, set(true), set(false))
}

func (f *fleet) hold(d time.Duration, undo func()) {
	f.sleep(d)
	undo()
}

// copyDisk keeps a copy of a node's data as it is at one instant.
func (f *fleet) copyDisk(n *node) {
	n.process.Signal(syscall.SIGSTOP)
	defer n.process.Signal(syscall.SIGCONT)
	f.sleep(10 * time.Millisecond)
	f.must(os.CopyFS(f.path(n, "old"), os.DirFS(f.path(n, "data"))))
}

func (f *fleet) swapDisk(n *node, disk string) {
	f.note(disk, n)()
	if n.disk != "" {
		defer func() { f.must(n.disk.Sync()) }()
	}
	if disk == record.DamagedDisk {
		f.must(damage(f.path(n, "data")))
		return
	}
	f.must(os.RemoveAll(f.path(n, "data")))
	if disk == record.OldDisk {
		f.must(os.CopyFS(f.path(n, "data"), os.DirFS(f.path(n, "old"))))
	}
}

// damage inverts a byte early in each file, so that what follows it cannot be trusted.
func damage(dir string) error {
	return filepath.WalkDir(dir, func(name string, entry os.DirEntry, err error) error {
		if errors.Is(err, os.ErrNotExist) || err == nil && entry.IsDir() {
			return nil
		}
		data, err := os.ReadFile(name)
		if err == nil && len(data) > 0 {
			data[min(len(data)/2, 4096)] ^= 0xff
			err = os.WriteFile(name, data, 0o600)
		}
		return err
	})
}

// busyHost picks a host that runs tasks, so that a fault cannot miss.
func (f *fleet) busyHost(r *rand.Rand) *node {
	target := f.latest(0, committedMove).Call.To
	if i := slices.IndexFunc(f.hosts, func(n *node) bool { return n.name == target }); i >= 0 {
		return f.hosts[i]
	}
	return pick(r, f.hosts...)
}

func (f *fleet) leaderFirst(r *rand.Rand) []*node {
	leader := f.latest(0, func(e record.Event) bool { return e.Kind == record.Leads }).What
	rs := slices.Clone(f.replicas)
	r.Shuffle(len(rs), func(i, j int) { rs[i], rs[j] = rs[j], rs[i] })
	i := max(0, slices.IndexFunc(rs, func(n *node) bool { return n.locator() == leader }))
	rs[0], rs[i] = rs[i], rs[0]
	return rs
}

// recovered waits until every replica votes again with no operator's help, and a new move has committed.
func (f *fleet) recovered() {
	since := record.Now()
	f.await("every replica to vote again", since, func(e record.Event) bool { return e.Kind == record.Whole })
	f.await("a move after the fault", since, committedMove)
}

func (f *fleet) registered(n *node) {
	f.await(n.name+" to register", record.Now()-int64(time.Second), func(e record.Event) bool {
		return e.Change.Type == client.EventHostRegistered && addr.Locator(e.Change.Locator).String() == n.locator()
	})
}

func pick[T any](r *rand.Rand, of ...T) T { return of[r.IntN(len(of))] }
