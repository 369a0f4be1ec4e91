package main

// Restores and vouches, which leave gaps in the store's history, and the operator who carries them out.

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	pb "perch.example/perch/api/perchv1"
)

var (
	backupsMu sync.Mutex
	backups   []string
)

// operate runs a command of the binary, and reports whether it exited 0.
func operate(args ...string) bool {
	t0, cmd := now(), exec.Command(*perch, args...)
	out, err := cmd.CombinedOutput()
	put("command", M{"t0": t0, "args": args, "code": cmd.ProcessState.ExitCode(), "out": string(out)})
	return err == nil
}

func backUp() bool {
	file := fmt.Sprint("data/backup-", now())
	if !operate("backup", "save", file) {
		return false
	}
	backupsMu.Lock()
	defer backupsMu.Unlock()
	backups = append(backups, file)
	return true
}

func archivist(d dice) {
	for ; !calm.Load(); d.nap(1000, 4000) {
		backUp()
	}
}

func wipe(n *node) {
	sh("rm -rf data/%s data/%[1]s.old /run/mark-%[1]s", n.name)
}

// restoreOn puts any backup of this round in the place of these replicas' disks.
func restoreOn(d dice, all []*node) {
	backupsMu.Lock()
	file := pick(d, backups[d.IntN(len(backups)):])
	backupsMu.Unlock()
	for _, n := range all {
		wipe(n)
		n.joiner = false
		sh("nsenter --net=/run/netns/%s %s store restore %s %s", n.name, *perch, file, n.dirsText())
	}
	put("restored", M{"file": file, "on": all[0].name})
}

// setApart gives replicas a cluster directory that lists only them, and follows the fleet's keys.
func setApart(all []*node) {
	dir := fmt.Sprint("data/cluster-", now())
	sh(`mkdir %[1]s; for f in ca.crt keys.yaml replica.pem; do ln -s "$PERCH_CLUSTER/$f" %[1]s; done`, dir)
	saveMembers(dir, all)
	for _, n := range all {
		n.cluster = dir
	}
}

// pester calls a store that is not the fleet's, which must confirm nothing.
func pester(d dice, all []*node, what string) {
	for end := time.Now().Add(time.Duration(2000+d.IntN(5000)) * time.Millisecond); time.Now().Before(end) && !calm.Load(); d.nap(0, 40) {
		q := pick(d, []proto.Message{&pb.GetTaskRequest{Address: text(1)}, &pb.CordonRequest{RequestId: newID(), Hosts: []string{"h0"}}})
		_, m, _ := sendTo(pick(d, all).at(), q, time.Second)
		m["what"] = what
		put("apart", m)
	}
}

var drills []*node

// driller rehearses restores on spare machines, which the fleet must not notice.
func driller(d dice) {
	setApart(drills)
	for d.nap(1000, 15000); !calm.Load(); d.nap(3000, 20000) {
		if !backUp() {
			continue
		}
		end := fault("drill", drills...)
		restoreOn(d, drills)
		for _, n := range drills {
			n.start()
		}
		pester(d, drills, "a drill")
		for _, n := range drills {
			n.stop(syscall.SIGKILL)
		}
		end()
	}
}

// restoreElsewhere restores onto other machines, which take over. The old replicas may come back afterwards.
func restoreElsewhere(d dice) {
	if len(spare) < 3 {
		restore(d)
		return
	}
	old, fresh := current(), slices.Clone(spare[:3])
	end := fault("restore", slices.Concat(old, fresh)...)
	for _, n := range old {
		n.stop(syscall.SIGKILL)
	}
	setApart(old)
	membersMu.Lock()
	members = slices.Clone(fresh)
	membersMu.Unlock()
	saveMembers("cluster", fresh)
	restoreOn(d, fresh)
	d.hold(0, 2500)
	for _, n := range fresh {
		n.start()
	}
	reconcile(d, func() {}, "--take-over")
	end()
	if d.one(2) {
		end := fault("return", old...)
		for _, n := range old {
			n.start()
		}
		pester(d, old, "a replaced store")
		end()
	}
	for _, n := range old {
		n.stop(syscall.SIGKILL)
		wipe(n)
		n.cluster = ""
	}
	spare = slices.Concat(spare[3:], old)
}

func restore(d dice) {
	all := current()
	end := fault("restore", all...)
	for _, n := range all {
		n.stop(syscall.SIGKILL)
	}
	restoreOn(d, all)
	d.hold(0, 2500)
	for _, n := range all {
		n.start()
	}
	reconcile(d, func() {})
	end()
}

// vouch loses every disk but one, which may have been cut off, and so lack commits or hold entries that never committed.
func vouch(d dice) {
	all := current()
	survivor, heal := pick(d, all), func() {}
	end := fault("vouch", all...)
	if !d.one(3) {
		_, heal = cut(d, survivor, stores)
		d.hold(500, 3000)
	}
	others := slices.DeleteFunc(slices.Clone(all), func(n *node) bool { return n == survivor })
	for _, n := range others {
		n.stop(syscall.SIGKILL)
	}
	if d.one(2) {
		survivor.stop(syscall.SIGKILL)
		sh("rm -rf /run/mark-%s", survivor.name)
		survivor.start()
	}
	heal()
	d.hold(0, 1500)
	for _, n := range others {
		wipe(n)
		n.joiner = false
		n.start()
	}
	word := func() bool { return operate("store", "vouch", survivor.at(), "--accept-data-loss") }
	if !within(20*time.Second, func() bool { time.Sleep(500 * time.Millisecond); return word() || whole() }) {
		put("problem", M{"id": "R10", "what": "no vouch was taken in 20 s"})
	}
	reconcile(d, func() { word() }) // a replica that restarts forgets it
	end()
}

// reconcile waits for the hosts to rejoin, and states that the silent ones are off only after 10 s. It then reopens the store.
func reconcile(d dice, again func(), flags ...string) {
	run := func(more ...string) bool {
		return operate(slices.Concat([]string{"store", "reconcile"}, flags, more)...)
	}
	for on("again") && d.one(3) { // the operator starts over with another backup, at any point
		if d.nap(0, 1200); d.one(2) {
			run("--wait", fmt.Sprint(d.IntN(1000), "ms"), "--patience", "1s")
		}
		all := current()
		for _, n := range all {
			n.stop(syscall.SIGKILL)
		}
		restoreOn(d, all)
		for _, n := range all {
			n.start()
		}
	}
	aftershocks(d, current(), 0)
	defer reopenStore()
	if within(10*time.Second, func() bool { again(); return run("--wait", "4s", "--patience", "1s") }) {
		return
	}
	t0 := now()
	if !within(20*time.Second, func() bool { giveUpSilent(); return run("--wait", "4s") }) {
		put("problem", M{"id": "R5", "what": "the hosts did not rejoin"})
	}
	put("gaveup", M{"t0": t0})
}

func giveUpSilent() {
	out, _ := exec.Command(*perch, "status", "--json").Output() // it exits 1 while the store waits
	var status struct {
		Census struct {
			Silent []string `json:"silent_names"`
		}
	}
	if json.Unmarshal(out, &status) == nil && len(status.Census.Silent) > 0 {
		operate(append([]string{"host", "off"}, status.Census.Silent...)...)
	}
}

// shut holds the racks that a porter has out of service, as a scheduler's own records would.
var shut sync.Map

// reopenStore first repeats the cordons that the store may have lost.
func reopenStore() {
	shut.Range(func(rack, _ any) bool {
		settle(&pb.CordonRequest{RequestId: newID(), Rack: rack.(string)})
		return true
	})
	if !within(30*time.Second, func() bool { return operate("store", "reopen", "--leave-silent") }) {
		put("problem", M{"id": "R5", "what": "the store did not reopen"})
	}
}

// porter is the keeper of a store that may forget its drains. It polls, and leaves a rack that was called safe
// cordoned for long enough to meet a restore.
func porter(d dice, rack string) {
	for d.nap(0, 4000); !calm.Load(); d.nap(1000, 4000) {
		reopen(rack)
		busy <- struct{}{}
		shut.Store(rack, true)
		r := settle(&pb.DrainRequest{RequestId: newID(), Rack: rack}).(*pb.StartDrainResponse)
		safe := false
		within(10*time.Second, func() bool {
			res, m := attempt(&pb.GetDrainRequest{Id: r.Id}, time.Second)
			got, _ := res.(*pb.GetDrainResponse)
			safe = got.GetDrain().GetState() == pb.DrainState_DRAIN_STATE_SAFE
			return safe || r.Id == "" || m["code"] == "not_found" || calm.Load()
		})
		if t0 := now(); safe {
			d.nap(1000, 12000)
			put("safe", M{"t0": t0, "rack": rack})
		}
		reopen(rack)
		<-busy
	}
}

// reopen lifts every cordon of a rack.
func reopen(rack string) {
	shut.Delete(rack)
	settle(&pb.UncordonRequest{RequestId: newID(), Rack: rack, All: true})
}
