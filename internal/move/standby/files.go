//go:build amd64

package standby

import (
	"slices"
	"time"
)

// fileKind maps the task's files, which the caller carries. In the last round it first waits for them.
type fileKind struct{}

// send makes sure that every thread's list of robust mutexes is up to date before the standby maps a shared file. If it were
// then killed with an older list, Linux would mark a mutex that the source holds. Anonymous pages have been sent by now,
// and the first thread gets its list later.
func (fileKind) send(s *Source) error {
	if !s.frozen || !slices.ContainsFunc(s.areas, func(r areaRecord) bool { return r.Flags&vmShared != 0 }) {
		return nil
	}
	for _, th := range s.threads.all[1:] {
		if r := s.areaAt(th.Settings.RobustList); r != nil && r.File.Open != 0 {
			return refuse("thread %d keeps its list of robust mutexes in a file's mapping", th.ID)
		}
	}
	return nil
}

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
