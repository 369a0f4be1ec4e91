package load

import (
	"encoding/binary"

	"perch.example/perch/harness/history"
	"perch.example/perch/host"
)

// The body of a task's checkpoint is one of these for each sender.
type senderState struct {
	Slot   uint32
	Place  Place
	Stream host.StreamID
}

func (t *task) senderStates() []senderState {
	senders := make([]senderState, len(t.senders))
	for i, s := range t.senders {
		senders[i] = senderState{uint32(s.Slot.Index), s.Place, s.stream}
	}
	return senders
}

func (t *task) Checkpoint() ([]byte, error) {
	body, err := binary.Append(nil, binary.LittleEndian, t.senderStates())
	if err != nil {
		return nil, err
	}
	b := t.host.script.Save(t.env.ID(), &t.life, body)
	t.host.script.Hold(t.host.journal, t.env.ID(), t.life)
	return b, nil
}

func (h *Host) restore(env *host.Env, b []byte) (host.Task, error) {
	life, body, err := h.script.Load(env.ID(), b)
	t := &task{host: h, env: env, life: life}
	senders := make([]senderState, len(body)/binary.Size(senderState{}))
	if err == nil {
		_, err = binary.Decode(body, binary.LittleEndian, senders)
	}
	if err != nil {
		t.record(history.Record{Kind: history.BadState})
		return nil, err
	}
	t.restored(senders)
	return t, nil
}

func (t *task) restored(senders []senderState) {
	for _, s := range senders {
		t.addSender(t.host.script.plan.Slot(int(s.Slot)), s.Place, s.Stream)
	}
	t.mark(history.Restored)
}
