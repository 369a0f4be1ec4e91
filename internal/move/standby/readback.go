//go:build amd64

package standby

import "perch.example/perch/internal/linux/peek"

// readBackKind reads the finished standby as the source was read, and refuses it unless the two are equal.
type readBackKind struct{}

type readBackMessage struct {
	Limits   [16][2]uint64
	Handlers [64][4]uint64
}

func (readBackKind) send(s *Source) error {
	if !s.frozen {
		return nil
	}
	return s.put(&readBackMessage{Limits: s.process.Limits, Handlers: s.process.Handlers})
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
	return readBackAreas(t)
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
