package criu

import (
	"errors"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/mover"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const taskID addr.ID = 1

// inTask runs f in a namespace whose device has a task's address.
func inTask(t *testing.T, device string, f func()) {
	ns, err := netns.Create()
	if err != nil {
		t.Skip("it needs root: ", err)
	}
	defer ns.Close()
	for _, program := range []string{"ip", "tc", "nft"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
	must(0, netns.Inside(ns, func() error {
		shell(t, "ip tuntap add "+device+" mode tun; ip link set "+device+" up; ip address add "+taskID.String()+"/64 nodad dev "+device)
		f()
		return nil
	}))
}

func shell(t *testing.T, script string) {
	if out, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Errorf("%s: %v: %s", script, err, out)
	}
}

func TestWhatTheTargetWouldLackIsRefused(t *testing.T) {
	for want, script := range map[string]string{
		"the address 192.0.2.1": "ip address add 192.0.2.1/32 dev lo",
		"the interface other":   "ip tuntap add other mode tun; ip link set other up",
		"discipline pfifo":      "tc qdisc add dev perch0 root pfifo",
	} {
		inTask(t, "perch0", func() {
			must(readRules(taskID, false))
			shell(t, script)
			if _, err := readRules(taskID, false); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("after %q, want %q refused: %v", script, want, err)
			}
		})
	}
}

func TestChangedSettingsAreCarried(t *testing.T) {
	var carried Network
	inTask(t, "eth0", func() {
		must(0, Settings{"core/somaxconn": "77", "ipv6/conf/all/forwarding": "1", "ipv6/conf/eth0/forwarding": "0", "ipv6/conf/eth0/hop_limit": "9"}.Apply())
		must(0, Settings{"ipv4/ip_local_port_range": "100 200", "ipv4/ip_unprivileged_port_start": "0"}.Apply())
		carried = must((&Pipeline{inside: true}).Network(mover.Task{ID: taskID}))
		must(readRules(taskID, true))
	})
	inTask(t, carried.Device, func() {
		must(0, Settings{"ipv4/tcp_max_syn_backlog": "99", "ipv4/tcp_max_tw_buckets": "99"}.Apply()) // as on a smaller machine
		must(0, carried.Settings.Apply())
		watch := must(watchSettings("all", "eth0"))
		defer watch.close()
		all := watch.values()
		for name, want := range map[string]string{"core/somaxconn": "77", "ipv6/conf/all/forwarding": "1", "ipv6/conf/eth0/forwarding": "0", "ipv6/conf/eth0/hop_limit": "9"} {
			if all[name] != want+"\n" {
				t.Errorf("%s is %q, want %s", name, all[name], want)
			}
		}
		if again := must((&Pipeline{inside: true}).Network(mover.Task{ID: taskID})); !maps.Equal(again.Settings, carried.Settings) {
			t.Errorf("the next move would carry %q, and not %q", again, carried)
		}
	})
}

func TestBusyLoopbackIsHeld(t *testing.T) {
	inTask(t, "perch0", func() {
		l := must(net.Listen("tcp4", "127.0.0.1:0"))
		defer l.Close()
		if must(holdBusyLoopback()) {
			t.Error("a listener was taken for a connection")
		}
		a, b := must(net.Dial("tcp4", l.Addr().String())), must(l.Accept())
		defer a.Close()
		defer b.Close()
		read := func(patience time.Duration) error {
			_ = b.SetDeadline(time.Now().Add(patience))
			_, err := b.Read([]byte{0})
			return err
		}
		must(holdBusyLoopback())
		must(a.Write([]byte{1}))
		if err := read(50 * time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("while it was held, a read gave %v", err)
		}
		must(0, must(net.Dial("tcp4", l.Addr().String())).Close())
		must(readRules(taskID, false))
		must(0, errors.Join(releaseLoopback(), releaseLoopback(), read(time.Minute)))
	})
}

func TestUrgentDataOverLoopbackIsRefused(t *testing.T) {
	for _, at := range []string{"127.0.0.1:0", "[::1]:0"} {
		inTask(t, "perch0", func() {
			l := must(net.Listen("tcp", at))
			defer l.Close()
			a, b := must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn), must(l.Accept()).(*net.TCPConn)
			defer a.Close()
			defer b.Close()
			file := must(a.File())
			defer file.Close()
			must(0, errors.Join(b.SetReadBuffer(1<<14), b.CloseWrite(), unix.SetsockoptInt(int(file.Fd()), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 1<<20)))
			must(a.Write(make([]byte, 300_000)))
			must(holdBusyLoopback())
			pid := holder(t, file)
			must(inspect(t.Context(), Tree{Root: pid}, ""))
			must(0, unix.Send(int(file.Fd()), []byte("!"), unix.MSG_OOB))
			refuses(t, pid, "", "urgent data on its way")
			// No packet shows the byte once a timer has fired during a dump, which setting TCP_NODELAY imitates.
			const sendQueue = 2
			for _, o := range [][2]int{{unix.TCP_REPAIR, 1}, {unix.TCP_REPAIR_QUEUE, sendQueue}, {unix.TCP_NODELAY, 1}, {unix.TCP_REPAIR, 0}} {
				must(0, unix.SetsockoptInt(int(file.Fd()), unix.SOL_TCP, o[0], o[1]))
			}
			refuses(t, pid, "", "urgent data on its way")
			err := sendConnections(Tree{Root: pid}, []taken{{connections: []descriptor{{pid: pid, number: 3, process: &status{}}}}}, io.Discard)
			if err == nil || !strings.Contains(err.Error(), "urgent data on its way") {
				t.Errorf("at %s, taking it from CRIU gave %v", at, err)
			}
		})
	}
}

func TestAWindowThatOpenedDuringTheHoldIsToldAgain(t *testing.T) {
	inTask(t, "perch0", func() {
		shell(t, "ip route replace table local local 127.0.0.1 dev lo rto_min 100s") // so that no probe helps
		l := must(net.Listen("tcp4", "127.0.0.1:0"))
		defer l.Close()
		a, b := must(net.Dial("tcp4", l.Addr().String())).(*net.TCPConn), must(l.Accept()).(*net.TCPConn)
		defer a.Close()
		defer b.Close()
		sender, reader := must(a.File()), must(b.File())
		defer sender.Close()
		defer reader.Close()
		const size = 2 << 20
		must(0, unix.SetsockoptInt(int(sender.Fd()), unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 2*size))
		must(a.Write(make([]byte, size)))
		for must(unix.GetsockoptTCPInfo(int(sender.Fd()), unix.SOL_TCP, unix.TCP_INFO)).Unacked > 0 { // until the window has closed
			time.Sleep(time.Millisecond)
		}
		must(holdBusyLoopback())
		got := must(io.CopyN(io.Discard, b, int64(must(unix.IoctlGetInt(int(reader.Fd()), unix.SIOCINQ)))))
		must(0, releaseLoopback())
		if n, _ := unix.Poll([]unix.PollFd{{Fd: int32(reader.Fd()), Events: unix.POLLIN}}, 20_000); n == 0 || got == size {
			t.Errorf("nothing came after the first %d bytes", got)
		}
	})
}
