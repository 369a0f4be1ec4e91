package records

import (
	"errors"
	"os"
	"testing"

	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/testkit/fixture"
)

func TestMachineDirectoriesOfEveryReleaseOpen(t *testing.T) {
	want := netns.Attachment{ID: 42, Epoch: 2, Namespace: "/run/netns/a", Device: "perch0", Token: "t", Network: "n", Container: "c", Allocated: true}
	saved := func(t *testing.T, m *Machine) *Saved {
		// Not in the agent's own directory, whose name has a colon, which no file of a Go module may.
		s := &Saved{machine: m, dir: m.dir, owner: []byte("one boot")}
		if err := s.open(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		return s
	}
	fixture.Check(t, "machine", func(t *testing.T, dir string) {
		m := &Machine{dir}
		s := saved(t, m)
		if err := errors.Join(os.Mkdir(m.path("attached"), 0o700), m.record(want), s.SaveState([]byte("state")), s.SaveFloor(7)); err != nil {
			t.Fatal(err)
		}
	}, func(t *testing.T, dir string) {
		m := &Machine{dir}
		if got, err := m.Find(want.ID); err != nil || got != want {
			t.Errorf("the attachment is %+v, %v", got, err)
		}
		if state, floor, err := saved(t, m).Load(); err != nil || string(state) != "state" || floor != 7 {
			t.Errorf("the agent saved %q and floor %d, %v", state, floor, err)
		}
	})
}
