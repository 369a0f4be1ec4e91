package services

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/internal/runtime/pod"
)

func TestTheStandbyPassesSilentPodsProbesWhileNobodyElseDoes(t *testing.T) {
	cgroup := inOwnCgroup(t)
	if cgroup == "" {
		return
	}
	const frozen, awaited, thawed addr.ID = 1, 2, 3
	s := pod.Sandboxes(t.TempDir())
	must(0, errors.Join(exec.Command("ip", "link", "set", "lo", "up").Run(),
		s.NoteTask("frozen", frozen), s.CloseGate(t.Context(), "frozen"), s.Expect("twin", &pod.Arrival{Task: awaited}), s.NoteTask("thawed", thawed)))
	passes := func(task addr.ID) bool {
		c, err := net.Dial("tcp", netip.AddrPortFrom(task.Addr(), 80).String())
		return err == nil && c.Close() == nil
	}
	go func() { must(0, standBy(t.Context(), cgroup, filepath.Base(os.Args[0]), s)) }()
	eventually(t, "both pass", func() bool { return passes(frozen) && passes(awaited) })
	if passes(thawed) {
		t.Error("a running pod is excused")
	}
	services := must(openDuty(s))
	eventually(t, "it gives way", func() bool { return services.take() == nil && !passes(frozen) })
	must(0, services.Close())
	eventually(t, "it takes over", func() bool { return passes(frozen) })
}
