//go:build amd64

package standby

import "time"

// fileKind is the place in the last round by which the task's files must have arrived. The caller carries them.
type fileKind struct{}

func (fileKind) send(*Source) error { return nil }

func (fileKind) receive(t *Standby) error { return t.awaitFiles() }

// awaitFiles returns at once in the earlier rounds, when the files are still changing. It may be repeated.
func (t *Standby) awaitFiles() error {
	if !t.frozen {
		return nil
	}
	if t.options.AwaitFiles != nil {
		if err := t.options.AwaitFiles(); err != nil {
			return err
		}
	}
	if t.filesArrivedAt.IsZero() {
		t.filesArrivedAt = time.Now()
	}
	return nil
}
