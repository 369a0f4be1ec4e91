package containerd

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/api/types/task"
	"github.com/containerd/containerd/v2/pkg/cio"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/task/transit"
)

// These labels say where a container's input and output go, which containerd keeps only for a task.
const inputLabel, outputLabel = "perch.example/input", "perch.example/output"

// inputsDir has a named pipe until a container's shim has opened it.
const inputsDir = "/run/perch-runc/inputs"

// stdio is a cio.IO that no client attends.
type stdio cio.Config

func (s stdio) Config() cio.Config { return cio.Config(s) }
func (stdio) Cancel()              {}
func (stdio) Wait()                {}
func (s stdio) Close() error       { return os.RemoveAll(s.Stdin) }

// newStdio sends a container's output where it went before, unless that was a pipe to its client. An input that had not
// ended still has not.
func (e Engine) newStdio(n *transit.Note, labels map[string]string) (s stdio, err error) {
	if s.Stdout = labels[outputLabel]; s.Stdout != "" && !strings.HasPrefix(s.Stdout, "file:") && !strings.HasPrefix(s.Stdout, "binary") {
		path, err := filepath.Abs(filepath.Join(e.LogDir, n.Task.String()+".log"))
		if err != nil {
			return s, err
		}
		s.Stdout = (&url.URL{Scheme: "file", Path: path}).String()
	}
	if s.Stderr = s.Stdout; labels[inputLabel] == "" {
		return s, nil
	}
	s.Stdin = filepath.Join(inputsDir, rand.Text())
	return s, cmp.Or(os.MkdirAll(inputsDir, 0o700), unix.Mkfifo(s.Stdin, 0o600))
}

// checkUnattended fails if a client is feeding a container's input, which would be cut short. The shim has that pipe open too.
func checkUnattended(task *task.Process) error {
	if task.GetStdin() == "" {
		return nil
	}
	ours := pidNamespace(os.Getpid())
	all, err := procfs.AllProcs()
	for _, p := range all {
		name, _ := p.Comm()                                                            // it may have ended
		if strings.HasPrefix(name, "containerd-shim") || pidNamespace(p.PID) != ours { // a container may have very many descriptors
			continue
		}
		if files, _ := p.FileDescriptorTargets(); slices.Contains(files, task.GetStdin()) {
			return fmt.Errorf("process %q is attached to the input of container %s", name, task.GetID())
		}
	}
	return err
}

func pidNamespace(pid int) string {
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/pid", pid))
	return name
}
