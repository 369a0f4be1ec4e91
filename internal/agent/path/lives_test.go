package path

import (
	"errors"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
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

// memoryLedger has room unless it is full.
type memoryLedger struct {
	records map[addr.ID][]byte
	full    bool
}

func (l *memoryLedger) Append(task addr.ID, records []byte) error {
	if l.full {
		return errors.New("full")
	}
	l.records[task] = append(l.records[task], records...)
	return nil
}

func (l *memoryLedger) Records(task addr.ID) []byte { return l.records[task] }
func (l *memoryLedger) Drop(task addr.ID)           { delete(l.records, task) }

func TestNoNumberOfRestartedPeersLetsAnOldCopyIn(t *testing.T) {
	const crowd = 4 * livesPerBucket
	var (
		now    = start
		ledger *memoryLedger
		cfg    Config
		task   *slot
	)
	startAgent := func() {
		p := New(now, cfg)
		p.SpillTo(ledger)
		task = p.Attach(addr.Mapping{ID: 1, Epoch: 1}).(*slot)
	}
	newHost := func() {
		ledger = &memoryLedger{records: map[addr.ID][]byte{}}
		cfg = Config{Marks: new([Marks]uint64), Lanes: []wire.Sender{nil}}
		startAgent()
	}
	admitted := func(epoch uint32) (n int) {
		for id := range addr.ID(crowd) {
			if now = now.Add(time.Millisecond); task.admits(now, 100+id, epoch, tick(now.UnixNano())) {
				n++
			}
		}
		return n
	}
	restart := func(after string) {
		task.lane.path.Mute()
		task.Close()
		startAgent()
		if old, current := admitted(1), admitted(2); old != 0 || current != crowd {
			t.Errorf("restarted after %s, it admits %d old copies and %d new ones of %d", after, old, current, crowd)
		}
	}
	newHost()
	admitted(2)
	restart("hearing them")
	restart("a restart")
	carried := task.Frozen(now)
	if task.Close(); len(ledger.records) > 0 {
		t.Error("a task that has left still has records")
	}
	newHost()
	if err := task.Restored(now, carried); err != nil {
		t.Fatal(err)
	}
	restart("a move")
	if ledger.full = true; admitted(3) > livesPerBucket {
		t.Error("it heard copies that it could not save")
	}
}

func TestAFloodOfPeersDisplacesNoRestartedOne(t *testing.T) {
	task, n := newSlot(start, Config{}), tick(start.UnixNano())
	task.admits(start, 7, 2, n)
	for id := range addr.ID(maxPeers + 1) {
		task.admits(start, 100+id, 1, n)
	}
	if task.admits(start, 7, 1, n+1) {
		t.Error("it admits the old copy")
	}
}
