package criu

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A mover may die at any step, and the next one is then given Resume or Discard. So whatever Resume needs is noted in a file
// before it can be needed. The brake does that for a source. This file does it for a target, whose restored copy may be
// the task's last.

// resumeNoteName names the note that holds a resumeNote.
const resumeNoteName = "resume"

// A resumeNote has what Resume owes a task, beyond continuing its processes. Ids are the mover's.
type resumeNote struct {
	Sleeps map[int]sleep         `json:",omitempty"` // by thread
	Stops  map[int][]waitingStop `json:",omitempty"` // by their tree's root
	// Continued is as in [omitted].
	Continued []int `json:",omitempty"`
	// Aside are the paths from which the restore has moved a dead socket's file. They need not be UTF-8.
	Aside [][]byte `json:",omitempty"`
}

// noteResume ends a restore. Only a mover that dies needs the file.
func (p *Pipeline) noteResume(found []omitted) error {
	p.owed = resumeNote{Sleeps: map[int]sleep{}, Stops: map[int][]waitingStop{}}
	for i, o := range found {
		for _, s := range o.Sleeps {
			p.owed.Sleeps[s.tid] = s
		}
		p.owed.Stops[p.trees[i].Root] = o.Stops
		if len(o.Continued) == 0 {
			continue
		}
		ids, err := p.trees[i].ids(false)
		if err != nil {
			return err
		}
		for _, process := range o.Continued {
			p.owed.Continued = append(p.owed.Continued, ids[process])
		}
	}
	for path := range p.paths.aside {
		p.owed.Aside = append(p.owed.Aside, []byte(path))
	}
	return writeNote(p.workload.notePath(resumeNoteName), p.owed)
}

// takeOverResume reads that note, if there is one. The last mover may have continued some of the processes.
func (p *Pipeline) takeOverResume() error {
	if _, err := readNote(p.workload.notePath(resumeNoteName), &p.owed); err != nil {
		return err
	}
	for tid := range p.owed.Sleeps {
		if s, err := readStatus(tid); err != nil || !s.stopped {
			delete(p.owed.Sleeps, tid)
		}
	}
	p.paths.aside = map[string]fileID{}
	for _, path := range p.owed.Aside {
		p.paths.aside[string(path)] = fileID{}
	}
	return nil
}

// oweSleeps adds those of a source that is to run on. Any that a dead mover has noted stay as they are, since it may have
// changed the thread's registers since.
func (p *Pipeline) oweSleeps(found []sleep) {
	if len(found) == 0 {
		return
	}
	if p.owed.Sleeps == nil {
		p.owed.Sleeps = map[int]sleep{}
	}
	for _, s := range found {
		if _, noted := p.owed.Sleeps[s.tid]; !noted {
			p.owed.Sleeps[s.tid] = s
		}
	}
	_ = writeNote(p.workload.notePath(resumeNoteName), p.owed) // a full disk must not keep the task stopped
}

func (n resumeNote) sleeps() (all []sleep) {
	for tid, s := range n.Sleeps {
		s.tid = tid
		all = append(all, s)
	}
	return all
}

func writeNote(path string, note any) error {
	text, err := json.Marshal(note)
	if err != nil {
		return err
	}
	return replaceFile(path, text)
}

// replaceFile does so at once, so that no mover reads a part of a note.
func replaceFile(path string, text []byte) error {
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return fmt.Errorf("keep a note for the next mover: %w", err)
	}
	return os.Rename(path+".new", path)
}

func readNote(path string, note any) (found bool, err error) {
	text, err := os.ReadFile(path)
	if gone(err) {
		return false, nil
	}
	if err == nil {
		err = json.Unmarshal(text, note)
	}
	if err != nil {
		return false, fmt.Errorf("read the note %s of the last mover: %w", filepath.Base(path), err)
	}
	return true, nil
}

// coveredPath matches the places that a screen covers.
var coveredPath = regexp.MustCompile(`^/proc/[0-9]+/(fd|pagemap|smaps|timers)$`)

// removeCovers takes away those that a dead mover's screen has left in a program's mounts.
func removeCovers() error {
	covers, err := mountinfo.GetMounts(func(m *mountinfo.Info) (skip, stop bool) { return !coveredPath.MatchString(m.Mountpoint), false })
	if err != nil {
		return err
	}
	for _, m := range slices.Backward(covers) {
		if err := unix.Unmount(m.Mountpoint, unix.MNT_DETACH); err != nil && !gone(err) {
			return fmt.Errorf("uncover %s: %w", m.Mountpoint, err)
		}
	}
	return nil
}
