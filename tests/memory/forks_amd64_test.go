package memory

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/version"
	"perch.example/perch/mover"
)

// newFamily starts testdata/family.c.
func newFamily(t *testing.T, args string) *rig {
	r := startRig(t, "family", strings.Fields(args)...)
	r.awaitName("ready", "loaded")
	return r
}

// footprint returns the bytes of anonymous memory that a copy takes, with each shared page counted once.
func (c *instance) footprint() (bytes int64) {
	for _, process := range c.processes() {
		var kilobytes int64
		_, rest, _ := strings.Cut(c.read(process, "smaps_rollup"), "Pss_Anon:")
		must(fmt.Sscan(rest, &kilobytes))
		bytes += kilobytes << 10
	}
	return bytes
}

// moveFamily fails unless the copies are equal, and the target's is at most 3% and a MiB larger. It returns the source's size.
func (r *rig) moveFamily(m *move) (size int64) {
	r.Helper()
	if err := r.try(m, func(source, target *instance) {
		size = source.footprint()
		if after := target.footprint(); after > size+size*3/100+mebibyte {
			r.Errorf("%d KiB have become %d KiB", size>>10, after>>10)
		}
		r.compare(source, target)
	}); err != nil {
		r.Fatal(err)
	}
	return size
}

func TestSharedPagesAreSentOnceAndStayShared(t *testing.T) {
	for _, args := range []string{"32 4", "32 4 huge", "32 4 same-bounds area-below", "32 4 parent-rewrites", "32 4 parent-frees", "32 1"} {
		t.Run(args, func(t *testing.T) {
			r := newFamily(t, args)
			for _, aborts := range []bool{true, false, false} {
				m := &move{aborts: aborts}
				if size := r.moveFamily(m); m.ahead > size+size/8 || m.frozen > size/8 {
					t.Errorf("for %d MiB, %d MiB were sent ahead, and %d MiB in the freeze", size/mebibyte, m.ahead/mebibyte, m.frozen/mebibyte)
				}
			}
		})
	}
}

func TestPagesThatAreNotCopiedAheadStayShared(t *testing.T) {
	for name, args := range map[string]string{
		"writes that cannot be tracked":       "32 4 own-memory",
		"processes too small to be tracked":   "1 40",
		"more processes than are tracked":     "3 140",
		"written pages of a file":             "32 4 same-bounds area-below file",
		"several generations":                 "64 4 same-bounds area-below generations",
		"a target that cannot bequeath pages": "32 4 same-bounds area-below watches-parent",
	} {
		t.Run(name, func(t *testing.T) {
			r := newFamily(t, args)
			r.moveFamily(new(move))
			r.moveFamily(new(move))
		})
	}
}

func TestAForkInMidMoveSharesWhatHasBeenSent(t *testing.T) {
	r := newFamily(t, "64 4 later")
	m := &move{ready: func() {
		r.signal(r.processes()[0], unix.SIGUSR1)
		r.awaitName("ready")
	}}
	if size := r.moveFamily(m); m.ahead+m.frozen > size+size/8 {
		t.Errorf("for %d MiB, %d MiB were sent", size/mebibyte, (m.ahead+m.frozen)/mebibyte)
	}
}

func TestWhatWouldSwellIsRefusedBeforeTheFreeze(t *testing.T) {
	for _, c := range []struct{ args, reason string }{
		{"64 4 moves-it", "different addresses"},
		{"64 4 watches-parent", "PR_SET_PDEATHSIG"},
	} {
		t.Run(c.args, func(t *testing.T) {
			r, asked := newFamily(t, c.args), task
			asked.Version = uint8(version.V7)
			report, err := mover.Check(t.Context(), r.Mover, asked)
			if err != nil || len(report.Obstacles) != 1 || !strings.Contains(report.Obstacles[0].Reason, c.reason) {
				t.Error("the check gave", report.Obstacles, err)
			}
			if err := r.PrepareCheckpoint(t.Context(), asked, io.Discard); err == nil || !strings.Contains(err.Error(), c.reason) {
				t.Error("the preparation gave", err)
			}
		})
	}
}

func TestACopyThatHasSwollenIsNotCommitted(t *testing.T) {
	r := newFamily(t, "64 4 moves-it later") // Its forks come after the checks.
	err := r.tryMove(&move{ready: func() {
		r.signal(r.processes()[0], unix.SIGUSR1)
		r.awaitName("ready")
	}})
	if err == nil || !strings.Contains(err.Error(), "the restored copy takes") {
		t.Error("the move gave", err)
	}
}
