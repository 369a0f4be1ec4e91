package files

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
	"golang.org/x/sys/unix"
)

// recording returns a common directory with some files, and a program's task. The test's children are its processes.
func recording(t *testing.T, has ...string) (string, Task) {
	dir := fill(t, mount(t, "tmpfs", t.TempDir(), "tmpfs", 0, "mode=1777"), has...)
	r, err := Record(t.TempDir(), "task")
	must(t, err)
	t.Cleanup(r.Close)
	return dir, Task{Ledger: Ledger(t.TempDir() + "/task"), Recorder: r, Processes: func() ([]int, error) { return nil, nil }}
}

// expectRegions compares those in a directory, each with its names and then the others beside them.
func expectRegions(t *testing.T, task Task, dir string, want ...string) {
	t.Helper()
	_, regions, err := NewSender(task).begin(t.Context(), newEncoder(new(strings.Builder)), false)
	must(t, err)
	var got []string
	for _, r := range regions {
		if rel, ok := below(r.path, dir); ok && r.flags.has(flagPartial) {
			got = append(got, rel+": "+strings.Join(r.names, " ")+"; "+strings.Join(r.others, " "))
		} else if ok {
			got = append(got, rel+"/")
		}
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func TestWhatAProgramHasDoneIsRecorded(t *testing.T) {
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "idle", "", "input", "", "old", "", "gone", "", "mode", "", "db/sub/x", "", "spool/job", "", "www/a", "", "www/b", "", "listed/x", "")
	shell(t, "/", "cd "+dir+"; cat input www/a; ls listed; mv old new; rm gone spool/job; chmod 600 mode; ln -s x link; echo >db/sub/y; echo >db/z; mv db renamed")
	fill(t, dir, "anothers", "x")
	expectRegions(t, task, dir, "renamed/", "spool/", ": db gone input link mode new old renamed; ", "listed: ; x", "www: a; b")
}

func TestEveryPathToAChangedDirectoryCounts(t *testing.T) {
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "disk/db/", "")
	mount(t, dir+"/disk/db", dir+"/db", "", unix.MS_BIND, "")
	shell(t, dir, "echo >db/x")
	expectRegions(t, task, dir, "db/", "disk/db/")
}

func TestARecordStaysSmall(t *testing.T) {
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "gone", "", "many/", "")
	shell(t, dir, "rm gone; seq 5000 | xargs touch; seq 5000 | xargs rm; mkdir brief; echo >brief/x; rm -r brief; cd many; seq 10000 | xargs touch")
	r := task.Recorder
	r.mu.Lock()
	r.drain()
	r.prune()
	r.prune()
	names := r.names
	r.mu.Unlock()
	if names > maxNames+500 {
		t.Errorf("it has %d names", names)
	}
	expectRegions(t, task, dir, "many/", ": gone; ")
}

func TestAMutedFileIsStillHeardOf(t *testing.T) {
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "busy", "")
	r := task.Recorder
	must(t, unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_ADD|unix.FAN_MARK_IGNORED_MASK|unix.FAN_MARK_IGNORED_SURV_MODIFY, unix.FAN_MODIFY, atCwd, dir+"/busy"))
	shell(t, dir, "echo >>busy")
	r.unmute()
	shell(t, dir, "ln -s x later")
	expectRegions(t, task, dir, ": busy later; ")
}

func TestOnlySteadyWritesAreMuted(t *testing.T) {
	var s streak
	now := time.Now()
	after := func(d time.Duration) bool {
		now = now.Add(d)
		return s.written(now)
	}
	for range steady / nap {
		if after(nap) {
			t.Fatal("it was muted early")
		}
	}
	if got := []bool{after(nap), after(muteTime + nap), after(2 * muteTime)}; !slices.Equal(got, []bool{true, true, false}) {
		t.Error("got", got)
	}
}

func TestAFileSystemThatCannotBeWatchedMustBeShared(t *testing.T) {
	if !isolated(t) {
		return
	}
	blind := mount(t, "ramfs", t.TempDir(), "ramfs", 0, "")
	_, task := recording(t)
	here := &site{task: task, enter: func() {}}
	must(t, carry(t, here, here))
	refused(t, carry(t, here, &site{task: task, enter: func() { mount(t, "ramfs", blind, "ramfs", 0, "") }}), blind+" could not be recorded")
}

func TestASurveyTellsSizesAndWhatIsInTheWay(t *testing.T) {
	a, b := pair(t, Tree{Kind: Bind})
	fill(t, a.dir, "db", noise(0, 1<<20))
	shell(t, a.dir, "ln db twin; truncate -s 1G sparse")
	check := func(target *site, want string) {
		t.Helper()
		a.enter()
		survey, err := Look(t.Context(), a.task, 1024)
		target.enter()
		obstacles, targetErr := CheckTarget(target.task.Ledger, survey.Needs)
		must(t, err, targetErr)
		if (want == "") != (len(obstacles) == 0) || want != "" && !strings.Contains(obstacles[0].Reason, want) {
			t.Errorf("got %v, want %q", obstacles, want)
		} else if want == "" && survey.Disk+survey.Memory < 1<<20 || survey.Disk+survey.Memory >= 2<<20 {
			t.Errorf("its size is %+v", survey.Size)
		}
	}
	check(b, "")
	fill(t, b.dir, "db", "stale")
	check(b, "another")
	linger(t, nil, "exec 3>>"+a.dir+"/db")
	must(t, os.RemoveAll(b.dir))
	check(b, "also uses")
}
