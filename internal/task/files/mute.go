package files

import (
	"time"

	"golang.org/x/sys/unix"
)

// Every write on the machine costs each recorder an event. So a file that is written steadily is muted for a while.
// If the program is the writer, that is recorded already. If another is, the program's opening, renaming or removing
// the file is still heard; only truncate(2), on a file that it has never opened for writing, is not.

const (
	// steady is how long a file is written, with no gap of a lull, before it is muted.
	steady, lull = 2 * time.Second, 5 * nap
	muteTime     = 5 * time.Second
)

type fileName struct {
	dir  dirKey
	name string
}

// A streak is a time in which a file was written steadily.
type streak struct{ first, last time.Time }

// written notes an event, and reports whether the file is now to be muted.
func (s *streak) written(now time.Time) bool {
	if now.Sub(s.last) > lull {
		s.first = now
	}
	if s.last = now; now.Sub(s.first) < steady {
		return false
	}
	s.last = now.Add(muteTime) // so that its next event mutes it again
	return true
}

func (r *Recorder) noteWrite(f fileName, now time.Time) {
	s, known := r.streaks[f]
	if s.written(now) {
		r.mute(f)
	}
	if known || len(r.streaks) < maxNames {
		r.streaks[f] = s
	}
}

// mute costs only time if it fails.
func (r *Recorder) mute(f fileName) {
	for _, m := range r.mounts {
		if m.system != f.dir.system {
			continue
		}
		if dir, err := m.open(f.dir); err == nil {
			const how = unix.FAN_MARK_ADD | unix.FAN_MARK_IGNORED_MASK | unix.FAN_MARK_IGNORED_SURV_MODIFY | unix.FAN_MARK_DONT_FOLLOW
			_ = unix.FanotifyMark(r.eventsFD, how, unix.FAN_MODIFY, dir, f.name)
			_ = unix.Close(dir)
			break
		}
	}
	if !r.muting {
		r.muting = true
		time.AfterFunc(muteTime, r.unmute)
	}
}

func (r *Recorder) unmute() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.muting = false
	if err := unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_FLUSH, 0, atCwd, "/"); err != nil { // which spares those of mounts and file systems
		r.broken = err
	}
}
