package files

import (
	"os"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// Every write on the machine costs each recorder an event. So once a file is written steadily, writes through the mounts
// of its file system are muted. The program's own still show, as files that it has open for writing or has closed. A
// truncation's event names no mount, so it is never muted.

// steady is how long a file is written, with no gap of a lull, before it is muted.
const steady, lull = 2 * time.Second, 5 * nap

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
	s.last = now
	return now.Sub(s.first) >= steady
}

// A backoff spaces out the searches for a writer's mount, since an overlay's is never found.
type backoff struct {
	next time.Time
	wait time.Duration
}

func (b *backoff) due(now time.Time) bool {
	if now.Before(b.next) {
		return false
	}
	b.wait = min(max(2*b.wait, steady), 5*time.Minute)
	b.next = now.Add(b.wait)
	return true
}

func (r *Recorder) noteWrite(f fileName, now time.Time) {
	s, known := r.streaks[f]
	if s.written(now) {
		r.mute(f.dir.system, now)
	}
	if known || len(r.streaks) < maxNames {
		r.streaks[f] = s
	}
}

func (r *Recorder) mute(system [8]byte, now time.Time) {
	if r.muting[system] == nil {
		r.muting[system] = new(backoff)
	}
	if !r.muting[system].due(now) {
		return
	}
	for _, m := range r.mounts {
		if m.system == system {
			go r.muteMounts(m.Major, m.Minor) // the way to one may lead through a dead server
			return
		}
	}
}

// muteMounts costs only time if it fails.
func (r *Recorder) muteMounts(major, minor int) {
	namespaces := mountNamespaces(r.machineProc())
	for made := range mountNamespaces("/proc") { // in those that the program has made, nothing else tells of its writes
		delete(namespaces, made)
	}
	namespaces[""] = "/proc/self"
	for _, process := range namespaces {
		table, err := os.Open(process + "/mountinfo")
		if err != nil {
			continue
		}
		mounts, _ := mountinfo.GetMountsFromReader(table, func(m *mountinfo.Info) (skip, stop bool) { return m.Major != major || m.Minor != minor, false })
		_ = table.Close()
		for _, m := range mounts {
			const how = unix.FAN_MARK_ADD | unix.FAN_MARK_MOUNT | unix.FAN_MARK_IGNORED_MASK | unix.FAN_MARK_IGNORED_SURV_MODIFY | unix.FAN_MARK_DONT_FOLLOW
			_ = unix.FanotifyMark(r.eventsFD, how, unix.FAN_MODIFY, atCwd, process+"/root"+m.Mountpoint)
		}
	}
}

// mountNamespaces returns a process's directory for each that a procfs shows.
func mountNamespaces(proc string) map[string]string {
	found := map[string]string{}
	processes, _ := filepath.Glob(proc + "/[0-9]*") // the pattern is well formed
	for _, process := range processes {
		if namespace, err := os.Readlink(process + "/ns/mnt"); err == nil {
			found[namespace] = process
		}
	}
	return found
}
