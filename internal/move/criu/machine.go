package criu

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// The oldest CRIU is 4.2. Earlier ones cannot restore TCP connections on current kernels, or leave a restore stopped.
const oldestMajor, oldestMinor = 4, 2

const whereCRIU = "/usr/share/doc/perch/docs/reference/containers.md says where to get it"

// noSettings keeps CRIU from reading /etc/criu/default.conf and ~/.criu, which are there for its other users.
const noSettings = "--no-default-config"

// capabilities are those that no move can do without.
var capabilities = map[string]int{
	"CAP_CHOWN": unix.CAP_CHOWN, "CAP_DAC_OVERRIDE": unix.CAP_DAC_OVERRIDE, "CAP_DAC_READ_SEARCH": unix.CAP_DAC_READ_SEARCH,
	"CAP_FOWNER": unix.CAP_FOWNER, "CAP_KILL": unix.CAP_KILL, "CAP_MKNOD": unix.CAP_MKNOD, "CAP_NET_ADMIN": unix.CAP_NET_ADMIN,
	"CAP_NET_RAW": unix.CAP_NET_RAW, "CAP_SETGID": unix.CAP_SETGID, "CAP_SETPCAP": unix.CAP_SETPCAP, "CAP_SETUID": unix.CAP_SETUID,
	"CAP_SYS_ADMIN": unix.CAP_SYS_ADMIN, "CAP_SYS_CHROOT": unix.CAP_SYS_CHROOT, "CAP_SYS_PTRACE": unix.CAP_SYS_PTRACE,
	"CAP_SYS_TIME": unix.CAP_SYS_TIME,
}

// Check reports all that keeps this machine from moving tasks with CRIU. The warnings say what would only slow moves,
// or stop some.
func Check(ctx context.Context) (warnings []string, err error) {
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return nil, os.NewSyscallError("capget", err)
	}
	has := func(capability int) bool { return sets[capability/32].Effective>>(capability%32)&1 != 0 }
	lacking := slices.DeleteFunc(slices.Sorted(maps.Keys(capabilities)), func(name string) bool { return has(capabilities[name]) })
	if err = checkVersion(ctx); len(lacking) > 0 {
		err = errors.Join(err, fmt.Errorf("moving tasks with CRIU needs %s", strings.Join(lacking, ", ")))
	}
	if err != nil { // and the rest would only follow from that
		return nil, err
	}
	if !has(unix.CAP_SYS_RESOURCE) {
		warnings = append(warnings, "without CAP_SYS_RESOURCE, CRIU carries only tasks whose processes are all root's, so other containers move live only by a standby")
	}
	var run unix.Statfs_t
	if err := unix.Statfs("/run", &run); err != nil || run.Type != unix.TMPFS_MAGIC {
		warnings = append(warnings, "/run is not a tmpfs, so CRIU probes the kernel again in every freeze, which adds over 100 ms")
	}
	running, err := runningRelease()
	if err != nil {
		return warnings, err
	}
	if !trace.Supported {
		warnings = append(warnings, "this is not x86-64, so programs and containers can move only cold")
	}
	return append(warnings, kernelWarnings(running)...), checkKernel(ctx)
}

// environment is CRIU's. Its tar would drop a tmpfs's extended attributes, and the fractions of its times.
func environment() []string {
	return append(os.Environ(), "CRIU_CONFIG_FILE="+os.DevNull, noBreakpoints, "TAR_OPTIONS=--format=posix --xattrs --xattrs-include=*")
}

// noBreakpoints has CRIU 4.2 follow threads by their system calls, as 4.3 always does. Linux would keep a hardware breakpoint
// in each thread until its exec, and the task could then never use a standby.
const noBreakpoints = "CRIU_FAULT=130"

func criuCommand(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "criu", append([]string{noSettings}, args...)...)
	var stack unix.Rlimit
	if cmd.Err == nil && unix.Getrlimit(unix.RLIMIT_STACK, &stack) == nil && stack.Cur == unix.RLIM_INFINITY {
		cmd = exec.CommandContext(ctx, "/bin/sh", append([]string{"-c", limitStack + `; exec "$0" "$@"`, cmd.Path}, cmd.Args[1:]...)...)
	}
	cmd.Env = environment()
	return cmd
}

// limitStack is a shell's command that comes before CRIU's. A restored process keeps the layout that Linux has chosen for
// CRIU. Without a limit on the stack, that layout offers no new mapping an address between a random one near a sixth of the
// address space and a third of it, and an io_uring's memory cannot ask for its old one. Each process gets its own limit back.
const limitStack = `[ "$(ulimit -s)" != unlimited ] || ulimit -S -s 8192`

func checkVersion(ctx context.Context) error {
	path, err := exec.LookPath("criu")
	if err != nil {
		return fmt.Errorf("moving tasks with CRIU needs version 4.2 or later: %w; %s", err, whereCRIU)
	}
	var major, minor int
	out, err := criuCommand(ctx, "--version").Output()
	if err == nil {
		_, err = fmt.Sscanf(string(out), "Version: %d.%d", &major, &minor)
	}
	if err != nil {
		return fmt.Errorf("ask %s for its version: %w", path, err)
	}
	if slices.Compare([]int{major, minor}, []int{oldestMajor, oldestMinor}) < 0 {
		return fmt.Errorf("%s is version %d.%d, and moving tasks needs 4.2 or later; %s", path, major, minor, whereCRIU)
	}
	return nil
}

func checkKernel(ctx context.Context) (lacks error) {
	// This also has CRIU probe the kernel and cache what it finds, which no freeze then waits for.
	if out, err := criuCommand(ctx, "check").CombinedOutput(); err != nil {
		lacks = fmt.Errorf("`criu check` fails on this machine: %w: %s", err, complaints(out))
	}
	if _, err := clockOffsets(os.Getpid()); err != nil {
		lacks = errors.Join(lacks, fmt.Errorf("carrying a task's clocks needs a kernel with time namespaces: %w", err))
	}
	_, err := hiddenThreads(os.Getpid())
	return errors.Join(lacks, err)
}
