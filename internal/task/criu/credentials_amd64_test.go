package criu

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func errnoOf(_, _ uintptr, errno unix.Errno) error {
	if errno != 0 {
		return errno
	}
	return nil
}

func addKey(name string, ring int) error {
	_, err := unix.AddKey("user", name, []byte("secret"), ring)
	return err
}

func joinSession() error {
	_, err := unix.KeyctlInt(unix.KEYCTL_JOIN_SESSION_KEYRING, 0, 0, 0, 0)
	return err
}

// threadStates are what one thread of a program does, each with the refusal that it earns.
var threadStates = map[string]struct {
	enter func() error
	why   string
}{
	"inherited":   {func() error { return nil }, ""},
	"thread key":  {func() error { return addKey("k", unix.KEY_SPEC_THREAD_KEYRING) }, "keyring"},
	"process key": {func() error { return addKey("k", unix.KEY_SPEC_PROCESS_KEYRING) }, "keyring"},
	"session key": {func() error { return addKey("k", unix.KEY_SPEC_SESSION_KEYRING) }, `"user k"`},
	"other user":  {func() error { return errnoOf(unix.Syscall(unix.SYS_SETUID, 65534, 0, 0)) }, ""},
	"service": {func() error {
		err := errors.Join(joinSession(), addKey("invocation_id", unix.KEY_SPEC_SESSION_KEYRING))
		_, linking := unix.KeyctlInt(unix.KEYCTL_LINK, unix.KEY_SPEC_USER_KEYRING, unix.KEY_SPEC_SESSION_KEYRING, 0, 0)
		return errors.Join(err, linking)
	}, ""},
	"logged out": {func() error {
		_, err := unix.KeyctlInt(unix.KEYCTL_REVOKE, unix.KEY_SPEC_SESSION_KEYRING, 0, 0, 0)
		return err
	}, ""},
	"seccomp": {func() error {
		filter := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
			{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_KEYCTL, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_KILL_PROCESS},
			{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		}
		program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
		return errnoOf(unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))))
	}, ""},
	"landlock": {func() error {
		handled := uint64(unix.LANDLOCK_ACCESS_FS_MAKE_REG)
		ruleset, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), 8, 0)
		if errno != 0 {
			return errno
		}
		return errnoOf(unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, ruleset, 0, 0))
	}, "Landlock"},
}

// echoInState is the program. Its thread waits in a read, which must go on as if nothing had happened.
func echoInState(name string) {
	runtime.LockOSThread()
	fmt.Println(threadStates[name].enter())
	for b := []byte{0}; must(unix.Read(unix.Stdin, b)) == 1; {
		must(unix.Write(unix.Stdout, b))
	}
}

func TestOwnKeysAndSandboxesAreRefusedAndTheProgramRunsOn(t *testing.T) {
	if name := os.Getenv("THREAD_STATE"); name != "" {
		echoInState(name)
		return
	}
	needRoot(t)
	test := t.Name()
	for name, state := range threadStates {
		t.Run(name, func(t *testing.T) {
			runtime.LockOSThread() // for good, since the thread gets a session
			mode, _ := unix.PrctlRetInt(unix.PR_GET_SECCOMP, 0, 0, 0, 0)
			if err := joinSession(); err != nil || mode != 0 {
				t.Skip("it needs keyrings, and no seccomp filter: ", err)
			}
			c := credentials{inherited: []uint32{uint32(must(unix.AddKey("user", "login's", []byte("x"), unix.KEY_SPEC_SESSION_KEYRING)))}}
			cmd := exec.Command(os.Args[0], "-test.run=^"+test+"$")
			cmd.Env = append(os.Environ(), "THREAD_STATE="+name)
			in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
			must(0, cmd.Start())
			defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
			if said := must(out.ReadString('\n')); said != "<nil>\n" {
				t.Skip("this kernel lacks it: ", said)
			}
			for _, signal := range []unix.Signal{0, unix.SIGSTOP} {
				must(0, unix.Kill(cmd.Process.Pid, signal))
				if err := c.check(t.Context(), cmd.Process.Pid); (err != nil) != (state.why != "") || err != nil && !strings.Contains(err.Error(), state.why) {
					t.Errorf("after signal %d got %v, want %q", signal, err, state.why)
				}
				if signal != 0 { // it is still stopped
					must(0, unix.Waitid(unix.P_PID, cmd.Process.Pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil))
				}
				must(0, unix.Kill(cmd.Process.Pid, unix.SIGCONT))
				must(in.Write([]byte("x")))
				if got, err := out.ReadByte(); got != 'x' {
					t.Fatalf("the program answered %q: %v", got, err)
				}
			}
		})
	}
}
