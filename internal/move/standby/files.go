//go:build amd64

package standby

import "time"

// fileKind maps the task's files, which the caller carries. In the last round it first waits for them.
type fileKind struct{}

func (fileKind) send(*Source) error { return nil }

func (fileKind) receive(t *Standby) error {
	if err := t.awaitFiles(); err != nil {
		return err
	}
	return t.mapped.settle(t)
}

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
