package records

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"perch.example/perch/internal/base/packed"
)

func TestSaved(t *testing.T) {
	m := &Machine{t.TempDir()}
	open := func(host string) *Saved {
		s, err := m.OpenSaved(1, host)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		return s
	}
	s := open("host")
	if state, _, err := s.Load(); state != nil || err != nil {
		t.Fatalf("a new host has %q: %v", state, err)
	}
	if err := errors.Join(s.SaveFloor(7), s.SaveState([]byte("the oldest")), s.SaveState([]byte("old")), s.SaveState([]byte("new")), s.SaveFloor(9)); err != nil {
		t.Fatal(err)
	}
	if state, floor, err := open("host").Load(); string(state) != "new" || floor != 9 || err != nil {
		t.Errorf("loaded %q and %d: %v", state, floor, err)
	}
	if _, _, err := open("other").Load(); !errors.Is(err, ErrUnusable) {
		t.Errorf("another host's state gave %v", err)
	}
	if err := s.floor.Truncate(3); err != nil {
		t.Fatal(err)
	}
	if _, _, err := s.Load(); !errors.Is(err, ErrUnusable) {
		t.Errorf("state without its floor gave %v", err)
	}

	// Going back to an older build must not lose the tasks that a newer one saved.
	newer := []byte{paddedVersion + 1}
	if err := os.WriteFile(s.path("state"), packed.AppendChecksum(newer), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := s.Load(); err == nil || errors.Is(err, ErrUnusable) {
		t.Errorf("a newer format gave %v", err)
	}
	if err := s.Erase(); err != nil {
		t.Fatal(err)
	}
	if state, _, err := s.Load(); state != nil || err != nil {
		t.Errorf("after Erase there is %q: %v", state, err)
	}
}

func FuzzUnframe(f *testing.F) {
	f.Add(appendFramed(nil, []byte("body")))
	f.Add(append(appendPadded(nil, []byte("body")), "old"...))
	f.Fuzz(func(t *testing.T, data []byte) {
		if body, err := unframe(data); err == nil && !bytes.Equal(appendFramed(nil, body), data) && !bytes.HasPrefix(data, appendPadded(nil, body)) {
			t.Errorf("%x was read as %x", data, body)
		}
	})
}

func TestChangesCountOnlyWithTheirOwnState(t *testing.T) {
	m := &Machine{t.TempDir()}
	open := func() *Saved {
		s, err := m.OpenSaved(1, "host")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		return s
	}
	expect := func(want string, errs ...error) {
		t.Helper()
		if got, _, err := open().Load(); string(got) != want || errors.Join(append(errs, err)...) != nil {
			t.Fatalf("loaded %q, not %q: %v, %v", got, want, errs, err)
		}
	}
	s := open()
	expect("2 a", s.SaveFloor(1), s.SaveState([]byte("a")), s.SaveChanges([]byte("first ")), s.SaveChanges([]byte("2 ")))
	expect("3 a", os.RemoveAll(s.dir), s.SaveChanges([]byte("3 ")))
	left, err := os.ReadFile(s.path("changes"))
	expect("a", err, s.SaveState([]byte("a")))
	expect("b", s.SaveState([]byte("b")), os.WriteFile(s.path("changes"), left, 0o600))
}
