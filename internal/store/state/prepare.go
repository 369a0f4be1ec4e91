package state

import "sync/atomic"

// A remaker is an operation that makes a new machine of the old, which takes time in proportion to the fleet.
type remaker interface {
	current(*Machine) bool
	// remake uses the image up.
	remake(im *image, logSize int) (*Machine, error)
}

func (m *Machine) remake(op remaker) Outcome {
	if !op.current(m) {
		return outdated
	}
	made, err := op.remake(m.freeze(), m.logSize)
	if err != nil {
		return Refusal(WrongState, "%v", err)
	}
	*m = *made
	return Outcome{Status: Committed}
}

// prepared is the machine that a remaker will make of the one with a digest.
type prepared struct {
	digest uint64
	made   atomic.Pointer[Machine]
}

// Prepare implements replica.Preparer, for an entry that has just a remaker.
func (m *Machine) Prepare(entry []byte) (work func()) {
	if !m.Rewound() || m.prepared != nil && m.prepared.digest == m.Digest() {
		return nil
	}
	b, _ := decodeBatch(entry) // Apply reports a bad one
	op := m.remakerOf(b)
	if op == nil {
		return nil
	}
	p, im, logSize := &prepared{digest: m.Digest()}, m.freeze(), m.logSize
	m.prepared = p
	return func() {
		if made, err := op.remake(im, logSize); err == nil { // or Apply meets the error again
			p.made.Store(made)
		}
	}
}

func (m *Machine) remakerOf(b batch) remaker {
	if len(b.commands) != 1 || b.edition != m.edition {
		return nil
	}
	if op, ok := b.commands[0].op.(remaker); ok && op.current(m) {
		return op
	}
	return nil
}

// takePrepared does the work of a batch's only command, if Prepare has. That may come before the batch advances the
// clock, since a remaker neither reads the clock nor changes what the clock expires.
func (m *Machine) takePrepared(b batch) bool {
	if p := m.prepared; p != nil && p.digest == m.Digest() && p.made.Load() != nil && m.remakerOf(b) != nil {
		*m = *p.made.Load()
		return true
	}
	return false
}
