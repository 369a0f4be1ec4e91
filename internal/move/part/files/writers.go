package files

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/inodes"
)

// A move must not part a task from another process that writes to its files. The kernel counts each file's writers, so a
// round compares that count with the task's own. It reads other processes' descriptors only to name one that is too many.

const (
	// askTime is an estimate of what the kernel takes to count one file's writers, and searchTime of what one process's
	// descriptors and mappings take to read.
	askTime, searchTime = 5 * time.Microsecond, 250 * time.Microsecond
	// alwaysAsked is how many files are asked about though a search may be quicker, since a search does not see every writer.
	alwaysAsked = 2000
	// recounts is how often a count is repeated before it is believed, since a task that runs may open a file in between.
	recounts = 2
)

// A search has the files that the machine's other processes were found to hold, with one holder's name for each.
type search struct {
	holders, writers map[fileID]string
	// current says that it was made in this round.
	current bool
	expires time.Time
}

// A writerCount says how the kernel's count of a file's writers compares with the task's own.
type writerCount uint8

const (
	// noOthers means that nothing else can write to the file.
	noOthers writerCount = iota
	// perhapsInherited means that the task made every open, but another may have a descriptor for one.
	perhapsInherited
	// uncounted means that the kernel could not tell.
	uncounted
	// othersWrite means that something else has opened or mapped it for writing.
	othersWrite
)

// unseenWriter stands for one that no search finds, such as a loop device, an NFS client or a descriptor on its way over a socket.
const unseenWriter = "something outside the task"

// writer returns who else has a regular file open or mapped for writing, or nothing.
func (u *users) writer(path string, s status) string {
	if u.expires.IsZero() || u.isGiven(s) { // it was told to look at none
		return ""
	}
	switch u.countWriters(path) {
	case noOthers:
		return ""
	case perhapsInherited:
		if u.frozen { // The descriptor may have been handed over since the last search.
			return u.currentSearch().writers[s.id()]
		}
		return u.recentSearch().writers[s.id()]
	case uncounted:
		return u.currentSearch().writers[s.id()]
	}
	if who := u.currentSearch().writers[s.id()]; who != "" {
		return who
	}
	// While the task runs, its own opens may have outrun every count.
	if (u.frozen || u.arrival) && u.countWriters(path) == othersWrite {
		return unseenWriter
	}
	return ""
}

// holder returns who else has a file open or mapped in any way, or nothing.
func (u *users) holder(s status) string {
	if u.expires.IsZero() || u.isGiven(s) {
		return ""
	}
	if u.frozen && u.search != nil { // the freeze does not wait for another
		return u.search.holders[s.id()]
	}
	return u.currentSearch().holders[s.id()]
}

// isGiven reports whether a file is a program's output, or the pipe of its input. `perch run` holds those too.
func (u *users) isGiven(s status) bool { return u.given[s.id()] }

func (r *Recorder) givenFiles() map[fileID]bool {
	all := map[fileID]bool{}
	for _, given := range []int{unix.Stdin, unix.Stdout, unix.Stderr} {
		if s := r.stdio(given); s.isPipe() || given != unix.Stdin {
			all[s.id()] = true
		}
	}
	return all
}

func (u *users) countWriters(path string) writerCount {
	for try := 0; ; try++ {
		w, err := inodes.At(path)
		if displaced(err) || err == nil && !w.Any() {
			return noOthers
		}
		if err == nil && (u.held == nil || try > 0 || u.arrival) { // an arrival opens and closes files as it goes
			u.held, err = inodes.HeldBy(append([]int{os.Getpid()}, u.pids...))
		}
		switch {
		case err != nil:
			return uncounted
		case u.held.IsAll(w) && u.held.MayBeShared(w):
			if !u.frozen || try == recounts { // A dump borrows the task's descriptors for a moment, which must not cost the freeze a search.
				return perhapsInherited
			}
		case u.held.IsAll(w):
			return noOthers
		case try == recounts:
			return othersWrite
		}
	}
}

// currentSearch makes one if this round has none.
func (u *users) currentSearch() *search {
	if u.search == nil || !u.search.current {
		u.search = u.searchAll()
	}
	return u.search
}

// recentSearch makes one now and then.
func (u *users) recentSearch() *search {
	if u.search != nil && time.Now().Before(u.search.expires) {
		return u.search
	}
	return u.currentSearch()
}

// searchAll reads the descriptors and mappings of every other process. One that it cannot read has ended.
func (u *users) searchAll() *search {
	began := time.Now()
	found := &search{holders: map[fileID]string{}, writers: map[fileID]string{}, current: true}
	err := u.eachOther(func(string) bool { return true }, func(other process) {
		if u.frozen && other.isTasksHelper() {
			return
		}
		who := other.name()
		for _, h := range holdsOf(other.dir, !u.private) {
			found.holders[h.status.id()] = who
			if h.writes {
				found.writers[h.status.id()] = who
			}
		}
	})
	if err != nil {
		u.unsearched = err
	}
	found.expires = time.Now().Add(max(lookEvery, lookShare*time.Since(began)))
	return found
}

// checkWriters fails if another writes to one of some regular files of the source's.
func (p *pass) checkWriters(names []*name) error {
	var asked []*name
	for _, n := range names {
		// The freeze does not wait to ask about files that the task can only read, and does not hold.
		if _, held := p.writable[n.inode]; n.isRegular() && !n.optional && (n.mine || held || !p.hurried) {
			asked = append(asked, n)
		}
	}
	var searched *search
	if p.users.searchIsQuicker(len(asked)) && p.final {
		searched = p.users.currentSearch()
	} else if p.users.searchIsQuicker(len(asked)) {
		searched = p.users.recentSearch()
	}
	for _, n := range asked {
		if searched != nil && searched.writers[n.id()] == "" && !p.writable[n.inode] {
			continue
		}
		if who := p.users.writer(n.path, n.status); who != "" {
			return obstacle(remedyShare, "%s also uses %s", who, n.path)
		}
	}
	return p.users.unsearched
}

// searchIsQuicker reports whether to read every process takes less time than to ask about so many files.
func (u *users) searchIsQuicker(files int) bool {
	return !u.expires.IsZero() && files > alwaysAsked && time.Duration(files)*askTime > time.Duration(len(u.mature))*searchTime
}

// checkUnwritten fails if another has one of some regular files of the target's open for writing, however lately it came.
func (r *Receiver) checkUnwritten(paths ...string) error {
	if len(paths) == 0 {
		return nil
	}
	u, err := r.users()
	if err != nil {
		return err
	}
	var searched *search
	if u.searchIsQuicker(len(paths)) {
		searched = u.currentSearch()
	}
	for _, path := range paths {
		s, err := lstat(path)
		if err != nil {
			return errors.Join(changedMeanwhile(path), err)
		}
		if searched != nil && searched.writers[s.id()] == "" {
			continue
		}
		if who := u.writer(path, s); who != "" {
			return taken(who, path)
		}
	}
	return u.unsearched
}

// outdate makes the next question find those that have come since the last.
func (u *users) outdate() {
	u.held = nil
	if u.search != nil {
		u.search.current = false
	}
}
