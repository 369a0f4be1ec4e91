//go:build amd64

package standby

// fileKind is the place in the last round by which the task's files must have arrived. The caller carries them.
type fileKind struct{}

func (fileKind) send(*Source) error { return nil }

func (fileKind) receive(t *Standby) error { return t.awaitFiles() }

// awaitFiles returns at once in the earlier rounds, when the files are still changing. It may be repeated.
func (t *Standby) awaitFiles() error {
	if !t.frozen || t.options.AwaitFiles == nil {
		return nil
	}
	return t.options.AwaitFiles()
}
