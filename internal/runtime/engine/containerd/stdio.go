package containerd

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/containerd/containerd/api/types/task"
	"github.com/containerd/containerd/v2/client"
	"github.com/containerd/containerd/v2/pkg/cio"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/runtime/runc"
	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

// These labels say where a container's input and output go, which containerd keeps only for a task.
const inputLabel, outputLabel = "perch.example/input", "perch.example/output"

// inputEndedLabel is set if the input had ended as the container's latest move began.
const inputEndedLabel = "perch.example/input-ended"

// inputsDir has a named pipe until a container's shim has opened it.
const inputsDir = "/run/perch-runc/inputs"

// stdio is a cio.IO that no client attends.
type stdio struct {
	paths
	reader *os.File // of a terminal's output, without which its shim would not finish opening that
}

type paths = cio.Config

func (s stdio) Config() cio.Config { return s.paths }
func (stdio) Cancel()              {}
func (stdio) Wait()                {}

func (s stdio) Close() error {
	if s.Terminal {
		return s.reader.Close()
	}
	return os.RemoveAll(s.Stdin)
}

// terminalDir has the pipes of a container's terminal, which stay for `ctr task attach`.
func terminalDir(n *transit.Note, id string) string {
	return filepath.Join("/run/perch-runc/terminals", n.Containers[0].Namespace+":"+id)
}

// newTerminal is newStdio for a container with a terminal, whose output a shim cannot write to a file.
func newTerminal(dir string, labels map[string]string) (stdio, error) {
	s := stdio{paths: paths{Terminal: true, Stdin: filepath.Join(dir, "input"), Stdout: filepath.Join(dir, "output")}}
	if err := os.RemoveAll(dir); err != nil {
		return s, err
	}
	if err := makePipe(s.Stdin); err != nil {
		return s, err
	}
	if err := makePipe(s.Stdout); err != nil {
		return s, err
	}
	var err error
	s.reader, err = os.OpenFile(s.Stdout, os.O_RDWR, 0)
	if strings.HasPrefix(labels[outputLabel], "binary") {
		s.Stdout = labels[outputLabel]
	}
	return s, err
}

// newStdio sends a container's output where it went before, unless that was a pipe to its client. An input that had not
// ended still has not.
func (e Engine) newStdio(ctx context.Context, n *transit.Note, c client.Container, labels map[string]string) (s stdio, err error) {
	config, err := c.Spec(ctx)
	if err := cmp.Or(err, runc.CheckConfig(config)); err != nil {
		return s, err
	} else if config.Process.Terminal {
		return newTerminal(terminalDir(n, c.ID()), labels)
	}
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
	return s, makePipe(s.Stdin)
}

// describeInput returns the value of a running container's inputEndedLabel. containerd removes a label that is empty.
func describeInput(ref transit.Ref) (string, error) {
	record, err := wrapper.Find(ref)
	if err != nil {
		return "", err
	}
	ended, err := record.InputHasEnded()
	if !ended {
		return "", err
	}
	return "true", nil
}

// makePipe makes a named pipe, and the directories above it.
func makePipe(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return unix.Mkfifo(path, 0o600)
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
