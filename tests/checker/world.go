package main

// Machines are network namespaces, routed by this process's own. Every fault is written to the record.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"perch.example/perch/addr"
	pb "perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

type M = map[string]any

var (
	recordMu sync.Mutex
	record   *os.File
	calm     atomic.Bool // the faults and the load are over
)

func now() int64 { return time.Now().UnixNano() }

func must[T any](v T, err error) T {
	if err != nil {
		die(err)
	}
	return v
}

func ensure(err error) { must(0, err) }

func die(why ...any) { fmt.Println(append([]any{"set-up failed:"}, why...)...); os.Exit(2) }

func put(kind string, m M) {
	m["k"] = kind
	if m["t"] == nil {
		m["t"] = now()
	}
	b := append(must(json.Marshal(m)), '\n')
	recordMu.Lock()
	defer recordMu.Unlock()
	must(record.Write(b))
}

func sh(f string, a ...any) {
	if out, err := exec.Command("sh", "-ec", fmt.Sprintf(f, a...)).CombinedOutput(); err != nil {
		die(fmt.Sprintf(f, a...), string(out), err)
	}
}

type dice struct{ *rand.Rand }

func newDice(n uint64) dice   { return dice{rand.New(rand.NewPCG(*seed, n))} }
func (d dice) one(n int) bool { return d.IntN(n) == 0 }
func (d dice) nap(lo, hi int) {
	for end := time.Now().Add(time.Duration(lo+d.IntN(hi-lo+1)) * time.Millisecond); time.Now().Before(end) && !calm.Load(); {
		time.Sleep(min(time.Until(end), 50*time.Millisecond))
	}
}

// hold is the length of a fault.
func (d dice) hold(lo, hi int) { d.nap(lo**long, hi**long) }

func pick[T any](d dice, all []T) T { return all[d.IntN(len(all))] }

func within(d time.Duration, f func() bool) bool {
	for end := time.Now().Add(d); !f(); time.Sleep(30 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

type proc struct {
	cmd      *exec.Cmd
	done     chan struct{}
	born     time.Time
	expected atomic.Bool
}

type node struct {
	sync.Mutex           // held for the length of a fault
	name, role, ip, rack string
	metrics              string
	port                 int
	stock, joiner, onlyW bool
	saves, program       bool
	gateway, cloned      bool
	cluster              string // of a replica that is no part of the store
	machine              string // of a host that runs containers
	mover                []string
	resident             *exec.Cmd // its mover
	cache, runs          int
	p                    *proc
	wanted               atomic.Bool
}

var (
	machines int
	running  sync.Map // every node's processes, those that have been replaced too
)

func newNode(name, role string, port int) *node {
	machines++
	n := &node{name: name, role: role, ip: fmt.Sprintf("198.18.%d.2", machines), port: port, metrics: ":7401"}
	sh(`ip netns add %[1]s; ip link add to-%[1]s type veth peer name eth0 netns %[1]s; ip addr add 198.18.%[2]d.1/24 dev to-%[1]s; ip link set to-%[1]s up
		printf 'link set lo up\naddr add %[3]s/24 dev eth0\nlink set eth0 up\nroute add default via 198.18.%[2]d.1\n' | ip -n %[1]s -batch -`, name, machines, n.ip)
	return n
}

func (n *node) at() string        { return fmt.Sprint(n.ip, ":", n.port) }
func (n *node) loc() addr.Locator { return must(addr.ParseLocator(n.at())) }
func (n *node) dirs() []string {
	return []string{"--listen", n.at(), "--data-dir", "data/" + n.name, "--runtime-dir", "/run/mark-" + n.name, "--cluster", cmp.Or(n.cluster, os.Getenv("PERCH_CLUSTER"))}
}
func (n *node) dirsText() string { return strings.Join(n.dirs(), " ") }
func (n *node) alive() bool {
	if n.p == nil {
		return false
	}
	select {
	case <-n.p.done:
		return false
	default:
		return true
	}
}

func (n *node) start() {
	n.runs++
	run := fmt.Sprint(n.name, ".", n.runs)
	args := []string{"--net=/run/netns/" + n.name, *perch}
	switch {
	case n.role == "store":
		args = append(append(append(args, "store"), n.dirs()...), "--metrics-listen", n.metrics)
		if n.joiner {
			args = append(args, "--join")
		}
	case n.role == "router":
		args = append(args, "router", "--listen", n.at(), "--data-dir", "data/"+n.name, "--shards", "2", "--dns", n.ip, "--metrics-listen", n.metrics)
	case n.gateway:
		args = append(args, "gateway", "--listen", n.at(), "--name", n.name, "--prefix", "2001:db8:1::/48", "--metrics-listen", n.metrics)
	case n.stock:
		args = append(args, "host", "--listen", n.at(), "--name", n.name, "--rack", n.rack)
		if n.machine != "" {
			args = append(append(args, "--namespaces", "--namespace-dir", n.namespaceDir(), "--metrics-listen", n.metrics), n.mover...)
		}
	case n.program:
		args = []string{args[0], must(os.Executable()), "program", n.name, n.at(), "ends/" + run, fmt.Sprint(*core + 1)}
	default:
		args = []string{args[0], must(os.Executable()), "agent", "-name", n.name, "-rack", n.rack, "-listen", n.at(), "-out", "hosts/" + run,
			"-cache", fmt.Sprint(n.cache), fmt.Sprint("-v=", !n.onlyW)}
		if n.saves {
			args = append(args, "-saved", "/run/saved-"+n.name)
		}
	}
	log := must(os.OpenFile("logs/"+n.name, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644))
	defer func() { ensure(log.Close()) }()
	p := &proc{cmd: exec.Command("nsenter", args...), done: make(chan struct{}), born: time.Now()}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.Env = log, log, append(os.Environ(), "GOMAXPROCS=2")
	put("start", M{"node": n.name, "role": n.role, "run": run, "at": n.at(), "rack": n.rack, "stock": n.stock, "onlyW": n.onlyW, "saves": n.saves})
	if err := p.cmd.Start(); err != nil {
		die(err)
	}
	n.p = p
	running.Store(p, nil)
	go func() {
		_ = p.cmd.Wait() // the exit code is recorded
		put("exit", M{"node": n.name, "role": n.role, "run": run, "code": p.cmd.ProcessState.ExitCode(), "expected": p.expected.Load()})
		running.Delete(p)
		close(p.done)
	}()
}

func (n *node) stop(sig syscall.Signal) {
	if n.alive() {
		n.p.expected.Store(true)
		n.signal(sig)
		select {
		case <-n.p.done:
		case <-time.After(20 * time.Second):
			put("problem", M{"id": "C11", "what": n.name + " did not stop on SIGTERM"})
			n.signal(syscall.SIGKILL)
			<-n.p.done
		}
	}
}

func (n *node) signal(sig syscall.Signal) {
	if n.alive() {
		_ = n.p.cmd.Process.Signal(sig) // it may just have ended
	}
}

var web = &http.Client{Timeout: 500 * time.Millisecond, Transport: &http.Transport{DisableKeepAlives: true}}

func (n *node) ready() bool {
	r, err := web.Get("http://" + n.ip + n.metrics + "/readyz")
	if err != nil {
		return false
	}
	_ = r.Body.Close()
	return r.StatusCode == 200
}

// fault records that these nodes are struck until the returned function is called.
func fault(what string, nodes ...*node) func() {
	var names []string
	for _, n := range nodes {
		names = append(names, n.name)
	}
	t := now()
	return func() { put("fault", M{"what": what, "nodes": names, "t0": t, "t1": now()}) }
}

var cuts atomic.Int64

// drop adds rules of its own to the router of all machines, and returns their undoing.
func drop(rules ...string) func() {
	table := fmt.Sprint("cut", cuts.Add(1))
	s := "add table ip " + table
	for _, hook := range []string{"prerouting", "output"} {
		s += fmt.Sprintf("; add chain ip %s %s { type filter hook %[2]s priority 0; }", table, hook)
		for _, r := range rules {
			s += fmt.Sprintf("; add rule ip %s %s %s drop", table, hook, r)
		}
	}
	sh("nft '%s'", s)
	return func() { sh("nft delete table ip %s", table) }
}

// cut parts n from the others (nil: from everything), both ways or one way.
func cut(d dice, n *node, others []*node) (how string, heal func()) {
	set := "0.0.0.0/0"
	if others != nil {
		var ips []string
		for _, o := range others {
			ips = append(ips, o.ip)
		}
		set = "{ " + strings.Join(ips, ", ") + " }"
	}
	out, in := fmt.Sprintf("ip saddr %s ip daddr %s", n.ip, set), fmt.Sprintf("ip daddr %s ip saddr %s", n.ip, set)
	switch d.IntN(4) {
	case 0:
		return "cut-out", drop(out)
	case 1:
		return "cut-in", drop(in)
	}
	return "cut", drop(in, out)
}

var (
	stores, routers, hosts []*node
	membersMu              sync.Mutex
	members, spare         []*node
)

func current() []*node { membersMu.Lock(); defer membersMu.Unlock(); return slices.Clone(members) }

func allReady(nodes []*node) bool {
	return !slices.ContainsFunc(nodes, func(n *node) bool { return !n.ready() })
}

// whole says that every member votes, so that one more disk may go bad.
func whole() bool {
	all := current()
	for _, n := range all {
		s, err := admin.Status(background, n.loc())
		if err != nil || s.Replica.Role != "leader" && s.Replica.Role != "follower" || s.Replica.Leader == 0 {
			return false
		}
	}
	return allReady(all)
}

func awaitWhole(after string) {
	t := now()
	ok := within(40*time.Second, whole)
	put("whole", M{"after": after, "ok": ok, "t0": t})
}

// recoveries are the faults that lose history.
var recoveries []func(dice)

func storeFaults(d dice) {
	for d.nap(100, 2000); !calm.Load(); d.nap(100, 2000) {
		all := current()
		n := pick(d, all)
		if i := slices.IndexFunc(all, func(n *node) bool { return n.at() == leader() }); i >= 0 && !d.one(3) {
			n = all[i]
		}
		what := pick(d, []string{"kill", "kill", "term", "pause", "pause", "cut", "cut", "cut-peers", "cut-hosts", "empty", "old", "old", "damaged", "reboot", "majority", "power", "members", "members"})
		if len(recoveries) > 0 && (d.one(2) || !on("store")) {
			pick(d, recoveries)(d)
			awaitWhole("a recovery")
			d.nap(1000, 5000)
			continue
		}
		end := fault(what, n)
		switch what {
		case "kill", "term", "reboot", "empty", "old", "damaged":
			n.stop(map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL}[what == "term"])
			sh("cp -a data/%s data/%[1]s.next", n.name)
			if _, err := os.Stat("data/" + n.name + ".old"); what == "old" && err == nil {
				sh("rm -rf data/%s; mv data/%[1]s.old data/%[1]s", n.name)
			} else if what == "empty" {
				sh("rm -rf data/%s", n.name)
			} else if what == "damaged" {
				file := pick(d, append(must(filepath.Glob("data/"+n.name+"/snapshot-*")), "data/"+n.name+"/log"))
				b := must(os.ReadFile(file))
				if at := d.IntN(len(bytes.TrimRight(b, "\x00"))); d.one(2) {
					b[at] ^= 1
				} else {
					b = b[:at]
				}
				ensure(os.WriteFile(file, b, 0o600))
			}
			if what == "reboot" || (what == "old" || what == "empty" || what == "damaged") && d.one(2) {
				sh("rm -rf /run/mark-%s", n.name)
			}
			sh("if [ -d data/%s.old ]; then rm -rf data/%[1]s.next; else mv data/%[1]s.next data/%[1]s.old; fi", n.name)
			d.hold(0, 2500)
			n.start()
		case "pause":
			n.signal(syscall.SIGSTOP)
			d.hold(100, 3000)
			n.signal(syscall.SIGCONT)
		case "cut", "cut-peers", "cut-hosts":
			how, heal := cut(d, n, map[string][]*node{"cut-peers": stores, "cut-hosts": hosts}[what])
			put("cut", M{"node": n.name, "how": how})
			d.hold(300, 3000)
			heal()
		case "majority", "power":
			d.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			if what == "majority" {
				all = all[:len(all)-len(all)/2]
			}
			pause := what == "majority" && d.one(2)
			for _, n := range all {
				if n.signal(syscall.SIGSTOP); !pause {
					n.stop(syscall.SIGKILL)
				}
			}
			time.Sleep(100 * time.Millisecond)
			none := fault("no-majority", all...)
			d.hold(500, 4500)
			none()
			for _, n := range all {
				if what == "power" {
					sh("rm -rf /run/mark-%s", n.name)
				}
				if n.signal(syscall.SIGCONT); !pause {
					n.start()
				}
			}
		case "members":
			var change client.ReplicaChange
			var newcomer *node
			if grow := d.IntN(3); len(spare) > 0 && (grow > 0 || len(all) <= 3) {
				newcomer, spare = spare[0], spare[1:]
				newcomer.joiner = true
				newcomer.start()
				if change.Add = newcomer.loc(); grow == 1 || len(all) >= 5 {
					change.Remove = n.loc()
				}
			} else if len(all) > 3 {
				change.Remove = n.loc()
			} else {
				break
			}
			struck := make(chan struct{})
			shocks := newDice(d.Uint64())
			go func() {
				defer close(struck)
				aftershocks(shocks, append(current(), stores[max(slices.Index(stores, newcomer), 0)]), change.Remove)
			}()
			if change.Remove != 0 {
				n.p.expected.Store(true)
			}
			ok := within(40*time.Second, func() bool {
				t := now()
				list, err := admin.ChangeReplicas(background, change)
				put("members", M{"t0": t, "add": change.Add, "remove": change.Remove, "list": list, "err": fmt.Sprint(err), "outcome": client.OutcomeOf(err)})
				return err == nil || len(list) > 0 && (change.Add == 0 || slices.Contains(list, change.Add)) && !slices.Contains(list, change.Remove) && client.OutcomeOf(err) == client.Refused
			})
			<-struck
			if !ok {
				put("problem", M{"id": "E2", "what": "a change of members did not end in 40 s"})
				return
			}
			membersMu.Lock()
			if members = slices.DeleteFunc(members, func(m *node) bool { return m.loc() == change.Remove }); newcomer != nil {
				members = append(members, newcomer)
			}
			membersMu.Unlock()
			if change.Remove != 0 && d.one(2) {
				n.stop(syscall.SIGKILL)
			} else if change.Remove != 0 {
				time.AfterFunc(5*time.Second, func() { n.stop(syscall.SIGKILL) })
			}
			saveMembers("cluster", current())
		}
		end()
		aftershocks(d, current(), 0)
		awaitWhole(what)
	}
}

// aftershocks strike, with no harm to any disk, while a replica rejoins or the members change.
func aftershocks(d dice, among []*node, leaving addr.Locator) {
	for d.one(2) {
		time.Sleep(time.Duration(d.IntN(pick(d, []int{20, 100, 400}))) * time.Millisecond)
		n := pick(d, among)
		if i := slices.IndexFunc(among, func(n *node) bool { return n.at() == leader() }); i >= 0 && d.one(2) {
			n = among[i]
		}
		if !n.alive() {
			continue
		}
		end := fault("aftershock", n)
		switch how := d.IntN(3); {
		case how == 0 && n.loc() != leaving:
			n.stop(syscall.SIGKILL)
			d.nap(0, 600)
			n.start()
		case how == 1:
			n.signal(syscall.SIGSTOP)
			d.nap(50, 900)
			n.signal(syscall.SIGCONT)
		default:
			_, heal := cut(d, n, stores)
			d.nap(50, 900)
			heal()
		}
		end()
	}
}

func saveMembers(dir string, nodes []*node) {
	var list []addr.Locator
	for _, n := range nodes {
		list = append(list, n.loc())
	}
	ensure(cluster.SaveReplicas(dir, list))
}

func routerFaults(d dice) {
	for d.nap(1000, 4000); !calm.Load(); d.nap(1000, 4000) {
		n := pick(d, routers)
		what := pick(d, []string{"kill", "term", "empty", "old", "pause", "cut", "cut-store", "cut-hosts", "remove", "all-cut-store", "all-restart"})
		end := fault(what, n)
		switch what {
		case "all-cut-store":
			var heals []func()
			for _, r := range routers {
				_, heal := cut(d, r, stores)
				heals = append(heals, heal)
			}
			d.hold(300, 3000)
			for _, heal := range heals {
				heal()
			}
		case "all-restart":
			for _, r := range routers {
				r.stop(syscall.SIGKILL)
			}
			d.nap(0, 1500)
			for _, r := range routers {
				r.start()
			}
		case "remove":
			_ = admin.RemoveRouter(background, n.loc()) // either outcome will do
			d.nap(500, 2000)
			n.stop(syscall.SIGTERM)
			n.start()
		case "kill", "term", "empty", "old":
			n.stop(map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL}[what == "term"])
			if _, err := os.Stat("data/" + n.name + ".old"); what == "old" && err == nil {
				sh("rm -rf data/%s; mv data/%[1]s.old data/%[1]s", n.name)
			} else if what == "empty" {
				sh("rm -rf data/%s", n.name)
			} else if err != nil {
				sh("cp -a data/%s data/%[1]s.old || true", n.name)
			}
			d.hold(0, 3000)
			n.start()
		case "pause":
			n.signal(syscall.SIGSTOP)
			d.hold(100, 4000)
			n.signal(syscall.SIGCONT)
		default:
			how, heal := cut(d, n, map[string][]*node{"cut-store": stores, "cut-hosts": hosts}[what])
			put("cut", M{"node": n.name, "how": how})
			d.hold(300, 4000)
			heal()
		}
		within(20*time.Second, n.ready)
		end()
	}
}

func hostFaults(d dice) {
	for d.nap(500, 3000); !calm.Load(); d.nap(500, 3000) {
		n := pick(d, hosts)
		if !n.TryLock() {
			continue
		}
		if !n.wanted.Swap(true) { // a new host joins its rack
			n.start()
			n.Unlock()
			continue
		}
		what := pick(d, []string{"kill", "term", "dead", "pause", "pause", "cut", "cut", "cut-store", "cut-pair", "wrongly-off", "paused-off", "elsewhere", "loss", "hop-kill", "hop-kill"})
		other := pick(d, hosts)
		if what == "hop-kill" { // a busy task passes through, and the host dies at the commit
			id := text(uint64(1 + d.IntN(5)))
			write(&pb.MoveRequest{Address: id, To: n.name})
			write(&pb.MoveRequest{Address: id})
		}
		end := fault(what, n)
		switch what {
		case "kill", "term", "dead", "hop-kill":
			n.stop(map[bool]syscall.Signal{true: syscall.SIGTERM, false: syscall.SIGKILL}[what == "term"])
			if d.hold(0, 1500); what == "dead" {
				switchOff(d, n)
				d.hold(0, 2000)
			}
			if d.one(4) {
				if n.port ^= 1; n.cloned { // the store remembers that address as a clone's, until the host is stated to be off
					switchOff(d, n)
				}
			} else if d.one(4) { // a reboot
				sh("rm -rf /run/saved-%s", n.name)
				put("reboot", M{"node": n.name})
			}
			n.start()
		case "pause", "paused-off":
			n.signal(syscall.SIGSTOP)
			if d.hold(100, 2500); what == "paused-off" {
				switchOff(d, n)
				d.hold(0, 1500)
			}
			n.signal(syscall.SIGCONT)
		case "elsewhere": // its name is registered at another address while it runs
			old := n.p
			n.port ^= 1
			n.start()
			select {
			case <-old.done:
			case <-n.p.done: // the old one was still starting, and registered last
				n.p, n.port, n.cloned = old, n.port^1, true
			case <-time.After(70 * time.Second):
				put("problem", M{"id": "M10", "what": n.name + " was not fenced in 70 s"})
				_ = old.cmd.Process.Kill()
			}
		case "loss":
			heal := drop(fmt.Sprintf("ip saddr %s numgen random mod 100 < 20", n.ip), fmt.Sprintf("ip daddr %s numgen random mod 100 < 20", n.ip))
			d.nap(1000, 3000)
			heal()
		default:
			how, heal := cut(d, n, map[string][]*node{"cut-store": stores, "cut-pair": {other}}[what])
			put("cut", M{"node": n.name, "how": how, "other": other.name})
			if d.hold(300, 2500); what == "wrongly-off" {
				switchOff(d, n)
				d.hold(0, 1500)
			}
			heal()
		}
		end()
		n.Unlock()
	}
}

// refused reports whether the host's last run was turned away because its name is registered at another address.
func (n *node) refused() bool {
	return bytes.HasSuffix(must(os.ReadFile("logs/"+n.name)), []byte("or switch that host off first\n"))
}

// supervise starts again what has ended by itself, as systemd would.
func supervise() {
	for ; ; time.Sleep(700 * time.Millisecond) {
		for _, n := range slices.Concat(hosts, boxes, decks, quays, yard, programs, gateways) {
			if n.TryLock() {
				if n.wanted.Load() && !n.alive() {
					if !*exact && slices.Contains(hosts, n) && n.refused() { // after a restore, the store may not know its machine
						switchOff(newDice(0), n)
					}
					n.start()
				}
				n.Unlock()
			}
		}
	}
}
