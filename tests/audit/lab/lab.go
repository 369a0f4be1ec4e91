// Package lab runs unmodified programs as if on separate machines, without root. Each process gets
// user and network namespaces of its own with one TUN device, and a Switch carries every IP packet
// between those devices. So nothing can leave the lab, and the switch can lose, delay or repeat any packet.
package lab

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// BootCommand is the first argument with which Start runs this program again. It must then call Boot.
const BootCommand = "boot"

// A Process is a program on the switch.
type Process struct {
	process *os.Process
	// Exited is closed once it has been reaped, and State is then set.
	Exited chan struct{}
	State  *os.ProcessState
}

// Start runs argv at an address, in place of whatever was there. It dies with the caller.
func (s *Switch) Start(name string, ip netip.Addr, log *os.File, argv ...string) (*Process, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = unix.Close(pair[0]) }()
	theirs := os.NewFile(uintptr(pair[1]), "boot")
	cmd := exec.Command("/proc/self/exe", append([]string{BootCommand, name, ip.String()}, argv...)...)
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{theirs}
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		Pdeathsig:   unix.SIGKILL,
		Setpgid:     true, // Ctrl-C is for the caller
	}
	if s.Root {
		cmd.SysProcAttr.Cloneflags, cmd.SysProcAttr.UidMappings, cmd.SysProcAttr.GidMappings = unix.CLONE_NEWNET|unix.CLONE_NEWPID|unix.CLONE_NEWUTS, nil, nil
		cmd.SysProcAttr.Unshareflags = unix.CLONE_NEWNS // with private mounts
	}
	err = cmd.Start()
	_ = theirs.Close()
	if err != nil {
		return nil, fmt.Errorf("the lab needs unprivileged user namespaces: %w", err)
	}
	p := &Process{process: cmd.Process, Exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait()
		p.State = cmd.ProcessState
		close(p.Exited)
	}()
	device, err := receiveDevice(pair[0])
	if err != nil {
		p.Kill()
		return nil, fmt.Errorf("%w; see %s", err, log.Name())
	}
	s.plug(ip, device)
	return p, nil
}

// Signal sends a signal, unless the process has gone.
func (p *Process) Signal(sig syscall.Signal) { _ = p.process.Signal(sig) }

// SignalAll also signals the process's children.
func (p *Process) SignalAll(sig syscall.Signal) {
	select {
	case <-p.Exited:
	default:
		_ = syscall.Kill(-p.process.Pid, sig)
	}
}

// Kill ends the process and its children, and waits for it. Its kernel lives on, and resets its connections.
func (p *Process) Kill() {
	p.SignalAll(unix.SIGKILL)
	<-p.Exited
}

func receiveDevice(socket int) (*os.File, error) {
	control := make([]byte, unix.CmsgSpace(4))
	n, err := 0, error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		_, n, _, _, err = unix.Recvmsg(socket, make([]byte, 1), control, unix.MSG_CMSG_CLOEXEC)
	}
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:n])
	if err != nil || len(messages) == 0 {
		return nil, errors.New("the process made no TUN device")
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fds[0]), "tun"), nil
}

// NameLink has the name of a machine with its own processes. Unlike the host name, it does not move with a program.
const NameLink = "/run/machine-name"

// Boot runs inside the new namespaces. It makes the device, hands it to the switch, and becomes the program.
func Boot(args []string) error {
	const parent, name = 3, "lab0"
	if len(args) < 3 {
		return errors.New("boot needs a name, an address and a program")
	}
	if os.Getpid() == 1 { // it must see only its own machine's processes
		if err := unix.Mount("proc", "/proc", "proc", 0, ""); err != nil {
			return fmt.Errorf("mount /proc: %w", err)
		}
		if err := unix.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
			return fmt.Errorf("mount /run: %w", err)
		}
		if err := errors.Join(unix.Sethostname([]byte(args[0])), os.Symlink(args[0], NameLink)); err != nil {
			return err
		}
	}
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return fmt.Errorf("the lab needs /dev/net/tun: %w", err)
	}
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	for _, step := range []struct {
		fd      int
		name    string
		request uint
		flags   uint16
		ip      []byte
	}{
		{device, name, unix.TUNSETIFF, unix.IFF_TUN | unix.IFF_NO_PI, nil},
		{socket, name, unix.SIOCSIFADDR, 0, net.ParseIP(args[1]).To4()},
		{socket, name, unix.SIOCSIFNETMASK, 0, net.CIDRMask(24, 32)},
		{socket, name, unix.SIOCSIFFLAGS, unix.IFF_UP, nil},
		{socket, "lo", unix.SIOCSIFFLAGS, unix.IFF_UP, nil},
	} {
		request, err := unix.NewIfreq(step.name)
		if err != nil {
			return err
		}
		request.SetUint16(step.flags)
		if step.ip != nil {
			err = request.SetInet4Addr(step.ip)
		}
		if err := errors.Join(err, unix.IoctlIfreq(step.fd, step.request, request)); err != nil {
			return fmt.Errorf("ioctl %#x on %s: %w", step.request, step.name, err)
		}
	}
	if err := unix.Sendmsg(parent, []byte{0}, unix.UnixRights(device), nil, 0); err != nil {
		return err
	}
	unix.CloseOnExec(parent)
	// The death signal belongs to a thread, and only the thread that calls exec survives it.
	runtime.LockOSThread()
	if err := unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(unix.SIGKILL), 0, 0, 0); err != nil {
		return err
	}
	return unix.Exec(args[2], args[2:], os.Environ())
}
