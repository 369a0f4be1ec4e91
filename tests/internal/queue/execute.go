package queue

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

//go:embed isolate.sh
var isolateScript string

// idleScript runs a command at the lowest priority. Linux may share a core equally between sessions, whatever their
// threads' priorities, so the session's is lowered too. Kernels that do not group sessions lack that file.
const idleScript = `{ echo 19 >/proc/self/autogroup; } 2>/dev/null; exec chrt --idle 0 "$@"`

// An execution is a job that has ended, and has not been judged.
type execution struct {
	Result
	code int
	// err is set if the command gave no exit code of its own.
	err error
}

// execute runs a job on some cores, and waits for it.
func execute(ctx context.Context, job *Job, cores []int) execution {
	e := execution{Result: Result{Job: job, Cores: cores, Start: time.Now()}}
	before, err := readTicks(cores)
	if err != nil {
		e.err = err
		return e
	}
	state, output, runErr := run(ctx, job, cores)
	e.Output, e.Took = output, time.Since(e.Start)
	after, err := readTicks(cores)
	e.err = errors.Join(runErr, err)
	e.Stolen = after.stolenSince(before)
	if state != nil {
		e.code = state.ExitCode()
		e.Used = (state.UserTime() + state.SystemTime()).Seconds() / e.Took.Seconds()
	}
	return e
}

func run(ctx context.Context, job *Job, cores []int) (state *os.ProcessState, output string, err error) {
	tmp, err := makeTempDir()
	if err != nil {
		return nil, "", err
	}
	defer os.RemoveAll(tmp) //nolint:errcheck // A leftover says nothing of the job.
	setUp, setUpWriter, err := os.Pipe()
	if err != nil {
		return nil, "", err
	}
	defer setUp.Close() //nolint:errcheck // It is only read.
	if job.Limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, job.Limit)
		defer cancel()
	}

	line := commandLine(job, cores)
	cmd := exec.CommandContext(ctx, line[0], line[1:]...)
	cmd.Dir = job.Dir
	cmd.Env = slices.Concat(cmd.Environ(), job.Env, []string{"TMPDIR=" + tmp})
	if job.Isolation != Shared {
		cmd.ExtraFiles = []*os.File{setUpWriter}
	}
	// In a session of its own, a job's high priorities do not count against the jobs that share its cores.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	cmd.WaitDelay = 2 * time.Second
	out, runErr := cmd.CombinedOutput()
	state, output = cmd.ProcessState, strings.TrimSpace(string(out))
	if err := setUpWriter.Close(); err != nil {
		return state, output, err
	}

	if ctx.Err() != nil {
		return state, output, errors.New("out of time")
	}
	if state == nil {
		return nil, output, runErr
	}
	if job.Isolation != Shared {
		if _, err := io.ReadFull(setUp, make([]byte, 1)); err != nil {
			return state, output, errors.New("its namespaces and disk could not be set up; they need root, loop devices and mkfs.ext4")
		}
	}
	return state, output, nil
}

func commandLine(job *Job, cores []int) []string {
	line := []string{"taskset", "--cpu-list", CoreList(cores)}
	if job.Need == Background {
		line = append(line, "sh", "-c", idleScript, "sh")
	}
	if job.Isolation != Shared {
		line = append(line, "unshare", "--pid", "--fork", "--mount-proc", "--kill-child",
			"sh", "-c", isolateScript, "sh", strconv.FormatBool(job.Isolation == OwnDiskAndRun))
	}
	return append(line, job.Command...)
}

// makeTempDir makes a directory that every user may write in. Its name is short, since a socket's path has 108 bytes.
func makeTempDir() (string, error) {
	for {
		dir := filepath.Join(os.TempDir(), "q"+strconv.FormatUint(rand.Uint64N(36*36*36), 36))
		err := os.Mkdir(dir, 0o700)
		if errors.Is(err, os.ErrExist) {
			continue
		}
		if err != nil {
			return "", err
		}
		return dir, os.Chmod(dir, os.ModeSticky|0o777)
	}
}

// CoreList returns cores as taskset reads them, such as "0-3,8-11".
func CoreList(cores []int) string {
	cores = slices.Sorted(slices.Values(cores))
	var ranges []string
	for first, last := 0, 0; last < len(cores); last++ {
		if last+1 == len(cores) || cores[last+1] != cores[last]+1 {
			ranges = append(ranges, fmt.Sprintf("%d-%d", cores[first], cores[last]))
			first = last + 1
		}
	}
	return strings.Join(ranges, ",")
}
