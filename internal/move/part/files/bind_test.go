package files

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWhatTheTargetHasAtABind(t *testing.T) {
	own := []string{"db", "one", "sub/log", "two"}
	for name, c := range map[string]struct {
		has      []string
		readOnly bool
		refusal  string
	}{
		"nothing":                {},
		"an empty directory":     {has: []string{}},
		"the same":               {has: own},
		"a part":                 {has: own[:2]},
		"an empty log":           {has: []string{"sub/log", ""}},
		"a shorter file":         {has: []string{"sub/log", "tw"}, refusal: "another"},
		"one of the same size":   {has: []string{"sub/log", "TWO"}, refusal: "another"},
		"one more":               {has: []string{"db", "one", "db-journal", "stale"}, refusal: "db-journal"},
		"a directory for a file": {has: []string{"db/", ""}, refusal: "another"},
		"a file for a directory": {has: []string{"sub", "x"}, refusal: "another"},
		"read-only, and nothing": {readOnly: true},
		"read-only, the same":    {readOnly: true, has: own},
		"read-only, a part":      {readOnly: true, has: own[:2], refusal: "lacks"},
		"read-only, another":     {readOnly: true, has: []string{"db", "ONE", "sub/log", "two"}, refusal: "differs"},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := pair(t, Tree{Kind: Bind, ReadOnly: c.readOnly})
			source := picture(t, fill(t, a.dir, own...))
			if c.has != nil {
				fill(t, b.dir, c.has...)
			}
			want := contents(t, filepath.Dir(b.dir))
			if err := carry(t, a, b); c.refusal != "" {
				refused(t, err, c.refusal)
			} else {
				must(t, err)
				want = contents(t, filepath.Dir(a.dir))
			}
			alike(t, want, contents(t, filepath.Dir(b.dir)))
			alike(t, source, picture(t, a.dir))
		})
	}
}

func TestAFileThatTheTargetHadIsNeverWritten(t *testing.T) {
	for _, changer := range []int{0, 1} {
		a, b := pair(t, Tree{Kind: Bind})
		dirs := []string{fill(t, a.dir, "db", "one"), b.dir}
		shell(t, a.dir, "cp -a . "+b.dir)
		m := begin(a, b)
		must(t, m.step(false))
		fill(t, dirs[changer], "db", "changed")
		want := contents(t, b.dir)
		refused(t, m.step(true), "/db")
		m.abort(t)
		alike(t, want, contents(t, b.dir))
	}
}

func TestAPlainCopyThatTheTargetHadIsNeverWritten(t *testing.T) {
	for changer, want := range []string{"one", "changed"} {
		a, b := pair(t, Tree{Kind: Bind})
		dirs := []string{fill(t, a.dir, "db", "one"), fill(t, b.dir, "db", "one")}
		shell(t, b.dir, "touch -d 2020-01-01 db")
		m := begin(a, b)
		must(t, m.step(false))
		if fill(t, dirs[changer], "db", "changed"); changer == 0 {
			must(t, m.step(true)) // since the task's own has taken its place
			alike(t, contents(t, a.dir), contents(t, b.dir))
		} else {
			refused(t, m.step(true), "/db")
		}
		m.abort(t)
		if got, err := os.ReadFile(b.dir + "/db"); string(got) != want {
			t.Errorf("the abort left %q (%v), want %q", got, err, want)
		}
	}
}

func TestSharedFilesAreLeftAlone(t *testing.T) {
	a, b := pair(t, Tree{Kind: Bind})
	b.enter = a.enter
	fill(t, a.dir, "db", "one")
	linger(t, nil, "exec 3>>"+a.dir+"/db") // which would keep a copy from being made
	m := begin(a, b)
	must(t, m.step(false))
	want := picture(t, fill(t, a.dir, "db", noise(0, 1<<20)))
	must(t, m.step(true))
	m.abort(t)
	alike(t, want, picture(t, a.dir))
}

func TestASourceHearsThatFilesAreShared(t *testing.T) {
	a, b := pair(t, Tree{Kind: Bind})
	b.enter = a.enter
	fill(t, a.dir, "db", "one")
	m := begin(a, b)
	must(t, m.step(false))
	fill(t, a.dir, "db", noise(0, 1<<20))
	must(t, m.step(true))
	if m.commit(t); len(m.stream) > 1000 {
		t.Errorf("the freeze carried %d bytes", len(m.stream))
	}
}

func TestAMoveBackReplacesOnlyWhatTheTaskLeft(t *testing.T) {
	all := sites(t, t.TempDir(), Tree{Kind: Bind}, "a", "b", "c")
	a, b, c := all[0], all[1], all[2]
	fill(t, a.dir, "db", "one")
	must(t, carry(t, a, b))
	fill(t, b.dir, "db", "two")
	must(t, carry(t, b, c))
	refused(t, carry(t, a, b), "another") // it was started afresh from a's files, which are older than b's
	fill(t, a.dir, "db", "somebody's")
	refused(t, carry(t, c, a), "another")
	fill(t, c.dir, "db", "three")
	_, stop := linger(t, nil, "exec 3>>"+b.dir+"/db")
	refused(t, carry(t, c, b), "(sh) uses")
	stop()
	must(t, carry(t, c, b))
	alike(t, picture(t, c.dir), picture(t, b.dir))

	must(t, Forget(c.task.Ledger.dir()))
	_, err := lstat(string(c.task.Ledger) + recordSuffix)
	must(t, err, os.RemoveAll(c.dir), Forget(c.task.Ledger.dir()), os.Remove(c.task.Ledger.dir()))
}

// crash ends a receiver as a kill would.
func (m *move) crash(t *testing.T) {
	must(t, m.receiver.close())
	if f := m.receiver.journal.file; f != nil {
		must(t, f.Close())
	}
}

func TestACrashAtAnyPointIsUndone(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, b.dir, "db", "old", "sub/gone", "old")
	must(t, carry(t, b, a))
	shell(t, a.dir, "echo new >db; rm -r sub; mkdir d; echo new >d/x; ln d/x y; ln -s x z; chmod 700 .")
	want := contents(t, filepath.Dir(b.dir))
	m := begin(a, b)
	must(t, m.send(true), m.sender.Stayed())
	for end := len(m.stream); end > 0; end -= 7 {
		m.receiver = NewReceiver(b.task)
		m.receiver.users = func() (*users, error) { return new(users), nil }
		if err := m.receiver.Receive(t.Context(), bytes.NewReader(m.stream[:end]), true); end < len(m.stream) {
			refused(t, err, "cut short")
		} else {
			must(t, err, Sweep(b.task.Ledger.dir())) // which spares one that lives
			alike(t, picture(t, a.dir), picture(t, b.dir))
		}
		m.crash(t)
		must(t, b.task.Ledger.Recover(end == len(m.stream)))
		alike(t, want, contents(t, filepath.Dir(b.dir)))
	}
}

func TestACrashSparesFilesThatTheTaskHasGoneOnWith(t *testing.T) {
	for _, script := range []string{":", "echo more >>db", "echo >new", "rm db"} {
		a, b := pair(t, Tree{Kind: Bind})
		fill(t, a.dir, "db", "one", "idle", "two")
		m := begin(a, b)
		must(t, m.step(true), m.sender.Left(true))
		shell(t, b.dir, script)
		want := picture(t, b.dir)
		m.crash(t)
		must(t, b.task.Ledger.Recover(false))
		alike(t, want, picture(t, b.dir))
	}
}

func TestFilesThatACrashedTargetKeptDoNotBlockTheNextTry(t *testing.T) {
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "one", "sub/gone", "two")
	shell(t, a.dir, "ln -s db link; ln db twin")
	m := begin(a, b)
	must(t, m.step(false), m.step(true), m.sender.Stayed())
	m.crash(t)
	must(t, Sweep(b.task.Ledger.dir()))
	alike(t, picture(t, a.dir), picture(t, b.dir))
	shell(t, a.dir, "echo more >>db; rm -r sub link")
	must(t, carry(t, a, b))
	alike(t, contents(t, a.dir), contents(t, b.dir))
}

func TestTwoArrivalsDoNotJoin(t *testing.T) {
	for _, data := range []string{"", "equal"} {
		all := sites(t, t.TempDir(), Tree{Kind: Bind}, "a", "b", "c")
		fill(t, all[0].dir, "db", data)
		fill(t, all[1].dir, "db", data)
		other := *all[2]
		other.task.Ledger += "-other"
		first := begin(all[0], all[2])
		must(t, first.step(false))
		refused(t, carry(t, all[1], &other), "another")
		must(t, first.step(true))
		first.commit(t)
		alike(t, contents(t, all[0].dir), contents(t, all[2].dir))
	}
}

func TestFilesThatAnotherWritesStay(t *testing.T) {
	for _, kind := range []Kind{Volume, Bind} {
		a, b := pair(t, Tree{Kind: kind})
		fill(t, a.dir, "db", "one")
		fill(t, b.dir)
		_, stop := linger(t, nil, "exec 3>>"+a.dir+"/db")
		refused(t, carry(t, a, b), "(sh) also uses")
		stop()
		must(t, carry(t, a, b))
	}
}

func TestAnotherContainersMountIsSeen(t *testing.T) {
	if !isolated(t) {
		return
	}
	contain := func(path string) func() {
		_, stop := linger(t, &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}, "mount --bind "+path+" "+t.TempDir())
		return stop
	}
	for _, part := range []string{"", "/sub", "/.."} {
		a, b := pair(t, Tree{Kind: Volume})
		fill(t, a.dir, "sub/db", "one")
		stop := contain(a.dir + part)
		refused(t, carry(t, a, b), "the container of")
		during, err := UsedByOthers("", a.dir)
		stop()
		if after, afterErr := UsedByOthers("", a.dir); during == "" || after != "" || err != nil || afterErr != nil {
			t.Errorf("%q: it was used by %q (%v), and then by %q (%v)", part, during, err, after, afterErr)
		}
	}
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "one")
	contain(fill(t, b.dir))
	refused(t, carry(t, a, b), "on the target")
}

// runc binds each volume of a container that it starts or restores for writing, while it still has the machine's root.
func TestWhatRuncMountsOnItsWayIsNobodys(t *testing.T) {
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "one")
	linger(t, &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}, "printf runc >/proc/$$/comm; mount --bind "+a.dir+" "+t.TempDir())
	if err := carry(t, a, b); err != nil {
		t.Error(err)
	}
}

// A stand-in can enter its container between the reads of its namespace and of its mounts.
func TestAProcessThatJoinsTheTaskAsItIsLookedAtIsNoRival(t *testing.T) {
	if !isolated(t) {
		return
	}
	volume, u := t.TempDir(), new(users)
	must(t, u.lookFromOutside())
	pid, _ := linger(t, &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}, "mount --bind "+volume+" "+t.TempDir())
	dir := fmt.Sprint("/proc/", pid)
	joined, err := os.Readlink(dir + "/ns/mnt")
	must(t, err)
	u.later = false // or the machine's root would excuse it
	for _, isTasks := range []bool{true, false} {
		u.addMounts(process{dir: dir, mounts: "its former", tasks: map[string]bool{joined: isTasks}}, false)
		if who := u.mounter(volume, 0); (who == "") != isTasks {
			t.Errorf("the namespace is the task's: %t, and the volume is used by %q", isTasks, who)
		}
	}
}

func TestAMountBelowASharedOneIsJudgedByItself(t *testing.T) {
	if !isolated(t) {
		return
	}
	a, b := pair(t, Tree{Kind: Bind})
	point, shared := fill(t, a.dir+"/local"), a.enter
	disks := map[*site]string{a: fill(t, t.TempDir(), "db", "mine"), b: fill(t, t.TempDir(), "db", "THEIRS")}
	for s := range disks {
		s.enter = func() {
			shared()
			if _ = unix.Unmount(point, unix.MNT_DETACH); disks[s] != "" {
				mount(t, disks[s], point, "", unix.MS_BIND, "")
			}
		}
	}
	refused(t, carry(t, a, b), "local/db")
	must(t, os.Remove(disks[b]+"/db"), carry(t, a, b))
	alike(t, picture(t, disks[a]), picture(t, disks[b]))
	disks[a] = ""
	refused(t, carry(t, a, b), "only the target has")
}

func TestAMoveBackSparesAnEditThatKeptItsTime(t *testing.T) {
	for name, offset := range map[string]int{"in data": 1, "in a hole": 2 * blockSize, "at the end": 4*blockSize - 1} {
		for fate, script := range map[string]string{"kept": ":", "changed": "echo more >>db", "removed": "rm db"} {
			t.Run(name+" of a file that the task has "+fate, func(t *testing.T) {
				a, b := pair(t, Tree{Kind: Bind})
				must(t, os.Truncate(fill(t, a.dir, "db", "one")+"/db", 4*blockSize), carry(t, a, b))
				shell(t, b.dir, script)
				shell(t, a.dir, fmt.Sprintf("touch -r db ../time; printf ! | dd of=db bs=1 seek=%d conv=notrunc; touch -r ../time db", offset))
				want := contents(t, a.dir)
				refused(t, carry(t, b, a), "/db")
				alike(t, want, contents(t, a.dir))
			})
		}
	}
}

func TestLeftoversAreKnownByTheirLastContents(t *testing.T) {
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", noise(0, 3*blockSize+1), "shrunk", noise(1, 2*blockSize))
	shell(t, a.dir, "ln db link; echo x >sparse; truncate -s 100000 sparse; echo x >>sparse")
	there := begin(a, b)
	must(t, there.step(false))
	shell(t, a.dir, "echo new 1<>db; truncate -s 10 shrunk; truncate -s 300000 sparse")
	must(t, there.step(true))
	there.commit(t)

	// Neither filling holes, nor setting files aside and putting them back, is an edit.
	shell(t, a.dir, "cp -p sparse ../copy; dd if=../copy of=sparse conv=notrunc; touch -r ../copy sparse")
	fill(t, b.dir, "db", "later", "shrunk", "later", "sparse", "later")
	back := begin(b, a)
	must(t, back.step(false))
	back.abort(t)
	must(t, carry(t, b, a))
	alike(t, picture(t, b.dir), picture(t, a.dir))
}
