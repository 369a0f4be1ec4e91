package main

// Restores and vouches, which leave gaps in the store's history, and the operator who carries them out.

import (
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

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

func backUp() {
	if file := fmt.Sprint("data/backup-", now()); operate("backup", "save", file) {
		backupsMu.Lock()
		defer backupsMu.Unlock()
		backups = append(backups, file)
	}
}

func archivist(d dice) {
	for ; !calm.Load(); d.nap(1000, 4000) {
		backUp()
	}
}

func wipe(n *node) {
	sh("rm -rf data/%s data/%[1]s.old /run/mark-%[1]s", n.name)
}

// restore puts any backup of this round in the place of every replica's disk.
func restore(d dice) {
	backupsMu.Lock()
	file := pick(d, backups[d.IntN(len(backups)):])
	backupsMu.Unlock()
	all := current()
	end := fault("restore", all...)
	for _, n := range all {
		n.stop(syscall.SIGKILL)
	}
	for _, n := range all {
		wipe(n)
		n.joiner = false
		sh("nsenter --net=/run/netns/%s %s store restore %s %s", n.name, *perch, file, n.dirsText())
	}
	put("restored", M{"file": file})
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

// reconcile waits for the census, and gives up the silent hosts only after 10 s.
func reconcile(d dice, again func()) {
	aftershocks(d, current(), 0)
	if within(10*time.Second, func() bool { again(); return operate("store", "reconcile", "--wait", "4s", "--patience", "1s") }) {
		return
	}
	t0 := now()
	if !within(20*time.Second, func() bool { return operate("store", "reconcile", "--wait", "10s", "--give-up-silent") }) {
		put("problem", M{"id": "R5", "what": "the census did not end"})
	}
	put("gaveup", M{"t0": t0})
}

// porter is the keeper of a store that may forget its drains. It polls, and leaves a rack that was called safe
// cordoned for long enough to meet a restore.
func porter(d dice, rack string) {
	for d.nap(0, 4000); !calm.Load(); d.nap(1000, 4000) {
		reopen(rack)
		busy <- struct{}{}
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

// reopen lifts every cordon of a rack, those that a census left too.
func reopen(rack string) { settle(&pb.UncordonRequest{RequestId: newID(), Rack: rack, All: true}) }
