package files

import (
	"bufio"
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
)

// A program's recorder lives in its process 1, and its mover is another process, perhaps of a later release. This file
// has what passes between the two. Fields may be added to those types, but none may change its name or meaning.

// A RecorderLink reaches the recorder of another process. Its methods return what the [Recorder]'s of the same names do.
type RecorderLink interface {
	Identity() (RecorderIdentity, error)
	Export(to io.Writer) error
	Import(UseRecord) error
}

// A RecorderIdentity is what never changes of a recorder.
type RecorderIdentity struct {
	Machine, Task, Socket string
	// PID is the recorder's process, and ProcFD is that process's descriptor of the machine's procfs.
	PID, ProcFD int
}

// A UseRecord is a history, or a piece of one, as it passes between processes.
type UseRecord struct {
	Volumes  Volumes
	Dirs     map[string]DirUse
	Settings map[string][]string
	Blind    []BlindMount
	Late     []LateMount
}

// A DirUse has the bits of what a program has done to each name in a directory.
type DirUse struct {
	Names           map[string]use
	Common, Systems bool
}

// A BlindMount could not be watched.
type BlindMount struct {
	Mount mountinfo.Info
	Why   string
}

// A LateMount was not watched between two times.
type LateMount struct {
	Mount    mountinfo.Info
	From, To time.Time
}

// Identity returns what a mover needs to know of the recorder.
func (r *Recorder) Identity() (RecorderIdentity, error) {
	return RecorderIdentity{Machine: r.dir, Task: r.task, Socket: r.socket, PID: os.Getpid(), ProcFD: int(r.proc.Fd())}, nil
}

// namesInAPiece bounds what an export allocates at once.
const namesInAPiece = 256

// Export writes what the program has done to files so far, as a gob stream of UseRecords. The first has all but the
// directories, and each other has some names of one. The recorder hears nothing more until it returns.
func (r *Recorder) Export(to io.Writer) error {
	var unwritten error
	err := r.lend(func(h history) { unwritten = h.export(to) })
	return errors.Join(err, unwritten)
}

func (h history) export(to io.Writer) error {
	head := UseRecord{Volumes: h.volumes, Settings: h.settings}
	for _, m := range h.blind {
		head.Blind = append(head.Blind, BlindMount{Mount: *m.Info, Why: m.blind.Error()})
	}
	for _, m := range h.late {
		head.Late = append(head.Late, LateMount{Mount: *m.Info, From: m.gap.from, To: m.gap.to})
	}
	buffer := bufio.NewWriter(to)
	out := gob.NewEncoder(buffer)
	if err := out.Encode(head); err != nil {
		return err
	}
	names := map[string]use{}
	for path, d := range h.dirs {
		send := func() error {
			defer clear(names)
			return out.Encode(UseRecord{Dirs: map[string]DirUse{path: {Names: names, Common: d.common, Systems: d.systems}}})
		}
		for name, u := range d.names {
			if len(names) == namesInAPiece {
				if err := send(); err != nil {
					return err
				}
			}
			names[name] = u
		}
		if err := send(); err != nil {
			return err
		}
	}
	return buffer.Flush()
}

// readExport joins the pieces that Export has written.
func readExport(from io.Reader) (whole UseRecord, err error) {
	in := gob.NewDecoder(from)
	if err := in.Decode(&whole); err != nil {
		return whole, err
	}
	whole.Dirs = map[string]DirUse{}
	for {
		var piece UseRecord
		if err := in.Decode(&piece); errors.Is(err, io.EOF) {
			return whole, nil
		} else if err != nil {
			return whole, err
		}
		for path, d := range piece.Dirs {
			if _, begun := whole.Dirs[path]; !begun {
				whole.Dirs[path] = DirUse{Names: map[string]use{}, Common: d.Common, Systems: d.Systems}
			}
			maps.Copy(whole.Dirs[path].Names, d.Names)
		}
	}
}

// Import adds the volumes and the uses that a program has brought from another machine.
func (r *Recorder) Import(record UseRecord) error {
	notes := map[string]map[string]use{}
	for path, d := range record.Dirs {
		notes[path] = d.Names
	}
	r.Declare(record.Volumes)
	return r.inherit(notes)
}

// ExcludeMover leaves out what the process with an id does from now on, in the place of the last such process. Zero
// excludes none.
func (r *Recorder) ExcludeMover(pid int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drain()
	r.mover = int32(pid)
}

// RemoteRecorder returns a recorder for a [Task] that only passes questions on. The caller must be in the PID and mount
// namespaces of the real recorder, which must exclude the caller.
func RemoteRecorder(link RecorderLink) (*Recorder, error) {
	id, err := link.Identity()
	if err != nil {
		return nil, err
	}
	remote := &remoteRecorder{link: link, process: fmt.Sprint("/proc/", id.PID), doubts: map[string]func() error{}}
	proc, err := os.Open(fmt.Sprint(remote.process, "/fd/", id.ProcFD))
	if err != nil {
		return nil, fmt.Errorf("open the machine's procfs: %w", err)
	}
	return &Recorder{dir: id.Machine, task: id.Task, socket: id.Socket, proc: proc, remote: remote}, nil
}

// A remoteRecorder is the mover's end of a link.
type remoteRecorder struct {
	link    RecorderLink
	process string // the real recorder's directory in /proc

	mu     sync.Mutex
	doubts map[string]func() error // by late mount and gap, so that a move walks each mount only once
}

func (r *remoteRecorder) heard() (history, error) {
	h := history{dirs: map[string]usedDir{}}
	var export bytes.Buffer
	if err := r.link.Export(&export); err != nil {
		return h, fmt.Errorf("ask the program's supervisor which files it has used: %w", err)
	}
	record, err := readExport(&export)
	if err != nil {
		return h, fmt.Errorf("read which files the program has used: %w", err)
	}
	h.volumes, h.settings = record.Volumes, record.Settings
	for path, d := range record.Dirs {
		h.dirs[path] = usedDir{names: d.Names, common: d.Common, systems: d.Systems}
	}
	if binary, err := ownBinary(); err == nil { // If that fails here, the binary could not open itself either.
		h.dropRead(binary)
	}
	for _, m := range record.Blind {
		h.blind = append(h.blind, watchedMount{Info: &m.Mount, blind: errors.New(m.Why)})
	}
	for _, m := range record.Late {
		h.late = append(h.late, watchedMount{Info: &m.Mount, doubt: r.doubt(m)})
	}
	return h, nil
}

// ownBinary returns the path of the mover's binary. A library opens that as the mover starts among the program's processes,
// before the recorder can be told to exclude it.
var ownBinary = os.Executable

// dropRead forgets that a file was read, by whichever path. It still counts if the program has changed it, or holds it.
func (h history) dropRead(path string) {
	parent, err := lstat(filepath.Dir(path))
	if err != nil {
		return // Nothing in a directory that has gone is carried or compared.
	}
	isParent := func(dir string) bool {
		s, err := lstat(dir)
		return err == nil && s.inode == parent.inode
	}
	name := filepath.Base(path)
	for dir, d := range h.dirs {
		if d.names[name]&^brought != read || !isParent(dir) {
			continue
		}
		delete(d.names, name)
		if len(d.names) == 0 {
			delete(h.dirs, dir)
		}
	}
	for dir, names := range h.settings {
		i := slices.Index(names, name)
		if i < 0 || !isParent(dir) {
			continue
		}
		h.settings[dir] = slices.Delete(names, i, i+1)
		if len(h.settings[dir]) == 0 {
			delete(h.settings, dir)
		}
	}
}

func (r *remoteRecorder) doubt(m LateMount) func() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := fmt.Sprint(m.From.UnixNano(), m.To.UnixNano(), m.Mount.Mountpoint)
	if r.doubts[key] == nil {
		r.doubts[key] = gap{m.From, m.To}.doubt(m.Mount.Mountpoint)
	}
	return r.doubts[key]
}

func (r *remoteRecorder) inherit(volumes Volumes, notes map[string]map[string]use) error {
	record := UseRecord{Volumes: volumes, Dirs: map[string]DirUse{}}
	for path, names := range notes {
		record.Dirs[path] = DirUse{Names: names}
	}
	return r.link.Import(record)
}

// stdio returns the input, output or errors of the program's supervisor, or a zero status if that is closed.
func (r *Recorder) stdio(fd int) status {
	process := "/proc/self"
	if r.remote != nil {
		process = r.remote.process
	}
	s, _ := stat(fmt.Sprint(process, "/fd/", fd))
	return s
}
