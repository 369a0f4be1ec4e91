//go:build amd64

package standby

import "golang.org/x/sys/unix"

// A signalFile is a signalfd. What it gives are the signals that wait, which have a kind of their own.
type signalFile struct{ Signals uint64 }

func claimsSignalFile(r *fileRecord) bool { return r.isAnonymous("[signalfd]") }

func (f *signalFile) read(_ *Source, r *fileRecord) error {
	f.Signals = ^r.SignalMask // The kernel keeps those that it passes over.
	return nil
}

func (f *signalFile) open(table *descriptorTable, _ *descriptor) int {
	const newFile = ^uint64(0)
	return table.create(unix.SYS_SIGNALFD4, newFile, table.stub.placeWords(f.Signals), signalSetSize, 0)
}

func (*signalFile) fill(*Standby, *descriptor) error { return nil }
