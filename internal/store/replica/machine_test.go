package replica

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// ledger is a state machine that keeps the number at the start of each command.
type ledger struct {
	values []uint64
	digest uint64
	// ballast pads snapshots. skew, if set, makes Apply go wrong for that number.
	ballast int
	skew    uint64
	// weight is how many revisions each command makes, less one.
	weight uint64
	// slow, if set, is given the next command's preparation to run.
	slow func()
}

func (l *ledger) Prepare([]byte) (work func()) {
	work, l.slow = l.slow, nil
	return work
}

func command(value uint64) []byte { return binary.LittleEndian.AppendUint64(nil, value) }

func valueOf(command []byte) uint64 { return binary.LittleEndian.Uint64(command) }

func (l *ledger) add(value uint64) {
	l.values = append(l.values, value)
	l.digest = (l.digest^value)*0x9e3779b97f4a7c15 + 1
}

func (l *ledger) Apply(_ uint64, command []byte) any {
	value := valueOf(command)
	if value == l.skew {
		value = ^value
	}
	l.add(value)
	return len(l.values) - 1
}

func (l *ledger) Snapshot() func(io.Writer) error {
	values := slices.Clip(l.values)
	return func(w io.Writer) error {
		b := command(uint64(len(values)))
		for _, v := range values {
			b = binary.LittleEndian.AppendUint64(b, v)
		}
		_, err := w.Write(b)
		block := make([]byte, min(l.ballast, 1<<20))
		for left := l.ballast; left > 0 && err == nil; left -= len(block) {
			_, err = w.Write(block)
		}
		return err
	}
}

func (l *ledger) Restore(r io.Reader) (func(), error) {
	var n uint64
	err := binary.Read(r, binary.LittleEndian, &n)
	values := make([]uint64, n)
	return func() {
		l.values, l.digest = nil, 0
		for _, v := range values {
			l.add(v)
		}
	}, errors.Join(err, binary.Read(r, binary.LittleEndian, values))
}

func (l *ledger) MayPin() bool     { return true }
func (l *ledger) Digest() uint64   { return l.digest }
func (l *ledger) Revision() uint64 { return uint64(len(l.values)) * (l.weight + 1) }
