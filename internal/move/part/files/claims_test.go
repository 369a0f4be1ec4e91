package files

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover"
)

// another returns the same machine as another task sees it.
func (s site) another() *site {
	s.task.Ledger += "-other"
	return &s
}

// neighbour starts the recorder of another program on a machine, which uses nothing but its volumes.
func neighbour(t *testing.T, machine string, volumes ...string) *Recorder {
	r, err := Record(machine, "neighbour")
	must(t, err)
	for _, kind := range []uint{unix.FAN_MARK_MOUNT, unix.FAN_MARK_FILESYSTEM} {
		must(t, unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_FLUSH|kind, 0, atCwd, ""))
	}
	r.Declare(volumes)
	t.Cleanup(r.Close)
	return r
}

func TestAnArrivalClaimsItsPathBothWays(t *testing.T) {
	watchSyncs(t)
	for _, paths := range [][2]string{{"", ""}, {"", "/sub"}, {"/sub", ""}} {
		all := sites(t, t.TempDir(), Tree{Kind: Bind}, "a", "b", "c")
		at := func(s *site, path string) *site {
			trees, _ := s.task.Trees(NewMounts())
			trees[0].Path += path
			s.task.Trees = func(Mounts) ([]Tree, error) { return trees, nil }
			return s
		}
		fill(t, all[0].dir+paths[0])
		fill(t, all[1].dir+paths[1])
		from, to := at(all[1], paths[1]), at(all[2].another(), paths[1])
		first := begin(at(all[0], paths[0]), at(all[2], paths[0]))
		must(t, first.step(false))
		refused(t, carry(t, from, to), "another task is bringing")
		if paths[1] != "" {
			refused(t, to.task.Ledger.CheckUnclaimed(Volumes{to.dir}), "is moving to this machine")
		}
		first.abort(t)
		must(t, carry(t, from, to), first.to.task.Ledger.CheckUnclaimed(Volumes{to.dir}))
	}
}

func TestAProgramsVolumeIsItsOwnThoughEmpty(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	a.task.Machine = t.TempDir()
	b.task.Machine = a.task.Machine
	other := neighbour(t, a.task.Machine)
	for volume, want := range map[string]string{
		fill(t, a.dir): "task neighbour also uses", fill(t, a.dir+"/sub"): "task neighbour also uses", filepath.Dir(b.dir): "task neighbour uses",
	} {
		other.Declare(Volumes{volume})
		refused(t, carry(t, a, b), want)
		dry := NewReceiver(b.task)
		dry.mounts = readMounts
		refused(t, dry.foresee(volume+"/new", new(pass).outline(new(region), nil)), "task neighbour uses")
		if who, err := UsedByOthers(a.task.Machine, volume); who == "" {
			t.Errorf("nobody uses %s (%v)", volume, err)
		}
	}
	other.Close()
	must(t, carry(t, a, b))
}

// contained starts a process with a root of its own, in which one of the machine's directories is at its usual path.
func contained(t *testing.T, dir string) (stop func()) {
	top := t.TempDir()
	_, stop = linger(t, &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}, "mount -t tmpfs tmpfs "+top+"; cd "+top+
		"; for d in /usr /bin /lib /lib64 "+dir+"; do [ ! -d $d ] || { mkdir -p .$d; mount --bind $d .$d; }; done; exec chroot . sh -c 'echo; read x'")
	return stop
}

func TestAContainerWithTheSamePathIsSeenWheneverItStarts(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	for _, dir := range []string{fill(t, a.dir), filepath.Dir(b.dir)} {
		for _, frozen := range []bool{false, true} {
			m := begin(a, b)
			must(t, m.step(false))
			stop := contained(t, dir)
			refused(t, m.step(frozen), "the container of")
			m.abort(t)
			refused(t, carry(t, a, b), "the container of")
			stop()
		}
	}
	must(t, carry(t, a, b))
}

func TestWhichMountsReachAPath(t *testing.T) {
	for mount, want := range map[[2]string]bool{
		{"/var/lib/app", "/data"}: true, {"/var/lib/app/db/x", "/x"}: true, {"/var/lib", "/data"}: true,
		{"/var/lib", "/var/lib"}: false, {"/", "/host"}: false, {"/var/lib/app/db2", "/data"}: false, {"", "/tmp"}: false,
	} {
		if m := (Mount{mount[0], mount[1], true}); m.Reaches("/var/lib/app/db", false) != want || m.Reaches("/var/lib/app/db", true) != want {
			t.Errorf("%q was misjudged", mount)
		}
	}
	for mount, want := range map[[2]string][2]bool{
		{"/var/lib", "/host/var/lib"}: {false, false}, {"/var/lib", "/data"}: {true, false}, {"/var/lib/app", "/host/var/lib/app"}: {true, true},
	} {
		if m := (Mount{mount[0], mount[1], false}); want != [2]bool{m.Reaches("/var/lib/app/db", false), m.Reaches("/var/lib/app/db", true)} {
			t.Errorf("%q, read-only, was misjudged", mount)
		}
	}
}

func TestAReadOnlyViewOfACommonDirectoryOwnsNothingInIt(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	for _, c := range []struct {
		mode                              string
		common, prefixed, arrives, leaves bool
	}{
		{"ro", true, true, true, true}, {"ro", true, false, true, false}, {"rw", true, true, false, false}, {"ro", false, true, false, false},
	} {
		for end, moves := range []bool{c.leaves, c.arrives} {
			a, b := pair(t, Tree{Kind: Bind})
			dir, point := fill(t, filepath.Dir([]string{fill(t, a.dir, "db", "one"), b.dir}[end])), t.TempDir()
			if c.common {
				watchedPaths, commonDirs = append(watchedPaths, dir), append(commonDirs, dir)
			}
			if c.prefixed {
				point = fill(t, point+dir)
			}
			_, stop := linger(t, &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}, "mount --bind -o "+c.mode+" "+dir+" "+point)
			if err := carry(t, a, b); !moves {
				refused(t, err, "the container of")
			} else if err != nil {
				t.Errorf("%+v at end %d: %v", c, end, err)
			}
			stop()
		}
	}
}

func TestAChangeToWhatHasArrivedAbortsTheMove(t *testing.T) {
	watchSyncs(t)
	for script, stays := range map[string]string{
		"rm sub/db": "", "rm -r sub": "", "chmod 600 sub/db": "", "chmod 700 sub": "", "rmdir empty": "",
		"echo theirs >>sub/db": "sub/db", "echo theirs >new; mv new sub/db": "sub/db", "echo theirs >sub/new": "sub/new",
	} {
		for _, sentAgain := range []bool{false, true} {
			a, b := pair(t, Tree{Kind: Bind})
			fill(t, a.dir, "sub/db", "one", "empty/", "")
			m := begin(a, b)
			m.sender.users, m.receiver.users = new(users), func() (*users, error) { return new(users), nil } // which only take time
			must(t, m.step(false))
			if shell(t, b.dir, script); sentAgain {
				fill(t, a.dir, "sub/db", "two")
			}
			refused(t, m.step(true), "target")
			m.abort(t)
			if data, _ := os.ReadFile(b.dir + "/" + stays); stays != "" && !bytes.Contains(data, []byte("theirs")) {
				t.Errorf("after %q, the abort left %q", script, data)
			}
		}
	}
}

func TestAWriteToAHalfArrivedFileAbortsTheMove(t *testing.T) {
	watchSyncs(t)
	for name, reason := range map[string]string{"db": "the target has another", "$(ls -A)": "changed on the target"} {
		a, b := pair(t, Tree{Kind: Bind})
		fill(t, a.dir, "db", noise(0, 4*blockSize))
		m := begin(a, b)
		must(t, m.send(false))
		stream := &pausing{bytes.NewReader(m.stream), 2 * blockSize, func() { shell(t, b.dir, "echo theirs 1<>"+name) }}
		refused(t, m.receiver.Receive(t.Context(), stream, false), reason)
		m.abort(t)
		shell(t, b.dir, "grep -q theirs db")
	}
}

func TestAnEqualCopyGivesWayToTheTasksOwn(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", "one", "backed-up", "two", "sub/x", "three")
	shell(t, a.dir, "cp -a . "+b.dir+"; cp db "+b.dir+"/link; ln db link; touch -d 2020-01-01 db sub; cd "+b.dir+"; ln backed-up ../backup")
	before, m := contents(t, filepath.Dir(b.dir)), begin(a, b)
	must(t, m.step(false))
	m.abort(t)
	alike(t, before, contents(t, filepath.Dir(b.dir)))
	must(t, carry(t, a, b))
	alike(t, picture(t, a.dir), picture(t, b.dir))
	if s, err := lstat(b.dir + "/backed-up"); s.links != 1 {
		t.Errorf("the task's file has %d names (%v)", s.links, err)
	}
}

func TestAFileThatAnotherHoldsIsNotReplaced(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "lock", "")
	_, stop := linger(t, nil, "exec 3<"+fill(t, b.dir, "lock", "")+"/lock")
	refused(t, carry(t, a, b), "(sh) uses")
	stop()
	must(t, carry(t, a, b))
	linger(t, nil, "exec 3<"+a.dir+"/lock") // a mere reader does not keep what the task left
	_, stop = linger(t, nil, "exec 3<"+a.dir+"/lock; flock 3")
	refused(t, carry(t, b, a), "(sh) uses")
	stop()
	must(t, carry(t, b, a))
}

func TestOnlyAReadOnlyCopyThatAMoveMadeIsReplaced(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind, ReadOnly: true})
	fill(t, a.dir, "sub/settings", "first")
	must(t, carry(t, a, b), carry(t, b, a))
	fill(t, a.dir, "sub/settings", "second", "more", "")
	must(t, carry(t, a, b))
	alike(t, picture(t, a.dir), picture(t, b.dir))
	fill(t, b.dir, "sub/settings", "only b's")
	refused(t, carry(t, b, a), "differs")
}

func TestAPipeWithAnothersEndStays(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	for _, dir := range []string{a.dir, b.dir} {
		shell(t, fill(t, dir), "mkfifo feed")
		_, stop := linger(t, nil, "exec 3<>"+dir+"/feed")
		refused(t, carry(t, a, b), "(sh)")
		stop()
	}
	must(t, carry(t, a, b))
}

func TestASynchronousFileStays(t *testing.T) {
	watchSyncs(t)
	for _, args := range [][]string{{"+S", "/db"}, {"+D", ""}} {
		a, b := pair(t, Tree{Kind: Bind})
		if err := exec.Command("chattr", args[0], fill(t, a.dir, "db", "one")+args[1]).Run(); err != nil {
			t.Skip("this file system has no such flag:", err)
		}
		refused(t, carry(t, a, b), "synchronous")
	}
}

func TestOnlyANoticeOfOursLeavesALeftoverUnchanged(t *testing.T) {
	watchSyncs(t)
	for _, others := range [][2]string{{}, {"before", ""}, {"", "after"}} {
		a, b := pair(t, Tree{Kind: Bind})
		log, err := os.OpenFile(fill(t, a.dir, "log", "up")+"/log", os.O_WRONLY|os.O_APPEND, 0)
		must(t, err, carry(t, a, b))
		fmt.Fprint(log, others[0])
		must(t, a.task.Ledger.Append(int(log.Fd()), func() int {
			fmt.Fprint(log, "moved"+others[1])
			return len("moved")
		}), log.Close())
		if err := carry(t, b, a); (err == nil) != (others == [2]string{}) {
			t.Errorf("with %q, the move back gave %v", others, err)
		}
	}
}

func TestAMoveWithinAMachineKeepsTheTasksRecord(t *testing.T) {
	watchSyncs(t)
	for _, readOnly := range []bool{false, true} {
		a, b := pair(t, Tree{Kind: Bind, ReadOnly: readOnly})
		fill(t, a.dir, "db", "one")
		if must(t, carry(t, a, b), carry(t, b, b)); readOnly {
			must(t, carry(t, b, a))
			a, b = b, a
		}
		fill(t, b.dir, "db", "second")
		must(t, carry(t, b, a))
	}
}

func TestAnArrivalWaitsForAnotherThatBringsWhatBothRead(t *testing.T) {
	watchSyncs(t)
	for _, end := range []func(*move, fataler){(*move).commit, (*move).abort} {
		a, b := pair(t, Tree{Kind: Bind, ReadOnly: true})
		fill(t, a.dir, "settings", "one")
		first, second := begin(a, b), begin(a.another(), b.another())
		must(t, first.step(false), first.step(true), second.send(false))
		waiting := mover.WithProgress(t.Context(), sync.OnceFunc(func() { end(first, t) }))
		must(t, second.receiver.Receive(waiting, bytes.NewReader(second.stream), false), second.step(true))
		second.commit(t)
		alike(t, contents(t, a.dir), contents(t, b.dir))
	}
}

func TestAContainerThatWasHalfMadeAtTheFirstLookIsSeen(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir)
	began := time.Now()
	pid, _ := linger(t, nil, ":")
	m := begin(a, b)
	must(t, m.step(false))
	if m.sender.users.mature[fmt.Sprint(pid)].IsZero() && time.Since(began) < youth/2 {
		t.Error("a process that had just started will not be looked at again")
	}
	m.abort(t)
}

func TestAProgramThatStartsJustBeforeTheFreezeIsSeen(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	a.task.Machine = t.TempDir()
	fill(t, a.dir)
	m := begin(a, b)
	must(t, m.step(false))
	neighbour(t, a.task.Machine, a.dir)
	refused(t, m.step(true), "task neighbour also uses")
	m.abort(t)
}

func TestNoContainerJoinsAVolumeThatIsArriving(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Volume})
	fill(t, a.dir, "state", "one")
	m, machine, mounts := begin(a, b), t.TempDir(), []Mount{{fill(t, b.dir), "/data", true}}
	must(t, os.Symlink(b.task.Ledger.dir(), LedgersLink(machine)), CheckMountsUnclaimed(machine, mounts), m.step(false))
	must(t, CheckMountsUnclaimed(machine, []Mount{{"/", "/host", true}, {b.dir + "2", "/data", true}}))
	refused(t, CheckMountsUnclaimed(machine, mounts), "is moving to this machine")
	contained(t, b.dir)
	refused(t, m.step(true), "the container of")
	m.abort(t)
	must(t, CheckMountsUnclaimed(machine, mounts))
}

func TestAMountOfTheRuntimesStorageOwnsNoVolumeThatIsArriving(t *testing.T) {
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Volume})
	fill(t, a.dir, "state", "one")
	m, machine, storage := begin(a, b), t.TempDir(), filepath.Dir(fill(t, b.dir))
	linger(t, &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}, "mount --bind -o ro "+storage+" "+t.TempDir())
	must(t, os.Symlink(b.task.Ledger.dir(), LedgersLink(machine)), m.step(false))
	must(t, CheckMountsUnclaimed(machine, []Mount{{storage, storage, false}, {storage, "/logs", false}}), m.step(true))
	m.commit(t)
}

func TestAnAbortLeavesInAVolumeOnlyWhatAnotherWrote(t *testing.T) {
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Volume})
	shell(t, fill(t, a.dir, "dir/whole", "one", "edited", "two", "unfinished", "marker"), "ln dir/whole link; ln -s link soft")
	fill(t, b.dir)
	m := begin(a, b)
	must(t, m.send(false))
	refused(t, m.receiver.Receive(t.Context(), bytes.NewReader(m.stream[:bytes.Index(m.stream, []byte("marker"))]), false), "cut short")
	shell(t, b.dir, "test -e .perch-move-new-*; echo >>edited; echo >new")
	m.abort(t)
	if got := sortedKeys(picture(t, b.dir)); !slices.Equal(got, []string{"", "/edited", "/new"}) {
		t.Error("the volume has", got)
	}
}
