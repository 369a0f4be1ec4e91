package files

import (
	"encoding/binary"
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

// expectRegions compares those in a directory, each with its names and then the others beside them. One that must be
// shared ends in "!".
func expectRegions(t *testing.T, task Task, dir string, want ...string) {
	t.Helper()
	_, regions, err := NewSender(task).begin(t.Context(), newEncoder(new(strings.Builder)), false)
	must(t, err)
	var got []string
	for _, r := range regions {
		if rel, ok := below(r.path, dir); ok && r.flags.has(flagPartial) {
			got = append(got, rel+": "+strings.Join(r.names, " ")+"; "+strings.Join(r.others, " "))
		} else if ok && r.refusal != nil {
			got = append(got, rel+"!")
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
	expectRegions(t, task, dir, "renamed/", "spool!", ": db gone input link mode new old renamed; ", "listed: ; x", "www: a; b")
}

func TestEveryPathToAChangedDirectoryCounts(t *testing.T) {
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "disk/db/", "")
	mount(t, dir+"/disk/db", dir+"/db", "", unix.MS_BIND, "")
	shell(t, dir, "echo >db/x")
	expectRegions(t, task, dir, "db!", "disk/db!")
}

func TestAVolumeHasItsMountsAndTheLinksOnItsWay(t *testing.T) {
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "disk/v1/wal/", "", "a/b/c/", "", "file", "")
	mount(t, "tmpfs", dir+"/disk/v1/wal", "tmpfs", 0, "")
	must(t, os.Symlink("v1", dir+"/disk/now"), os.Symlink(dir+"/a/../disk/now", dir+"/a/b/c/db"), os.Symlink("loop", dir+"/loop"))
	task.Recorder.Close()
	r, err := Record(t.TempDir(), "task") // after the mount
	volumes, volumeErr := NewVolumes([]string{dir + "/a/b/c/db"})
	must(t, err, volumeErr)
	t.Cleanup(r.Close)
	r.Declare(volumes)
	task.Recorder = r
	expectRegions(t, task, dir, "disk/v1/", "disk/v1/wal/", "a/b/c: db; ", "disk: now; ")
	for _, bad := range []string{"", "/", "/proc", dir + "/file", dir + "/none", dir + "/loop", dir + "/a/b/c/db/.."} {
		if _, err := NewVolumes([]string{bad}); err == nil {
			t.Errorf("%q was taken for a volume", bad)
		}
	}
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
	expectRegions(t, task, dir, "many!", ": gone; ")
}

func TestTruncatingWhatAnotherWritesSteadilyIsHeard(t *testing.T) {
	if path := os.Getenv("PERCH_TEST_TRUNCATE"); path != "" {
		must(t, os.Truncate(path, 0))
		return
	}
	if !isolated(t) {
		return
	}
	dir, task := recording(t, "busy", "", "own", "")
	r := task.Recorder
	busy, err := os.OpenFile(dir+"/busy", os.O_WRONLY, 0)
	must(t, err)
	defer func() { must(t, busy.Close()) }()
	// The loop ends once nothing is heard, and the machine's other file systems may never be quiet.
	must(t, unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_FLUSH|unix.FAN_MARK_FILESYSTEM, 0, atCwd, ""))
	must(t, unix.FanotifyMark(r.eventsFD, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, changeEvents|unix.FAN_ONDIR, atCwd, dir))
	for now, heard := time.Now(), true; heard; now = now.Add(nap) {
		r.mu.Lock()
		_, err := busy.WriteString("x")
		must(t, err)
		n, _ := unix.Read(r.eventsFD, r.buf)
		if heard = n > 0; heard {
			r.take(r.buf[:binary.NativeEndian.Uint32(r.buf)], now)
		}
		r.mu.Unlock()
		time.Sleep(time.Millisecond)
	}
	shell(t, dir, "echo >>own; PERCH_TEST_TRUNCATE=busy /proc/1/exe -test.run="+t.Name())
	expectRegions(t, task, dir, ": busy own; ")
}

func TestChangesInAMountThatWasNotYetWatchedAreNotLost(t *testing.T) {
	if !isolated(t) {
		return
	}
	_, task := recording(t)
	here := &site{task: task, enter: func() {}}
	// arrive mounts a file system, and changes it before the recorder can look. It returns a target that has its own there.
	arrive := func(change func(dir string)) (string, *site) {
		task.Recorder.mu.Lock()
		defer task.Recorder.mu.Unlock()
		dir := mount(t, "tmpfs", t.TempDir(), "tmpfs", 0, "")
		change(dir)
		return dir, &site{task: task, enter: func() { mount(t, "tmpfs", dir, "tmpfs", 0, "") }}
	}
	_, there := arrive(func(string) {})
	must(t, carry(t, here, there))
	dir, there := arrive(func(dir string) { shell(t, "/", "echo >"+dir+"/early") })
	refused(t, carry(t, here, there), dir+" could not be recorded")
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
	if got := []bool{after(nap), after(nap), after(2 * lull)}; !slices.Equal(got, []bool{true, true, false}) {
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
		obstacles, targetErr := CheckTarget(target.task, survey.Needs)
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
