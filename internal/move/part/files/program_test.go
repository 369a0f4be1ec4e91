package files

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A traveller is a program among machines that each have their own directory at one common path. The test's children are
// its processes, and the test itself is everybody else.
type traveller struct {
	t      *testing.T
	common string
	shown  string // the machine whose directory is there
	at     *site
}

// travel starts one on the machine a, with some files and perhaps a volume.
func travel(t *testing.T, volume string, has ...string) *traveller {
	watchSyncs(t)
	p := &traveller{t: t, common: mount(t, "tmpfs", t.TempDir(), "tmpfs", 0, "") + "/common", shown: "a"}
	for _, machine := range []string{"a", "b", "c"} {
		must(t, unix.Chmod(fill(t, p.dir(machine)), 0o1777))
	}
	fill(t, p.common, has...)
	if p.at = p.site("a"); volume != "" {
		p.at.task.Recorder.Declare(Volumes{filepath.Join(p.common, volume)})
	}
	return p
}

// dir returns where a machine's directory is for now.
func (p *traveller) dir(machine string) string {
	if machine == p.shown {
		return p.common
	}
	return p.common + "-" + machine
}

func (p *traveller) site(machine string) *site {
	own := fill(p.t, p.common+"-of-"+machine)
	r, err := Record(own, "task")
	must(p.t, err)
	p.t.Cleanup(r.Close)
	return &site{task: Task{Ledger: Ledger(own + "/ledgers/task"), Recorder: r, Processes: func() ([]int, error) { return nil, nil }}, enter: func() {
		if machine != p.shown {
			must(p.t, os.Rename(p.common, p.common+"-"+p.shown), os.Rename(p.dir(machine), p.common))
			p.shown = machine
		}
		bootID = func() (string, error) { return machine, nil } // or it would be one directory that is being replaced
	}}
}

func (p *traveller) run(script string) {
	p.t.Helper()
	p.at.enter()
	shell(p.t, p.common, script)
}

func (p *traveller) move(machine string) error {
	p.t.Helper()
	to := p.site(machine)
	err := carry(p.t, p.at, to)
	if err == nil {
		p.at = to
	}
	return err
}

// expect takes pairs of a path and its contents, which are empty if it must not exist.
func (p *traveller) expect(machine string, pairs ...string) {
	p.t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		if data, err := os.ReadFile(filepath.Join(p.dir(machine), pairs[0])); string(data) != pairs[1] || pairs[1] == "" && !absent(err) {
			p.t.Errorf("%s has %q in %s (%v), want %q", machine, data, pairs[0], err, pairs[1])
		}
	}
}

func TestAMoveTakesNoFileOfTheMachinesForTheProgramsOwn(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "", "settings", "common")
	fill(t, p.dir("b"), "settings", "common", "helper", "equal")
	p.run("umask 22; cat settings; printf equal >helper; printf own | tee scratch export edited; rm export")
	fill(t, p.common, "export", "a job's", "new", "an operator's")
	must(t, os.Rename(p.common+"/new", p.common+"/edited"), p.move("b"))
	p.expect("a", "export", "a job's", "edited", "an operator's")
	p.expect("b", "export", "", "edited", "an operator's", "scratch", "own")

	fill(t, p.dir("b"), "settings", "only b's")
	refused(t, p.move("a"), "differs")
	p.expect("a", "settings", "common")

	m := begin(p.at, p.site("c"))
	must(t, m.step(false), m.step(true), m.receiver.Keep())
	m.from.enter()
	must(t, m.sender.Left(true))
	p.expect("b", "helper", "equal", "scratch", "")
}

func TestAFileInACommonDirectoryIsHiddenUntilTheLastRound(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "", "script", "equal")
	p.run("cat script; printf mine >log; printf old >state; printf x >brief")
	m := begin(p.at, p.site("b"))
	must(t, m.step(false))
	p.expect("b", "log", "")
	fill(t, p.dir("b"), "log", "a resident's")
	refused(t, m.step(true), "another")
	m.abort(t)
	if all, _ := os.ReadDir(p.dir("b")); len(all) != 1 {
		t.Error("the abort left", all)
	}
	p.expect("b", "log", "a resident's")

	m = begin(p.at, p.site("c"))
	must(t, m.step(false))
	p.run("mv log log.1; ln log.1 twin; printf next >log; printf new >state; rm brief")
	fill(t, p.dir("c"), "script", "equal")
	must(t, m.step(true))
	m.commit(t)
	alike(t, contents(t, p.dir("a")), contents(t, p.dir("c")))
}

func TestNoNameOrModeKeepsAProgramsOwnFromMoving(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "team/db", "team/db/__pycache__/notes", "one", "team/db/__pycache__/x.pyc", "code", "team/db/"+movePrefix+"notes", "two")
	_ = unix.Setxattr(p.common+"/team", "user.note", []byte("x"), 0) // which a tmpfs has since Linux 6.6
	p.run("mkdir -m 1777 uploads .X11-unix; echo >uploads/x")
	must(t, p.move("b"))
	alike(t, contents(t, p.dir("a")), contents(t, p.dir("b")))
	fill(t, p.dir("c"), "team/db/__pycache__/x.pyc", "older code", "team/db/__pycache__/y.pyc", "more")
	must(t, p.move("c"))
	p.expect("c", "team/db/__pycache__/x.pyc", "code")
}

func TestEveryFileOfACrowdedDirectoryCounts(t *testing.T) {
	dir := fill(t, t.TempDir(), "a", "", "b", "", "sub/", "")
	if got := (usedDir{names: map[string]use{".": read, anyName: read, "b": read}}).list(dir); len(got) != 2 {
		t.Error("got", got)
	}
}

func TestWhatALinkInAVolumeLeadsToIsCarriedOrRefused(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "db", "db/", "", "small", "rows", "large/table", "rows")
	link := func(to, name string) { p.at.enter(); must(t, os.Symlink(to, p.common+"/db/"+name)) }
	link("..", "common")
	refused(t, p.move("b"), "not among the program's volumes")
	must(t, os.Remove(p.dir("a")+"/db/common"))
	link("../large/table", "table")
	link("../small", "small")
	link("/dev/stdout", "log")
	link("/bin/sh", "shell")
	refused(t, p.move("b"), "lacks")
	fill(t, p.dir("b"), "large/table", "rows")
	must(t, p.move("b"))
	p.expect("b", "db/table", "rows", "db/small", "rows")
}

func TestALinkedLogGivesWayToTheTargetsUntilItIsOpened(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "db", "db/", "", "log", "a's", "web/log", "a's")
	must(t, os.Symlink("../log", p.common+"/db/log"), os.Symlink("../web/log", p.common+"/db/web"))
	fill(t, p.dir("b"), "log", "b's own", "web/log", "b's own")
	refused(t, p.move("b"), "differs") // as yet they are no logs
	logDir = p.common

	m := begin(p.at, p.site("b"))
	for _, change := range []func(){
		func() { fill(t, p.dir("a"), "log", "a's, and more") },
		func() { must(t, os.Rename(fill(t, p.dir("a"), "next", "a's next")+"/next", p.dir("a")+"/log")) },
	} {
		must(t, m.step(false))
		change()
	}
	must(t, m.step(true))
	m.commit(t)
	p.at = m.to
	p.expect("b", "db/log", "b's own", "db/web", "b's own")

	refused(t, p.move("c"), "lacks")
	fill(t, p.dir("c"), "web/log", "c's")
	must(t, p.move("c"))
	p.expect("c", "db/log", "b's own", "db/web", "c's")

	m = begin(p.at, p.site("a"))
	must(t, m.step(false))
	p.run("printf ', and mine' >>db/log")
	refused(t, m.step(true), "the target has another")
	m.abort(t)
	p.expect("a", "log", "a's next")
}

func TestAColdMoveNeedsTheProgramsSettingsAndTakesAllThatItSaves(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "", "etc/app.conf", "x")
	p.at.task.Recorder.mu.Lock()
	systemDirs, settingsDirs = append(systemDirs, p.common+"/etc"), []string{p.common + "/etc"}
	p.at.task.Recorder.mu.Unlock()
	p.run("cat etc/app.conf")
	fill(t, p.dir("b"), "etc/app.conf", "another")
	must(t, p.move("b"))
	p.at.task.Cold = true
	refused(t, p.move("c"), "lacks app.conf")
	fill(t, p.dir("c"), "etc/app.conf", "a third")
	m := begin(p.at, p.site("c"))
	must(t, m.step(false))
	p.run("mkdir saved; head -c 9M /dev/urandom >saved/dump")
	must(t, m.step(true))
	m.commit(t)
}

func TestARecordHasNeitherARestoresDoingsNorADirectoryThatWas(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "")
	p.run("mkdir report; echo >report/part")
	m := begin(p.at, p.site("b"))
	must(t, m.step(false))
	p.run("rm -r report; printf packed >report")
	must(t, m.step(true))
	m.commit(t)
	p.at = m.to
	p.at.task.Recorder.SetRestoring(true)
	shell(t, fill(t, p.common+"/package"), "echo >ghost; rm ghost")
	p.at.task.Recorder.SetRestoring(false)
	must(t, p.move("c"))
	p.expect("c", "report", "packed")
}

func TestANameIsNotBothAFileAndARegion(t *testing.T) {
	dir := &name{entry: entry{path: "/tmp/x", status: status{attrs: attrs{mode: unix.S_IFDIR}}}, channel: &channel{region: new(region)}}
	file := &name{entry: entry{rel: "x", path: "/tmp/x", status: status{attrs: attrs{mode: unix.S_IFREG}}}, channel: &channel{region: &region{flags: flagPartial}}}
	if got := withoutContradictions([]*name{dir, file}); len(got) != 1 || got[0] != dir {
		t.Error("got", got)
	}
}

func TestAHiddenFileIsFoundThroughAnotherRegion(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "", "drop/", "")
	must(t, unix.Chmod(p.common+"/drop", 0o1777))
	p.run("printf one | tee drop/gone drop/kept")
	m := begin(p.at, p.site("b"))
	must(t, m.step(false))
	p.at.task.Recorder.Declare(Volumes{p.common + "/drop"}) // as when a link on the way to its volume is changed
	must(t, m.step(false))
	p.run("rm drop/gone")
	must(t, m.step(true))
	m.commit(t)
	p.expect("b", "drop/gone", "", "drop/kept", "one")
}

func TestADirectoryThatIsAwayForAMomentStillHasAllBelowIt(t *testing.T) {
	if r := (region{root: root{path: t.TempDir() + "/away"}}); !r.covers(r.path + "/sub") {
		t.Error("its subdirectory would be a region of its own, and be sent without it")
	}
}

func TestAStickyDirectoryThatTheProgramRenamedMovesWhole(t *testing.T) {
	if !isolated(t) {
		return
	}
	p := travel(t, "")
	p.run("mkdir -m 1777 draft; echo >draft/file; mv draft spool; touch -d 2020-01-01 spool")
	want := picture(t, p.common+"/spool")
	must(t, p.move("b"))
	alike(t, want, picture(t, p.dir("b")+"/spool"))
}

func TestAnAncestorThatHasJustBecomeAFileIsNotSent(t *testing.T) {
	top := fill(t, t.TempDir(), "file", "")
	var stream bytes.Buffer
	p := &pass{Sender: NewSender(Task{}), ctx: t.Context(), out: newEncoder(&stream), final: true}
	mounts, unread := readMounts()
	p.mounts = mounts
	_, err := p.announce(&region{root: root{path: top}, given: top + "/file/sub", flags: flagProgram})
	must(t, unread, err, p.out.flush())
	sent, err := readAll(&stream)
	must(t, err)
	for _, m := range sent {
		if m.op == opAncestor && !m.isDir() {
			t.Error("the target would call this malformed:", m.path)
		}
	}
}
