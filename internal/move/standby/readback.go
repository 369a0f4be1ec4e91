//go:build amd64

package standby

import "perch.example/perch/internal/linux/peek"

// A Witness compares all of two processes' state in their kernels, and so finds what no kind lists. Each move has its own.
type Witness interface {
	// Describe reads the frozen source.
	Describe(pid int) ([]byte, error)
	// Compare reads the finished standby. Any error keeps that from running.
	Compare(pid int, description []byte) error
}

// readBackKind reads the finished standby as the source was read, and refuses it unless the two are equal.
type readBackKind struct{}

type readBackMessage struct {
	Limits      [16][2]uint64
	Handlers    [64][4]uint64
	Description []byte
}

func (readBackKind) send(s *Source) (err error) {
	if !s.frozen {
		return nil
	}
	if err := s.stream.Flush(); err != nil {
		return err
	}
	m := readBackMessage{Limits: s.process.Limits, Handlers: s.process.Handlers}
	if s.options.Witness != nil {
		if m.Description, err = s.options.Witness.Describe(s.pid); err != nil {
			return refuse("%v", err)
		}
	}
	return s.put(&m)
}

func (readBackKind) receive(t *Standby) error {
	if !t.frozen {
		return nil
	}
	var m readBackMessage
	if err := t.get(&m); err != nil {
		return err
	}
	if err := readBackProcess(t, &m); err != nil {
		return err
	}
	if err := readBackThreads(t); err != nil {
		return err
	}
	if err := readBackAreas(t); err != nil {
		return err
	}
	if t.options.Witness == nil {
		if m.Description != nil {
			return refuse("the source has described it, and this host cannot compare that")
		}
		return nil
	}
	if err := t.options.Witness.Compare(t.pid, m.Description); err != nil {
		return refuse("%v", err)
	}
	return nil
}

func readBackProcess(t *Standby, m *readBackMessage) error {
	record, err := readOne[processRecord](t.engine.process, t.pid)
	if err != nil {
		return err
	}
	state, err := record.state(t.pid)
	if err != nil {
		return err
	}
	if name := difference(state, t.process); name != "" {
		return refuse("the standby has another %s", name)
	}
	if record.Limits != m.Limits || record.Handlers != m.Handlers {
		return refuse("the standby has other limits or handlers")
	}
	return nil
}

func readBackThreads(t *Standby) error {
	records, err := t.engine.listThreads(t.pid)
	if err != nil {
		return err
	}
	if len(records) != len(t.threads) {
		return refuse("the standby has %d threads, and not %d", len(records), len(t.threads))
	}
	made := make(map[int]thread, len(records))
	for i := range records {
		th, err := t.engine.describeThread(&records[i])
		if err != nil {
			return err
		}
		made[th.ID] = th
	}
	for _, wanted := range t.threads {
		if name := difference(made[wanted.ID], wanted); name != "" {
			return refuse("the standby's thread %d has other %s", wanted.ID, name)
		}
	}
	return nil
}

// readBackAreas lets the two processes divide the same mappings differently.
func readBackAreas(t *Standby) error {
	records, err := peek.OfProcess[areaRecord](t.engine.areas, t.pid)
	if err != nil {
		return err
	}
	var made []area
	for i := range records {
		if r := &records[i]; !r.isKernels() {
			a := r.area()
			a.File = fileID{Open: number(a.hasFile())}
			made = append(made, a)
		}
	}
	wanted := make([]area, len(t.areas))
	for i, a := range t.areas {
		a.File = fileID{Open: number(a.hasFile())}
		wanted[i] = a
	}
	if changes := compareAreas(made, wanted); len(changes) > 0 {
		return refuse("the standby has another area at %#x", changes[0].Start)
	}
	return nil
}
