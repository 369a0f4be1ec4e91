package netns

import (
	"errors"
	"os"
	"testing"

	"perch.example/perch/internal/fixture"
)

func TestMachineDirectoriesOfEveryReleaseOpen(t *testing.T) {
	want := Attachment{ID: 42, Epoch: 2, Namespace: "/run/netns/a", Device: "perch0", Token: "t", Network: "n", Container: "c", Allocated: true}
	saved := func(t *testing.T, m *Machine) *Saved {
		// Not in the agent's own directory, whose name has a colon, which no file of a Go module may.
		floor, err := os.OpenFile(m.path("floor"), os.O_RDWR|os.O_CREATE, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = floor.Close() })
		return &Saved{dir: m.dir, owner: []byte("one boot"), floor: floor}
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
