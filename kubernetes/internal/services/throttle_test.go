package services

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"perch.example/perch/internal/runtime/pod"
)

func TestOnlyAPodThatIsBeingProbedIsSparedItsThrottle(t *testing.T) {
	ports := map[string][]netip.AddrPort{}
	for _, sandbox := range []string{"probed", "idle"} {
		l := must(net.ListenTCP("tcp6", &net.TCPAddr{IP: net.IPv6loopback}))
		defer func() { _ = l.Close() }()
		ports[sandbox] = []netip.AddrPort{l.Addr().(*net.TCPAddr).AddrPort()}
	}
	probe := must(net.Dial("tcp", ports["probed"][0].String()))
	defer func() { _ = probe.Close() }()
	dir := t.TempDir()
	must(0, noteProbes(pod.Sandboxes(dir), "another", ports))
	if noted := must(os.ReadDir(dir)); len(noted) > 0 {
		t.Errorf("another program's connection has marked %v", noted)
	}
	must(0, noteProbes(pod.Sandboxes(dir), filepath.Base(os.Args[0]), ports))
	if noted := must(os.ReadDir(dir)); len(noted) != 1 || noted[0].Name() != "probed" {
		t.Errorf("the probe has marked %v", noted)
	}
}
