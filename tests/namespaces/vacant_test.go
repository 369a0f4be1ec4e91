package namespaces

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/tests/internal/binary"
)

func TestATaskWithNoNamespaceRefusesClients(t *testing.T) {
	need(t, "ip")
	s := newSite(t, "", 0, 1)
	o, peer, vacant := s.outside(), s.run(1), s.bareTask(0)
	o.gateway(0)
	at := netip.AddrPortFrom(vacant.Addr(), 7)
	if err := peer.tryDial(peer.id.Addr(), at); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a task's dial gave %v", err)
	}
	if err := o.tryDial(outsider, at); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a dial from outside gave %v", err)
	}
	udp := must(inside(peer, func() (net.Conn, error) { return net.Dial("udp6", at.String()) }))
	defer udp.Close()
	s.check(udp.SetDeadline(time.Now().Add(hung)))
	must(udp.Write([]byte{1}))
	if _, err := udp.Read([]byte{0}); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("a datagram drew %v", err)
	}
	out, err := exec.Command(binary.Path, "trace", "--cluster", s.home.ClusterDir(), peer.id.String(), vacant.String()).CombinedOutput()
	if err == nil || !strings.Contains(string(out), "no namespace is attached") {
		t.Errorf("%v\n%s", err, out)
	}
}
