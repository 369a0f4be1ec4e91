package machine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/scenario"
)

const (
	dirPattern = "perch-bench-"

	// minSharedMemory passes over a container's small /dev/shm: a journal that fills it ends in SIGBUS.
	minSharedMemory = 1 << 30
)

// janitor makes a directory under each parent, prints its path, and removes them all once in ends. It removes nothing
// that it did not make.
func janitor(parents []string, in io.Reader, out io.Writer) (err error) {
	var made []string
	defer func() { err = errors.Join(err, sweep(made)) }()
	for _, parent := range parents {
		dir, err := os.MkdirTemp(parent, dirPattern)
		if err != nil {
			return err
		}
		made = append(made, dir)
	}
	if err := json.NewEncoder(out).Encode(made); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, in) // ends with the parent, however that dies
	return err
}

// sweep tries more than once, since dying nodes may still be creating files.
func sweep(dirs []string) (err error) {
	for range 20 {
		err = nil
		for _, dir := range dirs {
			err = errors.Join(err, os.RemoveAll(dir))
		}
		if err == nil {
			return nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

// workspace is a run's directories, and a janitor process that removes them even after a SIGKILL.
type workspace struct {
	node.Dirs
	janitor   *exec.Cmd
	leash     io.Closer
	complaint bytes.Buffer // the janitor's
}

// newWorkspace makes the directories. Unless keep is empty, the one on disk is made there and stays.
func newWorkspace(keep string) (*workspace, error) {
	parents := []string{memoryRoot()}
	if keep == "" {
		parents = append(parents, diskRoot())
	}
	w := &workspace{janitor: child(1, append([]string{"janitor", "--"}, parents...)...)}
	w.janitor.SysProcAttr.Pdeathsig, w.janitor.Stderr = 0, &w.complaint // it has to outlive this process
	out, err := w.janitor.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if w.leash, err = w.janitor.StdinPipe(); err != nil {
		return nil, err
	}
	if err := w.janitor.Start(); err != nil {
		return nil, err
	}
	var made []string
	if err := json.NewDecoder(out).Decode(&made); err != nil {
		return nil, cmp.Or(w.close(), err)
	}
	w.Memory, w.Disk = made[0], cmp.Or(keep, made[len(made)-1])
	for _, dir := range []string{w.Cluster(), w.Journals(), filepath.Join(w.Disk, "logs")} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, errors.Join(err, w.close())
		}
	}
	return w, nil
}

func (w *workspace) close() error {
	if err := errors.Join(w.leash.Close(), w.janitor.Wait()); err != nil {
		return fmt.Errorf("the run's directories: %s (%w)", bytes.TrimSpace(w.complaint.Bytes()), err)
	}
	return nil
}

// diskRoot avoids a /tmp that is in memory, where a sync costs nothing, unless TMPDIR asks for it.
func diskRoot() string {
	var fs unix.Statfs_t
	inMemory := unix.Statfs(os.TempDir(), &fs) == nil && fs.Type == unix.TMPFS_MAGIC
	if inMemory && os.Getenv("TMPDIR") == "" && unix.Access("/var/tmp", unix.W_OK) == nil {
		return "/var/tmp"
	}
	return os.TempDir()
}

func memoryRoot() string {
	const shm = "/dev/shm"
	var fs unix.Statfs_t
	if unix.Statfs(shm, &fs) == nil && fs.Bavail*uint64(fs.Bsize) >= minSharedMemory && unix.Access(shm, unix.W_OK) == nil {
		return shm
	}
	return os.TempDir()
}

func (w *workspace) logPath(role scenario.Role) string {
	return filepath.Join(w.Disk, "logs", string(role)+"s.log")
}

// lastWords returns the start of the crash in a role's log, or else its last lines.
func (w *workspace) lastWords(role scenario.Role) string {
	const lines = 30
	text, _ := os.ReadFile(w.logPath(role))
	for _, sign := range []string{"panic: ", "fatal error: ", "WARNING: DATA RACE"} {
		if i := bytes.Index(text, []byte(sign)); i >= 0 {
			all := bytes.SplitAfter(text[i:], []byte("\n"))
			return string(bytes.Join(all[:min(len(all), lines)], nil))
		}
	}
	all := bytes.SplitAfter(text, []byte("\n"))
	return string(bytes.Join(all[max(len(all)-lines/3, 0):], nil))
}

func (w *workspace) oldDisk(n scenario.Node) string {
	return filepath.Join(w.Disk, "old", layout.Name(n))
}

// saveDisk copies the disk of a node that is running but idle. If a file is added, renamed or removed
// meanwhile, it starts again, so that the copy is one that a crash could have left.
func (w *workspace) saveDisk(n scenario.Node) (err error) {
	for range 50 {
		before := names(w.Data(n))
		if err = replaceDir(w.oldDisk(n), w.Data(n)); err == nil && before == names(w.Data(n)) {
			return nil
		}
		time.Sleep(100 * time.Millisecond)
	}
	return errors.Join(fmt.Errorf("the disk of %v kept changing while it was copied", n), err)
}

func names(dir string) (list string) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		list += e.Name() + "/"
	}
	return list
}

// reset leaves a killed node's directories as a restart is to find them.
func (w *workspace) reset(n scenario.Node, disk scenario.Disk, reboot bool) (err error) {
	switch disk {
	case scenario.DiskEmpty:
		err = os.RemoveAll(w.Data(n))
	case scenario.DiskOld:
		err = replaceDir(w.Data(n), w.oldDisk(n))
	}
	if reboot || n.Role == scenario.Host { // its tasks died with it, as on a machine that was switched off
		err = errors.Join(err, os.RemoveAll(w.Runtime(n)))
	}
	return err
}

// replaceDir makes to a copy of from, which need not exist.
func replaceDir(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	if _, err := os.Stat(from); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return os.CopyFS(to, os.DirFS(from))
}

// diskUsed returns the bytes that a directory's files take. Files may come and go meanwhile.
func diskUsed(dir string) (size uint64) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		var st unix.Stat_t
		if unix.Lstat(path, &st) == nil {
			size += uint64(st.Blocks) * 512
		}
		return nil
	})
	return size
}
