package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store/replica/wal"
)

// twinDisks returns the disks of another store at the same addresses, with a longer log.
func twinDisks(t *testing.T, seed uint64, replicas int, clusterID string, skew time.Duration) (disks []*vfs.Mem) {
	w := newWorld(t, ^seed, replicas)
	w.setClock(skew)
	w.next = 1 << 32
	for _, n := range w.nodes {
		n.clusterID = clusterID
	}
	start(w.nodes...)
	for range 5 {
		w.commit()
	}
	w.settle()
	for _, n := range w.nodes {
		disks = append(disks, n.data.Clone())
	}
	return disks
}

// namedWorld is runningWorld for disks that began without the cluster's name, as those of version 1 do.
func namedWorld(t *testing.T) *world {
	w, _, _ := runningWorld(t, 3)
	crash(w.nodes...)
	for _, n := range w.nodes {
		n.clusterID = "real"
	}
	start(w.nodes...)
	w.commit()
	w.settle()
	return w
}

func (n *node) files() map[string]string {
	names, _ := n.data.List()
	files := map[string]string{}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "probe" }) {
		data, err := vfs.ReadFile(n.data, name)
		must(n.w.t, err)
		files[name] = string(data)
	}
	return files
}

func TestNoDisksOfAnotherClusterChangeTheStore(t *testing.T) {
	for _, c := range []struct {
		foreign int
		name    string
	}{{1, "twin"}, {2, "twin"}, {2, ""}} {
		w, foreign := namedWorld(t), c.foreign
		powerOff(w.nodes...)
		for i, disk := range twinDisks(t, 1, 3, c.name, time.Hour)[:foreign] {
			w.nodes[i].data = disk
		}
		start(w.nodes...)
		if own := w.nodes[2]; foreign == 2 {
			w.wantNoCommit()
			own.wantWaiting("vouch")
			if c.name == "" { // only an operator can tell whose those are
				powerOff(w.nodes[:foreign]...)
				w.nodes[0].data, w.nodes[1].data, foreign = new(vfs.Mem), new(vfs.Mem), 0
				start(w.nodes[:2]...)
				w.wantNoCommit()
			}
			must(t, own.Vouch(w.now))
		}
		w.commit()
		w.settle()
		for i, n := range w.nodes {
			if kept := n.setAside(); len(kept) == 2 != (i < foreign) {
				t.Errorf("with %d foreign disks, %v has set aside %v", foreign, n.address, kept)
			}
		}
	}
}

func TestTheWrongKeysLeaveTheDisksAsTheyAre(t *testing.T) {
	w := namedWorld(t)
	crash(w.nodes...)
	before := w.nodes[0].files()
	for _, n := range w.nodes {
		n.clusterID = "other"
	}
	start(w.nodes...)
	w.wantNoCommit()
	if w.nodes[0].wantWaiting("belongs to real", "keys of other"); !maps.Equal(w.nodes[0].files(), before) {
		t.Error("the files have changed")
	}
	crash(w.nodes...)
	for _, n := range w.nodes {
		n.clusterID = "real"
	}
	start(w.nodes[1:]...) // which are still proven
	w.commit()
}

func TestADiskIsNotNamedUntilAMajorityBearsItOut(t *testing.T) {
	w := namedWorld(t)
	odd := w.nodes[0]
	powerOff(odd)
	odd.data, odd.cut = twinDisks(t, 1, 3, "", time.Hour)[0], true
	start(odd)
	w.run(time.Second)
	if log, err := wal.ReadLog(odd.data); err != nil || log.State.Cluster != "" {
		t.Fatalf("the twin's disk is now that of %q; %v", log.State.Cluster, err)
	}
	odd.cut = false
	w.settle()
	if log, err := wal.ReadLog(odd.data); err != nil || log.State.Cluster != "real" || len(odd.setAside()) != 2 {
		t.Fatalf("its disk is that of %q, and keeps %v; %v", log.State.Cluster, odd.setAside(), err)
	}
}

type unreadable struct {
	vfs.FS
	name string
}

func (u unreadable) Open(name string) (vfs.File, error) {
	if name == u.name {
		return nil, syscall.EIO
	}
	return u.FS.Open(name)
}

func TestAReadErrorOnOneDiskKeepsNobodyWaiting(t *testing.T) {
	w, _, _ := runningWorld(t, 3)
	odd := w.nodes[0]
	odd.unreadable = odd.base.ID.String()
	powerOff(w.nodes...)
	start(w.nodes...)
	w.commit()
	if w.settle(); len(odd.setAside()) != 2 {
		t.Errorf("it has set aside %v", odd.setAside())
	}
}

// movedStore restores a store of three on replicas of which some have the old one's addresses. The rest of the old
// store runs on, and is configured with the new addresses.
func movedStore(t *testing.T, replicas, reused int, skew time.Duration) (w *world, old, restored []*node) {
	w, leader, _ := runningWorld(t, 3)
	backup := leader.machine.Snapshot()
	crash(w.nodes...)
	old, restored = slices.Clone(w.nodes[reused:]), slices.Clone(w.nodes[:reused])
	for len(restored) < replicas {
		restored = append(restored, w.addNode())
	}
	w.setClock(skew)
	w.peers = nil
	for _, n := range restored {
		w.peers = append(w.peers, n.address)
	}
	for _, n := range restored {
		n.data, n.runtime = &vfs.Mem{}, &vfs.Mem{}
		must(t, Init(InitConfig{Members: w.peers, Data: n.data, Snapshot: backup, Restored: w.now}))
	}
	start(restored...)
	w.commit()
	w.settle()
	for _, n := range old {
		n.replaced = true
	}
	start(old...)
	w.await("the old store to lead", func() bool {
		return slices.ContainsFunc(old, func(n *node) bool { return n.State().Leading })
	})
	return w, old, restored
}

func TestAStoreThatWasReplacedHasNoSayInTheRestoredOne(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		for _, size := range [][2]int{{3, 0}, {3, 1}, {1, 1}} {
			t.Run(fmt.Sprint(skew, size), func(t *testing.T) {
				w, _, restored := movedStore(t, size[0], size[1], skew)
				if last := restored[len(restored)-1]; len(restored) > 1 {
					crash(last)
					w.run(2 * time.Second)
					last.data = &vfs.Mem{}
					start(last)
					w.wantMembers(restored...)
				}
				powerOff(restored...)
				start(restored...)
				w.commit()
				w.wantMembers(restored...)
				for _, n := range restored {
					if len(n.setAside()) > 0 {
						t.Errorf("%v has set its log aside", n.address)
					}
				}
			})
		}
	}
}

func TestAReplicaOfAnotherHistoryIsNotAdded(t *testing.T) {
	w, old, _ := movedStore(t, 3, 0, time.Hour)
	if err := w.outcome(w.leader().order(old[0], nil)); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "empty") {
		t.Fatalf("got %v", err)
	}
}

func TestAnEmptiedMemberOfAnotherRunningStoreCanBeAdded(t *testing.T) {
	w, old, restored := movedStore(t, 3, 0, time.Hour)
	spare := old[0]
	crash(old...)
	spare.data, spare.runtime, spare.replaced = &vfs.Mem{}, &vfs.Mem{}, false
	start(spare)
	w.run(time.Second) // or it might hear the other store first, and go back to that
	start(old[1:]...)
	w.run(2 * time.Second)
	must(t, w.outcome(w.leader().order(spare, nil)))
	if w.wantMembers(append(restored, spare)...); len(spare.setAside()) > 0 {
		t.Errorf("it has set %d files aside", len(spare.setAside()))
	}
}

func TestWithoutAMajorityOnEitherSideTheOperatorChooses(t *testing.T) {
	for _, skew := range []time.Duration{time.Hour, -time.Hour} {
		w, _, _ := runningWorld(t, 3)
		twin, empty, own := w.nodes[0], w.nodes[1], w.nodes[2]
		powerOff(w.nodes...)
		twin.data, empty.data = twinDisks(t, 1, 3, "", skew)[0], &vfs.Mem{}
		start(w.nodes...)
		w.wantNoCommit()
		if own.wantWaiting(twin.address.String(), "another init"); empty.Vouch(w.now) == nil {
			t.Fatal("a replica without data chose between two histories")
		}
		must(t, own.Vouch(w.now))
		w.commit()
		w.settle()
	}
}
