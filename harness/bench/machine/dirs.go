package machine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/harness/bench/layout"
	"perch.example/perch/harness/bench/node"
	"perch.example/perch/harness/scenario"
)

const (
	janitorEnv = "PERCH_BENCH_JANITOR"
	dirPattern = "perch-bench-"

	// minSharedMemory passes over a container's small /dev/shm: a journal that fills it ends in SIGBUS.
	minSharedMemory = 1 << 30
)

// RunChild runs this program as one of a run's processes and exits, if it was started as one. Otherwise it
// returns. Any program that runs a machine must call it first.
func RunChild() {
	node.Main()
	if os.Getenv(janitorEnv) == "" {
		return
	}
	_, _ = io.Copy(io.Discard, os.Stdin) // ends with the parent, however that dies
	os.Exit(sweep(os.Args[2:]))
}

// sweep tries more than once, since dying nodes may still be creating files.
func sweep(dirs []string) (exitCode int) {
	for range 20 {
		var err error
		for _, dir := range dirs {
			err = errors.Join(err, os.RemoveAll(dir))
		}
		if err == nil {
			return 0
		}
		time.Sleep(100 * time.Millisecond)
	}
	return 1
}

// workspace is a run's directories, and a janitor process that removes them even after a SIGKILL.
type workspace struct {
	node.Dirs
	janitor *exec.Cmd
	leash   io.Closer
}

// newWorkspace makes the directories. Unless keep is empty, the one on disk is made there and stays.
func newWorkspace(keep string) (w *workspace, err error) {
	w = &workspace{}
	var temporary []string
	defer func() {
		if err != nil {
			sweep(temporary)
		}
	}()
	if w.Disk = keep; keep == "" {
		if w.Disk, err = os.MkdirTemp(diskRoot(), dirPattern); err != nil {
			return nil, err
		}
		temporary = append(temporary, w.Disk)
	}
	if w.Memory, err = os.MkdirTemp(memoryRoot(), dirPattern); err != nil {
		return nil, err
	}
	temporary = append(temporary, w.Memory)
	for _, dir := range []string{w.Cluster(), w.Journals(), filepath.Join(w.Disk, "logs")} {
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	w.janitor = &exec.Cmd{
		Path: self, Args: append([]string{"perch-bench", "janitor"}, temporary...),
		Env:         append(os.Environ(), janitorEnv+"=1", "GOMAXPROCS=1"),
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
	if w.leash, err = w.janitor.StdinPipe(); err != nil {
		return nil, err
	}
	return w, w.janitor.Start()
}

func (w *workspace) close() error {
	if err := errors.Join(w.leash.Close(), w.janitor.Wait()); err != nil {
		return fmt.Errorf("remove %s and %s: %w", w.Disk, w.Memory, err)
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

func (w *workspace) writeCluster(files map[string][]byte) error {
	for name, text := range files {
		if name != filepath.Base(name) || !filepath.IsLocal(name) {
			return fmt.Errorf("%q is not a file of a cluster directory", name)
		}
		if err := os.WriteFile(filepath.Join(w.Cluster(), name), text, 0o600); err != nil {
			return err
		}
	}
	return nil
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
	if reboot {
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
