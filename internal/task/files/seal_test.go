package files

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// cutPower runs a script on a target that has all of the file 1, part of 2, and none of 3. It returns the directory after
// a power cut and the recovery. planned is false for a source of 0.5.
func cutPower(t *testing.T, planned bool, script string) string {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	if s, _ := lstat(fill(t, b.dir)); inMemory(b.dir) || s.born.Sec == 0 || os.Geteuid() != 0 {
		t.Skip("this needs root, and a temporary directory on a disk that dates its files")
	}
	var durable []byte
	syncFile = func(f *os.File, _ bool) (err error) {
		if strings.HasSuffix(f.Name(), journalSuffix) {
			durable, err = os.ReadFile(f.Name())
		}
		return err
	}
	fill(t, a.dir, "0", "of an earlier round")
	m := begin(a, b)
	must(t, m.step(false))
	fill(t, a.dir, "1", "whole", "2", "marker", "3", "unsent")
	must(t, m.send(false), m.sender.Stayed())
	refused(t, m.receiver.Receive(t.Context(), bytes.NewReader(m.stream[:bytes.Index(m.stream, []byte("marker"))]), false), "cut short")
	shell(t, b.dir, "umask 77; "+script)
	m.crash(t)
	steps, err := readAll(bytes.NewReader(durable))
	var kept bytes.Buffer
	out := newEncoder(&kept)
	for _, step := range steps {
		if planned || step.op != opPlanned {
			out.put(step)
		}
	}
	must(t, err, out.flush(), os.WriteFile(string(b.task.Ledger)+journalSuffix, kept.Bytes(), 0o600))
	real := thisBoot
	defer func() { thisBoot = real }()
	thisBoot = func() string { return "the next" }
	must(t, b.task.Ledger.Recover(false))
	return b.dir
}

func checkUnsealed(t *testing.T, path string) {
	t.Helper()
	if _, err := unix.Getxattr(path, sealName, nil); err == nil {
		t.Error(path, "is still sealed")
	}
}

func TestARecoveryDeletesOnlyContentsThatTheArrivalWrote(t *testing.T) {
	for _, planned := range []bool{true, false} {
		for script, spared := range map[string]string{
			"echo saved >3": "/3", "cp -a 1 3": "/3", "echo saved >new; mv new 2": "/2", "echo saved >>1; chmod 600 1": "/1", "echo saved >>0": "/0",
		} {
			dir := cutPower(t, planned, script)
			if got := strings.Join(sortedKeys(picture(t, dir)), ""); got != spared {
				t.Errorf("after %q the target has %q", script, got)
			}
			if !strings.HasPrefix(script, "cp") {
				checkUnsealed(t, dir+spared)
			}
		}
	}
}

func TestAMoveLeavesNoSeal(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "idle", "one", "written", "two", "old", "three")
	m := begin(a, b)
	must(t, m.step(false))
	shell(t, a.dir, "echo >>written; ln written link; mv old renamed; echo >>renamed; echo >new")
	must(t, m.step(true))
	m.commit(t)
	for rel := range picture(t, b.dir) {
		checkUnsealed(t, b.dir+rel)
	}
}
