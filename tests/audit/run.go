package main

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/tests/audit/check"
	"perch.example/perch/tests/audit/lab"
	"perch.example/perch/tests/audit/record"
)

// patience is how long the cluster gets to recover from a fault before that is a failure.
const patience = 20 * time.Second

type options struct {
	seed        uint64
	perch, keep string
	only        *regexp.Regexp
}

// A node is a machine of the lab.
type node struct {
	name    string
	ip      netip.Addr
	argv    []string
	process *lab.Process
}

func (n *node) locator() string { return netip.AddrPortFrom(n.ip, 7400).String() }

// A fleet is the cluster under audit.
type fleet struct {
	ctx        context.Context
	fail       context.CancelCauseFunc
	dir, perch string
	net        *lab.Switch
	out        *record.Writer

	replicas, routers, hosts []*node
	scheduler, operator      *node
	spare                    *node // a replica that is no member, and off

	onRouters, onHosts sync.Mutex // held while a fault strikes them
	onOperator         sync.Mutex

	mu        sync.Mutex
	processes map[*lab.Process]bool // whether each may exit
	tail      record.Tail
	heard     []record.Event // what the faults wait for
}

func run(ctx context.Context, o options) (verdict check.Verdict, err error) {
	dir := o.keep
	if dir != "" {
		err = os.Mkdir(dir, 0o700)
	} else if dir, err = os.MkdirTemp("/dev/shm", "perch-audit-"); err != nil { // a busy disk would starve the run unseen
		dir, err = os.MkdirTemp("", "perch-audit-")
	}
	if err != nil {
		return 0, err
	}
	defer func() {
		if o.keep == "" && (err == nil && verdict == check.Held || ctx.Err() != nil) {
			_ = os.RemoveAll(dir)
		} else {
			fmt.Println("The record and logs are in", dir)
		}
	}()
	if o.perch == "" {
		bin, err := os.MkdirTemp("", "perch-audit-")
		if err != nil {
			return 0, err
		}
		defer func() { _ = os.RemoveAll(bin) }()
		o.perch = filepath.Join(bin, "perch")
		if text, err := exec.CommandContext(ctx, "go", "build", "-o", o.perch, "perch.example/perch/cmd/perch").CombinedOutput(); err != nil {
			return 0, fmt.Errorf("building perch: %w\n%s", err, text)
		}
	}
	f := &fleet{dir: dir, perch: o.perch, net: lab.NewSwitch(o.seed), processes: map[*lab.Process]bool{}, tail: record.Tail{Dir: dir}}
	if f.out, err = record.NewWriter(dir, "lab"); err != nil {
		return 0, err
	}
	go f.out.WatchDelay()
	f.ctx, f.fail = context.WithCancelCause(ctx)
	f.play(o)
	f.killAll()
	if err := context.Cause(f.ctx); err != nil && !errors.Is(err, errStuck) {
		return 0, err
	}
	return judge(dir, 0)
}

func (f *fleet) play(o options) {
	f.build(o.seed)
	if !f.await("the first move", 0, committedMove) {
		return
	}
	f.strike(o.seed, o.only)
	f.recovered()
	if f.ctx.Err() != nil {
		return
	}
	f.expectExit(f.scheduler)
	f.scheduler.process.Signal(syscall.SIGTERM)
	select {
	case <-f.scheduler.process.Exited:
	case <-f.ctx.Done():
	}
}

// build starts three replicas for an even seed and five for an odd one, three routers, and six hosts in three racks.
func (f *fleet) build(seed uint64) {
	self, err := os.Executable()
	f.must(err)
	keys, last := filepath.Join(f.dir, "keys"), byte(0)
	add := func(name string, argv ...string) *node {
		last++
		return &node{name: name, ip: netip.AddrFrom4([4]byte{192, 0, 2, last}), argv: append(argv, "--cluster", keys)}
	}
	addReplica := func(name string) *node {
		n := add(name, f.perch, "store")
		n.argv = append(n.argv, "--listen", n.locator(), "--data-dir", f.path(n, "data"), "--runtime-dir", f.path(n, "run"))
		return n
	}
	var replicas []string
	for i := range 3 + seed%2*2 {
		n := addReplica(fmt.Sprint("replica", i))
		f.replicas, replicas = append(f.replicas, n), append(replicas, n.locator())
	}
	for i := range 3 {
		n := add(fmt.Sprint("router", i), f.perch, "router", "--shards", "1")
		n.argv = append(n.argv, "--listen", n.locator(), "--data-dir", f.path(n, "data"))
		f.routers = append(f.routers, n)
	}
	for i := range 6 {
		// Every other host has a cache so small that it keeps evicting.
		n := add(fmt.Sprint("host", i), self, "host", "--record", f.dir, "--rack", fmt.Sprint("rack", i/2), "--cache-entries", strconv.Itoa(i%2*8))
		n.argv = append(n.argv, "--name", n.name, "--listen", n.locator())
		f.hosts = append(f.hosts, n)
	}
	f.scheduler = add("scheduler", self, "scheduler", "--record", f.dir, "--hosts", strconv.Itoa(len(f.hosts)), "--seed", fmt.Sprint(seed))
	f.operator, f.spare = add("operator"), addReplica("spare")
	fmt.Printf("Seed %d: %d replicas, %d routers, %d hosts\n", seed, len(f.replicas), len(f.routers), len(f.hosts))

	setUp := func(args ...string) {
		if text, err := exec.CommandContext(f.ctx, f.perch, args...).CombinedOutput(); err != nil {
			f.must(fmt.Errorf("perch %s: %w\n%s", args[0], err, text))
		}
	}
	setUp("keygen", keys, "--replicas", strings.Join(replicas, ","))
	for _, n := range f.replicas {
		setUp(append([]string{"store", "init"}, n.argv[2:]...)...)
	}
	for _, group := range [][]*node{f.replicas, f.routers, f.hosts, {f.scheduler}} {
		for _, n := range group {
			f.start(n)
		}
	}
}

func (f *fleet) path(n *node, name string) string { return filepath.Join(f.dir, n.name+"."+name) }

// must ends the run if the lab itself has failed. What is left of it then passes without waiting.
func (f *fleet) must(err error) {
	if err != nil {
		f.fail(err)
	}
}

func (f *fleet) start(n *node) {
	if f.ctx.Err() != nil {
		return
	}
	log, err := os.OpenFile(f.path(n, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if f.must(err); err != nil {
		return
	}
	defer func() { _ = log.Close() }()
	p, err := f.net.Start(n.ip, log, n.argv...)
	if f.must(err); err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.process, f.processes[p] = p, n == f.operator
	go func() {
		<-p.Exited
		f.mu.Lock()
		defer f.mu.Unlock()
		if !f.processes[p] {
			f.out.Troublef("%s ended by itself: %v", n.name, p.State)
		}
	}()
}

func (f *fleet) expectExit(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.processes[n.process] = true
}

func (f *fleet) killAll() {
	var all []*lab.Process
	f.mu.Lock()
	for p := range f.processes {
		f.processes[p] = true
		p.Signal(syscall.SIGKILL)
		all = append(all, p)
	}
	f.mu.Unlock()
	for _, p := range all {
		p.Kill()
	}
}

// sleep reports whether the run is still on.
func (f *fleet) sleep(d time.Duration) bool {
	select {
	case <-f.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

var errStuck = errors.New("the cluster is stuck")

// await waits for the scheduler to record a matching event that began after since.
func (f *fleet) await(what string, since int64, match func(record.Event) bool) bool {
	return f.eventually(what, func() bool { return f.latest(since, match).Kind != "" })
}

// eventually waits for something that must happen, and ends the run if it does not.
func (f *fleet) eventually(what string, done func() bool) bool {
	for start := record.Now(); !done(); {
		if record.Now()-start > int64(patience) {
			f.out.Write(record.Event{Kind: record.Trouble, Start: start, What: fmt.Sprintf("waited %v for %s", patience, what)})
			f.fail(errStuck)
		}
		if !f.sleep(20 * time.Millisecond) {
			return false
		}
	}
	return true
}

// latest returns the scheduler's last matching event that began after since, or the zero Event.
func (f *fleet) latest(since int64, match func(record.Event) bool) record.Event {
	f.mu.Lock()
	defer f.mu.Unlock()
	events, err := f.tail.Next("scheduler")
	f.must(err)
	f.heard = append(f.heard, events...)
	for i := len(f.heard) - 1; i >= 0 && f.heard[i].At >= since; i-- {
		if e := f.heard[i]; (e.Start == 0 || e.Start >= since) && match(e) {
			return e
		}
	}
	return record.Event{}
}

func committedMove(e record.Event) bool {
	return e.Call.Op == record.Move && !e.Call.Repeat && e.Call.Outcome == client.Committed
}
