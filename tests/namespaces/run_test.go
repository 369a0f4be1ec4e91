package namespaces

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/net/netns"
)

func (t *task) udp(at netip.AddrPort) *net.UDPConn {
	conn := must(inside(t, func() (*net.UDPConn, error) { return net.ListenUDP("udp6", net.UDPAddrFromAddrPort(at)) }))
	t.site.Cleanup(func() { conn.Close() })
	return conn
}

func receive(conn *net.UDPConn, patience time.Duration) ([]byte, netip.AddrPort, error) {
	buf := make([]byte, 1<<16)
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	n, from, err := conn.ReadFromUDPAddrPort(buf)
	return buf[:max(n, 0)], from, err
}

func TestPackets(t *testing.T) {
	need(t, "ping", "ip")
	s := newSite(t, "", 0, 0)
	a, b := s.run(0), s.run(1)
	sender, receiver := a.udp(a.at(9)), b.udp(b.at(9))
	carries := func(message []byte) {
		t.Helper()
		must(sender.WriteToUDPAddrPort(message, b.at(9)))
		for { // a cold sender may send a second copy through another router
			got, from, err := receive(receiver, hung)
			if err != nil || from != a.at(9) {
				t.Fatalf("a datagram of %d bytes: from %v: %v", len(message), from, err)
			}
			if bytes.Equal(got, message) {
				return
			}
		}
	}

	a.sh("ping", "-c1", "-Mdo", fmt.Sprint("-s", netns.MTU-48), b.id.String())
	s.exits(s.start(a.command("ping", "-c1", "-Mdo", fmt.Sprint("-s", netns.MTU-47), b.id.String())), 1)
	a.sh("ping", "-c1", "-s20000", b.id.String())

	for _, size := range []int{0, 1, netns.MTU - 48, netns.MTU - 47, 60_000} {
		carries(bytes.Repeat([]byte{byte(size)}, size))
	}
	for n := range 1 << 16 { // every checksum, the one that comes to zero included
		must(sender.WriteToUDPAddrPort(binary.BigEndian.AppendUint16(nil, uint16(n)), b.at(9)))
		if n%64 == 63 {
			for seen := map[uint16]bool{}; len(seen) < 64; {
				got, _, err := receive(receiver, 10*time.Second)
				if err != nil {
					t.Fatalf("%d of the datagrams up to %d are missing", 64-len(seen), n)
				}
				if len(got) == 2 && int(binary.BigEndian.Uint16(got)) > n-64 {
					seen[binary.BigEndian.Uint16(got)] = true
				}
			}
		}
	}

	// The kernel's own errors come back.
	closed := must(inside(a, func() (net.Conn, error) { return net.Dial("udp6", b.at(10).String()) }))
	defer closed.Close()
	must(closed.Write([]byte("anyone?")))
	_ = closed.SetDeadline(time.Now().Add(hung))
	if _, err := closed.Read(make([]byte, 1)); err == nil || isTimeout(err) {
		t.Errorf("a closed port gave %v, want a refusal", err)
	}

	// A task that takes another's address, or raises its MTU, reaches nobody that way and keeps its own.
	other := s.run(0)
	a.sh("ip", "address", "add", other.id.String(), "dev", "perch0", "nodad")
	a.sh("ip", "link", "set", "perch0", "mtu", "9000")
	must(a.udp(other.at(9)).WriteToUDPAddrPort([]byte("as another"), b.at(9)))
	must(sender.WriteToUDPAddrPort(make([]byte, 8000), b.at(9)))
	must(sender.WriteToUDPAddrPort([]byte("as itself"), b.at(9)))
	if got, from, err := receive(receiver, hung); string(got) != "as itself" || from != a.at(9) {
		t.Errorf("got %.20q from %v: %v", got, from, err)
	}
}

func setOption(conn *net.UDPConn, option, value int) {
	must(0, must(conn.SyscallConn()).Control(func(fd uintptr) { must(0, unix.SetsockoptInt(int(fd), unix.SOL_UDP, option, value)) }))
}

func TestUDPOptions(t *testing.T) {
	need(t)
	s := newSite(t, "", 0, 0)
	a, b := s.run(0), s.run(1)
	sender, receiver := a.udp(a.at(9)), b.udp(b.at(9))
	// carries sends datagrams in one call, each filled with a number of its own.
	next := byte(0)
	carries := func(count, size int) {
		t.Helper()
		missing, all := map[string]bool{}, []byte(nil)
		for range count {
			datagram := bytes.Repeat([]byte{next}, size)
			missing[string(datagram)], all, next = true, append(all, datagram...), next+1
		}
		must(sender.WriteToUDPAddrPort(all, b.at(9)))
		for len(missing) > 0 {
			got, _, err := receive(receiver, 10*time.Second)
			if err != nil {
				t.Fatalf("%d of %d datagrams of %d bytes are missing", len(missing), count, size)
			}
			delete(missing, string(got))
		}
	}

	// As QUIC sends: up to what the device takes as one, and beyond.
	for _, size := range []int{100, 1000} {
		setOption(sender, unix.UDP_SEGMENT, size)
		carries(netns.MaxSegments, size)
		carries(64, size)
	}
	// As some tunnels send.
	setOption(sender, unix.UDP_SEGMENT, 0)
	setOption(sender, unix.UDP_NO_CHECK6_TX, 1)
	setOption(receiver, unix.UDP_NO_CHECK6_RX, 1)
	carries(1, 500)
}

func TestRun(t *testing.T) {
	need(t, "bash")
	s := newSite(t, "", 0, 0, 1)
	state := func(id addr.ID) client.TaskState { return must(s.store.GetTask(s.ctx, id)).State }

	// A program's last bytes arrive, its exit code is passed on, and its task ends with it.
	sink := s.run(1)
	l := sink.listen(9)
	p := s.perchRun(0, "bash", "-c", fmt.Sprintf(`echo $PERCH_ADDRESS; head -c 200000 /dev/zero >/dev/tcp/%v/9; exit 42`, sink.id))
	conn := must(l.Accept())
	defer conn.Close()
	time.Sleep(200 * time.Millisecond)
	_ = conn.SetDeadline(time.Now().Add(hung))
	if n, err := io.Copy(io.Discard, conn); n != 200000 || err != nil {
		t.Errorf("got %d bytes: %v", n, err)
	}
	s.exits(p, 42)
	if got := state(must(addr.ParseID(strings.TrimSpace(p.stdout.String())))); got != client.TaskDeleted {
		t.Errorf("after its program, the task is %v", got)
	}

	interrupted := s.run(0)
	s.move(interrupted.id, 1)
	s.check(interrupted.Process.Signal(syscall.SIGTERM))
	s.exits(interrupted.process, 128+int(syscall.SIGTERM))
	if got := state(interrupted.id); got != client.TaskDeleted {
		t.Errorf("after an interrupt, the task is %v", got)
	}

	// An address has one namespace on a machine, and without a move program it stays there.
	deleted := s.run(0)
	deleted.echo(7)
	f := s.flow(sink.dial(deleted.at(7)), 1)
	s.exits(s.perchRun(0, "--address", deleted.id.String(), "true"), 1)
	if err := s.tryMove(deleted.id, 2); client.OutcomeOf(err) != client.Aborted {
		t.Errorf("a move to another machine gave %v, want it aborted", err)
	}
	f.flows()

	must(s.store.DeleteTasks(s.ctx, client.DeleteRequest{IDs: []addr.ID{deleted.id}}))
	s.exits(deleted.process, 1)

	s.exits(s.perchRun(0, "no-such-program"), 1)
	s.exits(s.perchRun(0, "--host", s.Hosts[2].Name, "true"), 1)
	if left := must(s.machines[0].Attachments()); len(left) != 1 {
		t.Errorf("want only the sink attached, not %v", left)
	}
}

func TestAMoveWithinAMachineIsNotReportedAsCold(t *testing.T) {
	need(t)
	t.Parallel()
	s := newSite(t, "", 0, 0)
	id := s.run(0).id
	for i, h := range s.Hosts { // any mover that checks tasks will do
		h.Stop()
		h.Command = append(h.Command, "--mover", t.TempDir()+"/uncalled")
		s.startHost(i)
	}
	s.eventually("the task has moved", func() bool {
		_, err := s.store.Move(s.ctx, client.MoveRequest{ID: id, To: s.Hosts[1].Name, Cold: true})
		return err == nil
	})
	changes := must(s.store.TaskHistory(s.ctx, id)).Changes
	if last := changes[len(changes)-1]; last.Cold || last.Host != s.Hosts[1].Name {
		t.Errorf("a move that stopped nothing ended as %+v", last)
	}
}

func TestAProgramInheritsItsCallersDescriptors(t *testing.T) {
	need(t, "bash")
	s := newSite(t, "", 0)
	for _, given := range [][]int{{3}, {4}, {3, 4, 5}, {3, 5, 9}} {
		out := must(os.Create(filepath.Join(t.TempDir(), "out")))
		defer out.Close()
		cmd := s.runCommand(0, "bash", "-c", `for fd in {3..9}; do if [ -e /proc/self/fd/$fd ]; then printf ' %d' $fd >&$fd || exit; fi; done`)
		cmd.ExtraFiles = make([]*os.File, 7) // nil closes one that this test may have inherited
		want := ""
		for _, fd := range given {
			cmd.ExtraFiles[fd-3] = out
			want += fmt.Sprint(" ", fd)
		}
		s.exits(s.start(cmd), 0)
		if got := string(must(os.ReadFile(out.Name()))); got != want {
			t.Errorf("the program wrote to%s, want%s", got, want)
		}
	}
}
