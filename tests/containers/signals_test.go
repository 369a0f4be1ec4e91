package containers

import (
	"bytes"
	"os"
	"testing"

	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
)

func TestASignalAfterTheLastRoundKeepsTheTaskWhereItIs(t *testing.T) {
	for _, engine := range []client.Engine{client.Standby, client.CRIU} {
		t.Run(string(engine), func(t *testing.T) {
			s, id := runtimes["containerd"](t, withKillableMovers, func(m *machine) {
				m.agent, m.oneProcess = append([]string{"env", criu.EngineVariable + "=" + string(engine)}, m.agent...), true
			})
			sh := s.dial(id, 7)
			sh.do("trap 'got=yes' USR1", "")
			restored, release := s.b.holdAt("target: restored")
			result := s.beginMove(id, s.b)
			restored()
			s.a.run("sh", "-ec", `kill -USR1 "$(runc --root /run/containerd/runc/default ps --format json web | tr -d '[]')"`)
			s.eventually("the source has resumed", func() bool {
				return bytes.Contains(must(os.ReadFile(s.a.path("stamps"))), []byte("resume: continued"))
			})
			release()
			s.refused(result(), "signalled")
			sh.do(":", "") // The shell runs a trap between two commands.
			s.equal("whether it has got the signal", sh.ask("$got"), "yes")
			s.b.awaitEmpty()
			s.moveBy(engine, id, s.b)
		})
	}
}
