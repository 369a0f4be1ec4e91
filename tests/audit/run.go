package main

import (
	"cmp"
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
	"sync/atomic"
	"syscall"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/tests/audit/check"
	"perch.example/perch/tests/audit/lab"
	"perch.example/perch/tests/audit/record"
)

// patience is how long the cluster gets to recover from a fault before that is a failure. Time in which another fault
// keeps the store from having a majority is not counted.
const patience = 20 * time.Second

// The kinds of task that a run may have.
const (
	streamTasks = "streams"
	socketTasks = "sockets"
	criuTasks   = "criu"
)

type options struct {
	seed        uint64
	perch, keep string
	only        *regexp.Regexp
	tasks       string
	disks       bool
}

// A node is a machine of the lab.
type node struct {
	name    string
	ip      netip.Addr
	argv    []string
	process *lab.Process
	started int64
	disk    lab.Disk // if it has one of its own
}

func (n *node) locator() string { return netip.AddrPortFrom(n.ip, 7400).String() }

func (n *node) nameServer() string { return netip.AddrPortFrom(n.ip, 53).String() }

func (n *node) exited() bool {
	select {
	case <-n.process.Exited:
		return true
	default:
		return false
	}
}

// A fleet is the cluster under audit.
type fleet struct {
	ctx        context.Context
	fail       context.CancelCauseFunc
	dir, perch string
	net        *lab.Switch
	out        *record.Writer
	tasks      string
	headless   atomic.Bool // a fault has taken the store's majority

	replicas, routers, hosts []*node
	scheduler, operator      *node
	spare                    *node // a replica that is no member, and off
	outside                  *node // two gateways and the outsiders, unless the tasks are streams
	drill, clone             *node // a restored copy of the store, and a second claimant of a host's name

	onRouters, onHosts sync.Mutex // held while a fault strikes them
	onOperator         sync.Mutex

	mu        sync.Mutex
	processes map[*lab.Process]bool // whether each may exit
	tail      record.Tail
	heard     []record.Event // what the faults wait for
}

func run(ctx context.Context, o options) (verdict check.Verdict, err error) {
	if o.tasks != streamTasks && os.Geteuid() != 0 {
		return 0, fmt.Errorf("-tasks %s needs root", o.tasks)
	}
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
			disks, _ := filepath.Glob(filepath.Join(dir, "*.disk"))
			for _, disk := range disks {
				_ = syscall.Unmount(disk, syscall.MNT_DETACH)
			}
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
	f.tasks, f.net.Root = o.tasks, o.tasks != streamTasks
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
	f.build(o.seed, o.disks)
	if !f.await("the first move", 0, committedMove) {
		return
	}
	if f.outside != nil {
		f.start(f.outside)
		f.gatewaysStarted(2)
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
func (f *fleet) build(seed uint64, disks bool) {
	self, err := os.Executable()
	f.must(err)
	keys, last := f.keys(), byte(0)
	add := func(name string, argv ...string) *node {
		last++
		return &node{name: name, ip: netip.AddrFrom4([4]byte{192, 0, 2, last}), argv: append(argv, "--cluster", keys)}
	}
	addServer := func(name string, args ...string) *node {
		n := add(name, append([]string{f.perch}, args...)...)
		if disks {
			n.disk = lab.Disk(f.path(n, "disk"))
			f.must(n.disk.Format())
		}
		return n
	}
	addReplica := func(name string) *node {
		n := addServer(name, "store")
		n.argv = append(n.argv, "--listen", n.locator(), "--data-dir", f.path(n, "data"), "--runtime-dir", f.path(n, "run"))
		return n
	}
	var replicas []string
	for i := range 3 + seed%2*2 {
		n := addReplica(fmt.Sprint("replica", i))
		f.replicas, replicas = append(f.replicas, n), append(replicas, n.locator())
	}
	for i := range 3 {
		n := addServer(fmt.Sprint("router", i), "router", "--shards", "1")
		n.argv = append(n.argv, "--listen", n.locator(), "--data-dir", f.path(n, "data"), "--dns", n.nameServer())
		f.routers = append(f.routers, n)
	}
	for i := range 6 {
		// Every other host has a cache so small that it keeps evicting.
		n := add(fmt.Sprint("host", i), self, "host", "--record", f.dir, "--rack", fmt.Sprint("rack", i/2), "--cache-entries", strconv.Itoa(i%2*8))
		n.argv = append(n.argv, "--name", n.name, "--listen", n.locator())
		if f.tasks != streamTasks {
			n.argv[1], n.argv = "machine", append(n.argv, "--run-dir", f.dir)
		}
		if f.tasks == criuTasks {
			n.argv = append(n.argv, "--criu-by", f.perch)
		}
		f.hosts = append(f.hosts, n)
	}
	f.scheduler = add("scheduler", self, "scheduler", "--record", f.dir, "--hosts", strconv.Itoa(len(f.hosts)), "--seed", fmt.Sprint(seed))
	if f.tasks == criuTasks { // each move takes much of a core
		f.scheduler.argv = append(f.scheduler.argv, "--move-every", "500ms")
	}
	for _, n := range f.routers {
		f.scheduler.argv = append(f.scheduler.argv, "--dns", n.nameServer())
	}
	f.operator, f.spare = add("operator"), addReplica("spare")
	f.drill, f.clone = add("drill"), add("clone")
	if f.tasks != streamTasks {
		n := add("outside", self, "outside", "--record", f.dir, "--perch", f.perch)
		n.argv = append(n.argv, "--gateway", n.locator(), "--gateway", netip.AddrPortFrom(n.ip, 7410).String())
		f.outside = n
	}
	fmt.Printf("Seed %d: %d replicas, %d routers, %d hosts\n", seed, len(f.replicas), len(f.routers), len(f.hosts))

	f.setUp("keygen", keys, "--replicas", strings.Join(replicas, ","))
	for _, n := range f.replicas {
		f.setUp(append([]string{"store", "init"}, n.argv[2:]...)...)
	}
	for _, group := range [][]*node{f.replicas, f.routers, f.hosts, {f.scheduler}} {
		for _, n := range group {
			f.start(n)
		}
	}
}

// setUp runs a perch command that needs no network.
func (f *fleet) setUp(args ...string) {
	if text, err := exec.CommandContext(f.ctx, f.perch, args...).CombinedOutput(); err != nil {
		f.must(fmt.Errorf("perch %s: %w\n%s", args[0], err, text))
	}
}

func (f *fleet) keys() string { return filepath.Join(f.dir, "keys") }

func (f *fleet) path(n *node, name string) string {
	if n.disk != "" && name == "data" {
		return filepath.Join(string(n.disk), name)
	}
	return filepath.Join(f.dir, n.name+"."+name)
}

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
	n.started = record.Now()
	p, err := f.net.Start(n.name, n.ip, log, n.argv...)
	if f.must(err); err != nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.process, f.processes[p] = p, n == f.operator || n == f.clone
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
		p.SignalAll(syscall.SIGKILL)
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
	start := record.Now()
	for last, waited := start, int64(0); !done(); {
		now := record.Now()
		if !f.headless.Load() {
			waited += now - last
		}
		if last = now; waited > int64(patience) {
			f.out.Write(record.Event{Kind: record.Trouble, Start: start, What: fmt.Sprintf("waited %v, with a majority, for %s", patience, what)})
			f.fail(errStuck)
		}
		if !f.sleep(20 * time.Millisecond) {
			return false
		}
	}
	return true
}

// latest returns the scheduler's last matching event that began after since, or the zero Event.
// A call began with its first try, since a repeat may tell of a commit from long before.
func (f *fleet) latest(since int64, match func(record.Event) bool) record.Event {
	f.mu.Lock()
	defer f.mu.Unlock()
	events, err := f.tail.Next("scheduler")
	f.must(err)
	f.heard = append(f.heard, events...)
	for i := len(f.heard) - 1; i >= 0 && f.heard[i].At >= since; i-- {
		if e := f.heard[i]; cmp.Or(e.First, e.Start, e.At) >= since && match(e) {
			return e
		}
	}
	return record.Event{}
}

func committedMove(e record.Event) bool {
	return e.Call.Op == record.Move && e.Call.Outcome == client.Committed
}
