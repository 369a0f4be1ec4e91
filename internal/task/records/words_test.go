package records

import (
	"os"
	"slices"
	"testing"
)

func TestMarksOutliveTheirProcessAndTheirDirectory(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root, who must own the directory")
	}
	m := &Machine{t.TempDir()}
	open := func() (*Saved, []uint64) {
		s, err := m.OpenSaved(1, "host")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = s.Close() })
		marks, err := s.Marks(3)
		if err != nil {
			t.Fatal(err)
		}
		return s, marks
	}
	s, marks := open()
	marks[0] = 7
	if err := os.RemoveAll(s.dir); err != nil {
		t.Fatal(err)
	}
	if err := s.Resave(); err != nil {
		t.Fatal(err)
	}
	marks[2] = 9
	if _, next := open(); !slices.Equal(next, []uint64{7, 0, 9}) {
		t.Errorf("the next process has %v", next)
	}
}
