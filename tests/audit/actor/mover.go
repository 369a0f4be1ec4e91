package actor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/mover"
	"perch.example/perch/tests/audit/record"
)

// A carrier keeps a machine's socketProbes, and is their mover.
type carrier struct {
	api   *client.Client
	dir   string
	out   *record.Writer
	slots sync.Map // of *slot, by task
}

type slot struct {
	sync.Mutex
	probe *socketProbe
}

func (m *carrier) slot(id addr.ID) *slot {
	s, _ := m.slots.LoadOrStore(id, new(slot))
	return s.(*slot)
}

func (m *carrier) start(ctx context.Context, task client.Task) {
	p, err := m.attach(task.ID)
	if err != nil {
		return
	}
	// A task with no namespace moves without its mover. If it is still here now, it no longer can.
	now, err := m.api.GetTask(ctx, task.ID)
	_ = m.with(p.id, func(current *socketProbe) error { // the next listing brings another try
		if current != p {
			return nil
		} else if err != nil || now.Host != task.Host || now.Move != nil || p.enter(p.listen) != nil {
			return m.remove(p)
		}
		p.begin(now.Epoch)
		return nil
	})
}

// with gives f a task's probe, or nil.
func (m *carrier) with(id addr.ID, f func(*socketProbe) error) error {
	slot := m.slot(id)
	slot.Lock()
	defer slot.Unlock()
	return f(slot.probe)
}

// frozen is with, for a step that the task stays frozen through.
func (m *carrier) frozen(id addr.ID, f func(*socketProbe) error) error {
	began := record.Now()
	err := m.with(id, f)
	m.out.Write(record.Event{Kind: record.Handled, Task: id, Start: began})
	return err
}

func (m *carrier) attach(id addr.ID) (p *socketProbe, err error) {
	err = m.with(id, func(old *socketProbe) error {
		if old != nil {
			return fmt.Errorf("%v has a namespace here already", id)
		}
		p, err = newSocketProbe(m.dir, id, m.out)
		m.slot(id).probe = p
		return err
	})
	return p, err
}

func (m *carrier) remove(p *socketProbe) error {
	m.slot(p.id).probe = nil
	return p.close()
}

var errNotStarted = errors.New("the probe has not started")

func (m *carrier) PrepareCheckpoint(_ context.Context, t mover.Task, _ io.Writer) error {
	return m.with(t.ID, func(p *socketProbe) error {
		if p == nil || p.Epoch == 0 {
			return errNotStarted
		}
		return nil
	})
}

func (m *carrier) Checkpoint(_ context.Context, t mover.Task, state io.Writer) error {
	return m.frozen(t.ID, func(p *socketProbe) error {
		if p == nil {
			return errNotStarted
		}
		return p.checkpoint(state)
	})
}

func (m *carrier) PrepareRestore(_ context.Context, t mover.Task, _ io.Reader) error {
	_, err := m.attach(t.ID)
	return err
}

func (m *carrier) Restore(_ context.Context, t mover.Task, state io.Reader) error {
	return m.frozen(t.ID, func(p *socketProbe) error {
		if p == nil {
			return errNotStarted
		}
		return p.restore(state)
	})
}

func (m *carrier) Resume(_ context.Context, t mover.Task) error {
	return m.frozen(t.ID, func(p *socketProbe) error {
		if p != nil && p.Epoch != 0 {
			p.resume()
		}
		return nil
	})
}

func (m *carrier) Discard(_ context.Context, t mover.Task) error {
	return m.with(t.ID, func(p *socketProbe) error {
		if p == nil {
			return nil
		}
		return m.remove(p)
	})
}
