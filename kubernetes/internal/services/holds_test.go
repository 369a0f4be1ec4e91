package services

import (
	"context"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"perch.example/perch/internal/runtime/pod"
)

func TestAFreezeWaitsForTheLastRealProbe(t *testing.T) {
	l := must(net.ListenTCP("tcp6", &net.TCPAddr{IP: net.IPv6loopback}))
	defer func() { _ = l.Close() }()
	at := l.Addr().(*net.TCPAddr).AddrPort()
	all := holds{pod.Sandboxes(t.TempDir()), filepath.Base(os.Args[0]), map[string]*hold{}}
	once, cancel := context.WithCancel(t.Context())
	cancel()
	mayFreeze := func(routes map[netip.AddrPort]netip.AddrPort) bool {
		for range 2 {
			must(0, all.update(t.Context(), map[string][]netip.AddrPort{"db": {at}}, routes))
		}
		return all.gates.CloseGate(once, "db") == nil
	}
	if mayFreeze(nil) {
		t.Error("it may freeze before its probes are diverted")
	}
	probe, diverted := must(net.Dial("tcp", at.String())), map[netip.AddrPort]netip.AddrPort{at: at}
	if mayFreeze(diverted) {
		t.Error("it may freeze under a probe")
	}
	if must(isConnected("another", []netip.AddrPort{at})) {
		t.Error("any program's connection counts as a probe")
	}
	if must(0, probe.Close()); !mayFreeze(diverted) {
		t.Error("it may not freeze after the probe")
	}
}

func TestAProberThatCannotBeReadIsNotTakenForIdle(t *testing.T) {
	proc := t.TempDir()
	must(0, os.MkdirAll(proc+"/7/fd", 0o700))
	must(0, os.Mkdir(proc+"/8", 0o700)) // which has just ended
	must(0, os.WriteFile(proc+"/7/comm", []byte(prober+"\n"), 0o600))
	if holds, err := holdsOneOf(proc, prober, []string{socketLink(1)}); holds || err != nil {
		t.Errorf("with no descriptor: %v, %v", holds, err)
	}
	must(0, os.WriteFile(proc+"/7/fd/3", nil, 0o600)) // so that readlink fails, as under AppArmor
	if _, err := holdsOneOf(proc, prober, []string{socketLink(1)}); err == nil {
		t.Error("a descriptor that cannot be read is passed over")
	}
}
