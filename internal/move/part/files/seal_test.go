package files

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// cutPower runs a script on a target that has all of the file 1, part of 2, and none of 3. It returns the directory after
// a power cut and the recovery. With again, 2 is a file of an earlier round, which has a second name.
func cutPower(t *testing.T, kind Kind, again bool, script string) string {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: kind})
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
	if fill(t, a.dir, "0", "of an earlier round"); again {
		shell(t, a.dir, "echo >2; ln 2 twin")
	}
	m := begin(a, b)
	must(t, m.step(false))
	shell(t, fill(t, a.dir, "1", "whole", "1-dir/empty", "", "2", "marker", "3", "unsent"), "ln -s 1 1-link; mkfifo 1-pipe")
	must(t, m.send(false), m.sender.Stayed())
	refused(t, m.receiver.Receive(t.Context(), bytes.NewReader(m.stream[:bytes.Index(m.stream, []byte("marker"))]), false), "cut short")
	shell(t, b.dir, "umask 77; "+script)
	m.crash(t)
	must(t, os.WriteFile(string(b.task.Ledger)+journalSuffix, durable, 0o600))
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

func TestARecoveryDeletesOnlyWhatTheArrivalMade(t *testing.T) {
	for script, spared := range map[string]string{
		"echo saved >3": "/3", "cp -a 1 3": "/3", "echo saved >new; mv new 2": "/2", "echo saved >>1; chmod 600 1": "/1", "echo saved >>0": "/0",
		"touch 3": "/3", "mkdir 3": "/3", "echo saved >>2": "/2", "echo saved >>twin": "/twin",
	} {
		for _, dir := range []string{cutPower(t, Bind, false, script), cutPower(t, Bind, true, script), cutPower(t, Volume, true, script)} {
			if got := strings.Join(sortedKeys(picture(t, dir)), ""); got != spared {
				t.Errorf("after %q the target has %q", script, got)
			}
			if !strings.HasPrefix(script, "cp") {
				checkUnsealed(t, dir+spared)
			}
		}
	}
}

func TestARecoveryEmptiesAVolume(t *testing.T) {
	watchSyncs(t)
	for _, whole := range []bool{false, true} {
		a, b := pair(t, Tree{Kind: Volume})
		fill(t, a.dir, "dir/table", "rows")
		want := contents(t, fill(t, b.dir))
		m := begin(a, b)
		if must(t, m.step(whole), m.sender.Stayed()); whole { // so the move may have committed
			want = contents(t, a.dir)
		}
		m.crash(t)
		must(t, b.task.Ledger.Recover(false))
		alike(t, want, contents(t, b.dir))
	}
}

func TestAFileThatAnotherHasOpenedIsNotWrittenAgain(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "log", "one")
	m := begin(a, b)
	must(t, m.step(false))
	linger(t, nil, "exec 3>>"+b.dir+"/log")
	fill(t, a.dir, "log", "two")
	refused(t, m.step(true), "(sh) uses")
	m.abort(t)
}

func TestASealLeavesRoomForAllAttributes(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "dir/file", "one")
	for _, rel := range []string{"/dir", "/dir/file"} {
		for i := 0; i < 200 && unix.Setxattr(a.dir+rel, fmt.Sprint("user.", i), make([]byte, 32), 0) == nil; {
			i++
		}
	}
	m := begin(a, b)
	must(t, m.step(false))
	fill(t, a.dir, "dir/file", "two")
	must(t, m.step(true))
	m.commit(t)
	for _, rel := range []string{"/dir", "/dir/file"} {
		want, _ := unix.Listxattr(a.dir+rel, nil)
		if got, _ := unix.Listxattr(b.dir+rel, nil); got != want {
			t.Errorf("the names of the attributes of %s take %d bytes, want %d", rel, got, want)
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
