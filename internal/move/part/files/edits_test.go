package files

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// eachQuietEdit runs a test for each way to change a file that keeps its size and time.
func eachQuietEdit(t *testing.T, test func(t *testing.T, edit func(path string))) {
	for name, edit := range map[string]func(t *testing.T, path string) error{
		"contents": func(t *testing.T, path string) error {
			if was, _ := lstat(path); was.isRegular() {
				shell(t, "/", "printf ! 1<>"+path)
				return unix.UtimesNano(path, []unix.Timespec{was.atime, was.mtime})
			}
			return os.Chmod(path, 0o711)
		},
		"owner":     func(_ *testing.T, path string) error { return os.Chown(path, 4321, -1) },
		"attribute": func(_ *testing.T, path string) error { return unix.Setxattr(path, "user.note", []byte("new"), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			if err := edit(t, fill(t, t.TempDir(), "db", "one")+"/db"); errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOTSUP) {
				t.Skip("this user or file system cannot make that change:", err)
			}
			test(t, func(path string) { must(t, edit(t, path)) })
		})
	}
}

// eachEditedCopy is eachQuietEdit for a twin on the target, which is borrowed, and for a copy with another time, which is replaced.
func eachEditedCopy(t *testing.T, test func(t *testing.T, edit func(path string), seed func(from, to string))) {
	for name, twin := range map[string]bool{"twin": true, "plain": false} {
		t.Run(name, func(t *testing.T) {
			eachQuietEdit(t, func(t *testing.T, edit func(string)) {
				test(t, edit, func(from, to string) {
					if shell(t, "/", "cp -a "+from+" "+to); !twin {
						shell(t, "/", "find "+to+" -type f -exec touch -d 2020-01-01 {} +")
					}
				})
			})
		})
	}
}

func TestAQuietEditRefusesAMoveBack(t *testing.T) {
	eachQuietEdit(t, func(t *testing.T, edit func(string)) {
		for _, name := range []string{"/sub/db", "/sub"} {
			a, b := pair(t, Tree{Kind: Bind})
			fill(t, a.dir, "sub/db", "one")
			must(t, carry(t, a, b))
			fill(t, b.dir, "sub/db", "two")
			edit(a.dir + name)
			want := contents(t, a.dir)
			refused(t, carry(t, b, a), name)
			alike(t, want, contents(t, a.dir))
		}
	})
}

func TestACrashSparesAQuietEdit(t *testing.T) {
	eachEditedCopy(t, func(t *testing.T, edit func(string), seed func(from, to string)) {
		for _, name := range []string{"/sub/db", "/sub", "/borrowed"} {
			a, b := pair(t, Tree{Kind: Bind})
			fill(t, a.dir, "sub/db", "one", "borrowed", "two")
			seed(a.dir+"/borrowed", fill(t, b.dir))
			m := begin(a, b)
			must(t, m.step(false), m.step(true), m.sender.Left(true))
			edit(b.dir + name)
			want := picture(t, b.dir)
			m.crash(t)
			must(t, b.task.Ledger.Recover(false))
			alike(t, want, picture(t, b.dir))
		}
	})
}

func TestAQuietEditOfABorrowedFileAbortsTheMove(t *testing.T) {
	eachEditedCopy(t, func(t *testing.T, edit func(string), seed func(from, to string)) {
		for _, old := range []bool{false, true} {
			a, b := pair(t, Tree{Kind: Bind})
			fill(t, a.dir, "db", "one")
			seed(a.dir+"/.", b.dir)
			m := begin(a, b)
			if old {
				m.receiver.began = m.receiver.began.Add(2 * coarsest)
			}
			must(t, m.step(false))
			was, _ := lstat(b.dir + "/db")
			for now := was; now.ctime == was.ctime; now, _ = lstat(b.dir + "/db") { // as it is after any edit of an old file
				edit(b.dir + "/db")
				must(t, os.Chmod(b.dir+"/db", os.FileMode(was.mode).Perm()))
			}
			refused(t, m.step(true), "changed on the target")
			m.abort(t)
		}
	})
}

func TestASourceSparesATemporaryFileThatWasEdited(t *testing.T) {
	eachQuietEdit(t, func(t *testing.T, edit func(string)) {
		a, b := pair(t, Tree{Kind: Bind})
		fill(t, a.dir, "edited", "one", "idle", "two")
		m := begin(a, b)
		must(t, m.step(false), m.step(true))
		m.sender.recording.Wait()
		for _, n := range m.sender.names {
			n.use, n.channel.inMemory = made, true
		}
		edit(a.dir + "/edited")
		want := contents(t, a.dir)
		delete(want, "/idle")
		m.commit(t)
		alike(t, want, contents(t, a.dir))
	})
}

func TestAChangeToAnArrivingVolumeAbortsTheMove(t *testing.T) {
	test := func(t *testing.T, edit func(string)) {
		watchSyncs(t)
		a, b := pair(t, Tree{Kind: Volume})
		fill(t, a.dir, "db", "one")
		fill(t, b.dir)
		m := begin(a, b)
		must(t, m.step(false))
		for was, _ := lstat(b.dir + "/db"); !coarseNow().After(timeOf(was.ctime)); {
			time.Sleep(time.Millisecond)
		}
		edit(b.dir + "/db")
		refused(t, m.step(true), "changed on the target")
		m.abort(t)
	}
	eachQuietEdit(t, test)
	test(t, func(path string) { must(t, os.Remove(path)) })
	test(t, func(path string) { must(t, os.Truncate(path, 0)) })
}
