package containers

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
)

// newHolder starts testdata/holder.c with some kinds of state. Its /shared is one directory on both machines.
func newHolder(t *testing.T, engine client.Engine, kinds []string, flags ...string) *traveller {
	s := newContainerdSite(t, withKillableMovers, func(m *machine) {
		m.agent = append([]string{"env", criu.EngineVariable + "=" + string(engine)}, m.agent...)
	})
	shared := filepath.Join(s.dir, "shared")
	s.check(os.Mkdir(shared, 0o755))
	if out, err := exec.Command("gcc", "-O1", "-static", "-pthread", "-o", shared+"/holder", "testdata/holder.c").CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	id := s.a.attach()
	s.a.ctrRun("web", append([]string{"/shared/holder"}, kinds...), append(flags, "--mount", "type=bind,options=rbind,dst=/shared,src="+shared)...)
	v := &traveller{site: s, id: id, at: s.a, sh: s.dial(id, 7)}
	v.expectKept("at its start")
	return v
}

// expectKept asks a holder, once the other machine's copy has ended.
func (v *traveller) expectKept(when string) {
	v.Helper()
	other := v.other(v.at)
	v.eventually("the other copy has ended", func() bool { return !other.runs("/shared/holder") && !other.runs(moverWords) })
	v.equal("its state "+when, v.sh.ask(""), "kept")
}

func (v *traveller) moveHolder(engine client.Engine) {
	v.Helper()
	v.moveBy(engine, v.id, v.other(v.at))
	v.at = v.other(v.at)
	v.expectKept("after a move")
}

func TestEachEngineCarriesWhatOrdinaryProgramsHave(t *testing.T) {
	t.Parallel()
	for _, engine := range []client.Engine{client.Standby, client.CRIU} {
		t.Run(string(engine), func(t *testing.T) {
			v := newHolder(t, engine, []string{"robust_mutex"})
			v.b.killAt("mover: restored") // So the finished copy is killed.
			v.aborted(v.moveFirmly(v.id, v.b))
			v.expectKept("after an aborted move")
			v.moveHolder(engine)
			_, _ = v.a.try("ip", "netns", "delete", "web")
			v.a.awaitEmpty()
			v.moveHolder(engine)
		})
	}
}
