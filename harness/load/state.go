package load

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
)

// A checkpoint is a stateHeader, a senderState for each sender, the scenario's bytes of state, and a CRC-32C of all
// that. Those bytes are made afresh each time, because two million tasks could not each keep 4 KiB.
type stateHeader struct {
	Task                           addr.ID
	Arrivals, Checkpoints, Senders uint32
}

type senderState struct {
	Slot  uint32
	Place place
}

type state struct {
	stateHeader
	senders []senderState
}

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadState = errors.New("load: the task's state does not match its hash")
)

func (h stateHeader) key() uint64 { return scenario.Hash(uint64(h.Task), uint64(h.Checkpoints)) }

func (s state) encode(plan *scenario.Plan) []byte {
	s.Senders = uint32(len(s.senders))
	size := plan.StateSize(uint64(s.Task))
	b := make([]byte, 0, binary.Size(s.stateHeader)+binary.Size(s.senders)+size+crc32.Size)
	b, _ = binary.Append(b, binary.LittleEndian, s.stateHeader) // fails only on a type of no fixed size
	b, _ = binary.Append(b, binary.LittleEndian, s.senders)
	fill(b[len(b):len(b)+size], s.key())
	b = b[:len(b)+size]
	return binary.LittleEndian.AppendUint32(b, crc32.Checksum(b, castagnoli))
}

func decodeState(plan *scenario.Plan, id addr.ID, b []byte) (state, error) {
	end := len(b) - crc32.Size
	if end < 0 || crc32.Checksum(b[:end], castagnoli) != binary.LittleEndian.Uint32(b[end:]) {
		return state{}, errBadState
	}
	var s state
	n, err := binary.Decode(b[:end], binary.LittleEndian, &s.stateHeader)
	if err != nil || s.Task != id || int(s.Senders) > plan.Slots() {
		return state{}, errBadState
	}
	s.senders = make([]senderState, s.Senders)
	m, err := binary.Decode(b[n:end], binary.LittleEndian, s.senders)
	if err != nil || end-n-m != plan.StateSize(uint64(id)) {
		return state{}, errBadState
	}
	return s, nil
}

// Checkpoint saves the task and then holds it for the scenario's freeze. Only the planned time is recorded as frozen,
// so oversleeping counts against the run.
func (t *task) Checkpoint() ([]byte, error) {
	plan := t.host.script.plan
	t.checkpoints++
	saved := state{stateHeader: stateHeader{Task: t.env.ID(), Arrivals: t.arrivals, Checkpoints: t.checkpoints}}
	for _, s := range t.senders {
		saved.senders = append(saved.senders, senderState{uint32(s.slot.Index), s.place})
	}
	b := saved.encode(plan)
	if freeze := plan.Freeze(uint64(t.env.ID()), int(t.checkpoints)); freeze > 0 {
		from := history.Now()
		t.record(history.Record{At: from, Kind: history.Frozen, Value: uint64(freeze)})
		time.Sleep(from.Add(freeze).Sub(history.Now()))
	}
	return b, nil
}

func (h *Host) restore(env *host.Env, b []byte) (host.Task, error) {
	t := &task{host: h, env: env}
	saved, err := decodeState(h.script.plan, env.ID(), b)
	if err != nil {
		t.record(history.Record{Kind: history.BadState})
		return nil, err
	}
	t.arrivals, t.checkpoints = saved.Arrivals+1, saved.Checkpoints
	for _, s := range saved.senders {
		t.addSender(h.script.plan.Slot(int(s.Slot)), s.Place)
	}
	t.mark(history.Restored)
	return t, nil
}
