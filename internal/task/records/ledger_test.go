package records

import (
	"errors"
	"os"
	"testing"
)

func TestLedgerOutlivesItsProcessAndItsDirectory(t *testing.T) {
	m := &Machine{t.TempDir()}
	open := func() (*Saved, *Ledger) {
		s, err := m.OpenSaved(1, "host")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { s.Close() })
		l, err := s.Ledger()
		if err != nil {
			t.Fatal(err)
		}
		return s, l
	}
	nextHas := func(when, want string, err error) {
		t.Helper()
		if _, l := open(); err != nil || string(l.Records(7))+string(l.Records(8)) != want {
			t.Errorf("%s, the next process has %q and %q: %v", when, l.Records(7), l.Records(8), err)
		}
	}
	s, l := open()
	nextHas("after appends", "abc", errors.Join(l.Append(7, []byte("a")), l.Append(8, []byte("c")), l.Append(7, []byte("b"))))
	l.Drop(8)
	nextHas("after a drop", "ab", nil)
	if os.Geteuid() == 0 { // a directory that is made again must be root's
		nextHas("after the directory was cleared", "ab", errors.Join(os.RemoveAll(m.dir), s.Resave()))
	}
	nextHas("after an erasure", "", s.Erase())
}
