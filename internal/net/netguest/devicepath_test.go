package netguest

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/net/tcpstate"
	"perch.example/perch/internal/task/records"
)

// pausedDevice returns a device in a namespace of its own, or skips the test.
func pausedDevice(t *testing.T, id addr.ID) (*device, *netns.Private) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces and TUN devices need root")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ns, err := netns.NewPrivate()
	if err != nil {
		t.Skip(err)
	}
	t.Cleanup(ns.Close)
	machine, err := records.Open(t.TempDir())
	check(err)
	a, err := machine.Attach(netns.Attachment{ID: id, Namespace: ns.Path, Device: "perch0"})
	check(err)
	fd, err := a.OpenDevice()
	check(err)
	d, err := newDevice(owner{runtime: NewRuntime(Config{Machine: machine, Enter: func(func(time.Time)) bool { return false }}), tap: &tap{tcpstate.NewWatch(id)}, aliases: ipv4.NewAliases(id), dropped: func() {}}, a, fd)
	check(err)
	t.Cleanup(func() { _ = d.close() })
	return d, ns
}

func TestAPacketForNoTaskIsAnswered(t *testing.T) {
	d, ns := pausedDevice(t, self)
	var conn *net.IPConn
	if err := ns.Do(func() (err error) {
		conn, err = net.ListenIP("ip6:ipv6-icmp", nil)
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	p := packet(self, peer, unix.IPPROTO_UDP, 60)
	p[atDestination], p[atDestination+1] = 0xfe, 0x80
	d.send(time.Now(), p)
	answer := make([]byte, 200)
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	if n, _, err := conn.ReadFrom(answer); err != nil || n != 68 || answer[0] != 1 {
		t.Errorf("the task got %x, %v", answer[:n], err)
	}
}

func TestPausedDeviceIsReadDryAndWritten(t *testing.T) {
	d, ns := pausedDevice(t, self)
	var conn *net.UDPConn
	if err := ns.Do(func() (err error) {
		conn, err = net.DialUDP("udp6", &net.UDPAddr{Port: 7}, net.UDPAddrFromAddrPort(netip.AddrPortFrom(peer.Addr(), 7)))
		return err
	}); err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	_, _ = conn.Write([]byte("hello"))
	err := d.drain(time.Minute, func(p []byte) bool {
		if p[6] == unix.IPPROTO_UDP { // swapping the addresses keeps the checksum
			*(*[16]byte)(p[8:]), *(*[16]byte)(p[24:]) = peer.Addr().As16(), self.Addr().As16()
			if err := d.inject(p); err != nil {
				t.Error(err)
			}
		}
		return true
	})
	_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
	if n, failed := conn.Read(make([]byte, 9)); err != nil || n != 5 {
		t.Errorf("%d bytes came back: %v, %v", n, err, failed)
	}
}
