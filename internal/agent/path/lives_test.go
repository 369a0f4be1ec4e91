package path

import (
	"testing"
	"time"

	"perch.example/perch/addr"
)

func TestTaskThatHasHeardANewCopyNeverHearsAnOldOne(t *testing.T) {
	const restarted addr.ID = 7
	var (
		now  time.Time
		cfg  Config
		task *slot
	)
	admits := func(from addr.ID, epoch uint32) bool {
		now = now.Add(time.Millisecond)
		return task.admits(now, from, epoch, tick(now.UnixNano()))
	}
	restart := func() { task = newSlot(now, cfg) }
	move := func() {
		carried := task.Frozen(now)
		cfg.Marks = new([Marks]uint64)
		restart()
		if err := task.Restored(now, carried); err != nil {
			t.Fatal(err)
		}
	}
	crowd := func() {
		cfg.Marks = nil // as on a host of Go tasks
		restart()
		admits(restarted, 2)
		now = now.Add(2 * forgetAfter)
		for id := range addr.ID(4 * fewPeers) {
			admits(100+id, 1)
		}
	}
	for name, events := range map[string][]func(){
		"a restart": {restart, restart}, "a move": {move}, "a restart and a move": {restart, move},
		"a move and a restart": {move, restart}, "other peers": {crowd},
	} {
		now, cfg = start, Config{Marks: new([Marks]uint64)}
		restart()
		admits(restarted, 2)
		for _, event := range events {
			event()
		}
		if old, current, other := admits(restarted, 1), admits(restarted, 2), admits(restarted+1, 1); old || !current || !other {
			t.Errorf("after %s it admits the old copy: %v, the new one: %v, and another task: %v", name, old, current, other)
		}
	}
}
