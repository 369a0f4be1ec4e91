package supervisor

import (
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A fixed program has the same id in its PID namespace as on the machine. Its pid file would otherwise lead a tool such
// as logrotate to signal a stranger. Only clone3 can ask for that, and os/exec does not pass the wish on.

// reservedPIDs are those to which Linux does not return when its ids wrap.
const reservedPIDs = 300

func readMaxPID() (int, error) {
	text, err := os.ReadFile("/proc/sys/kernel/pid_max")
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}

// startFixed starts the program with this process's descriptors and environment.
func (s *supervisor) startFixed() error {
	path, err := exec.LookPath(s.Args[0])
	if err != nil {
		return err
	}
	// Go has raised the limit on open files, which breaks programs that use select. Even an Exec that fails puts it back.
	_ = syscall.Exec("/", nil, nil)
	for range 1000 {
		s.fixed = reservedPIDs + rand.N(s.MaxPID-reservedPIDs)
		// Programs that share a machine's files name them after their ids, so each namespace goes on from another.
		_ = os.WriteFile("/proc/sys/kernel/ns_last_pid", []byte(strconv.Itoa(s.fixed)), 0)
		if err = spawnAs(s.fixed, path, s.Args); !errors.Is(err, unix.EEXIST) {
			break
		}
	}
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.E2BIG) { // before Linux 5.5, or under a seccomp filter
		s.fixed, err = syscall.ForkExec(path, s.Args, &syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}})
	}
	if err != nil {
		return &os.PathError{Op: "start", Path: path, Err: err}
	}
	return nil
}

// cloneArgs is the kernel's clone_args, on a machine with 64-bit pointers.
type cloneArgs struct {
	flags      uint64
	_          [3]uint64
	exitSignal uint64
	_          [3]uint64
	ids        *[2]int32 // in the child's namespace, and in its parent
	idCount    uint64
}

func spawnAs(pid int, path string, args []string) error {
	argv, err := syscall.SlicePtrFromStrings(append([]string{path}, args...))
	env, envErr := syscall.SlicePtrFromStrings(os.Environ())
	if err := errors.Join(err, envErr); err != nil {
		return err
	}
	failure, theirs, err := os.Pipe()
	if err != nil {
		return err
	}
	defer func() { _ = failure.Close() }()
	clone := cloneArgs{flags: unix.CLONE_CLEAR_SIGHAND, exitSignal: uint64(unix.SIGCHLD), ids: &[2]int32{int32(pid), int32(pid)}, idCount: 2}
	syscall.ForkLock.Lock()
	errno := cloneAndExec(&clone, argv[0], &argv[1], &env[0], theirs.Fd())
	syscall.ForkLock.Unlock()
	if _ = theirs.Close(); errno != 0 {
		return errno
	}
	code, err := io.ReadAll(failure)
	if len(code) > 0 {
		return syscall.Errno(code[0])
	}
	return err
}

// cloneAndExec returns only in the parent. The child has no runtime, so it must neither allocate nor grow its stack.
//
//go:nosplit
//go:norace
func cloneAndExec(args *cloneArgs, path *byte, argv, env **byte, failure uintptr) syscall.Errno {
	pid, _, errno := syscall.RawSyscall(unix.SYS_CLONE3, uintptr(unsafe.Pointer(args)), unsafe.Sizeof(*args), 0)
	if pid != 0 {
		return errno
	}
	_, _, errno = syscall.RawSyscall(unix.SYS_EXECVE, uintptr(unsafe.Pointer(path)), uintptr(unsafe.Pointer(argv)), uintptr(unsafe.Pointer(env)))
	code := byte(errno)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, failure, uintptr(unsafe.Pointer(&code)), 1)
	for {
		_, _, _ = syscall.RawSyscall(unix.SYS_EXIT_GROUP, failed, 0, 0)
	}
}
