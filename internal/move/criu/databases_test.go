//go:build amd64

package criu

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/sqlite"
)

const (
	withDatabase = "import sqlite3; db = sqlite3.connect('db', isolation_level=None); db.execute('create table t(x)'); "
	withLog      = withDatabase + "db.execute('pragma journal_mode=wal'); db.execute('insert into t values (1)'); "
)

func stoppedPython(t *testing.T, code string) Tree {
	tree := python(t, code)
	for must(0, stopProcess(tree.Root)); !strings.HasPrefix(must(callOf(tree.Root)), "0 0x0 "); must(0, stopProcess(tree.Root)) { // until it reads its input
		must(0, unix.Kill(tree.Root, unix.SIGCONT))
		doze(time.Millisecond)
	}
	return tree
}

// mapOldCode has a process pass for one with SQLite before 3.31.
const mapOldCode = "os.system('echo database disk image is malformed >lib'); m = mmap.mmap(os.open('lib', 0), 0, mmap.MAP_PRIVATE, 5)"

func TestEachOpenDatabaseHasOneRecordOrIsAnObstacle(t *testing.T) {
	const refused = -1
	for code, want := range map[string]int{
		withDatabase: 1,
		withLog:      1,
		"import sqlite3; db = sqlite3.connect('db')":                                                                    1,
		withLog + "os.system('yes | head -c 512 1<>db')":                                                                1, // as if it were encrypted
		withDatabase + "os.system('yes | head -c 512 1<>db')":                                                           1,
		withDatabase + "os.system('echo >>db')":                                                                         1,
		"import sqlite3; os.system('echo >db'); db = sqlite3.connect('db')":                                             1,
		"import sqlite3; db = sqlite3.connect('event-journal')":                                                         1,
		withDatabase + "os.system('yes | head -c 9999 >db')":                                                            1,
		withDatabase + "more = [sqlite3.connect('db') for _ in range(50)]":                                              1,
		withDatabase + "db.execute(\"attach 'other' as other\")":                                                        2,
		withDatabase + "os.unlink('db')":                                                                                1,
		withDatabase + "plain = open('db', 'r+b')":                                                                      1,
		withLog + "spare = sqlite3.connect('db'); spare.close()":                                                        1,
		withDatabase + "db.close(); db = sqlite3.connect('file:db?mode=ro', uri=True)":                                  1,
		withDatabase + "db.close(); db = sqlite3.connect('file:db?vfs=unix-excl', uri=True)":                            1,
		withDatabase + "db.close(); db = sqlite3.connect('file:db?vfs=unix-none', uri=True)":                            0,
		withDatabase + "db.close()":                                                                                     0,
		withDatabase + "db.close(); download = open('db', 'rb')":                                                        0,
		withDatabase + "db.close(); import tempfile; f = tempfile.NamedTemporaryFile(dir='.')":                          0,
		"import sqlite3; db = sqlite3.connect(':memory:'); f = open('empty', 'w+'); g = open('/proc/self/stat')":        0,
		"import sqlite3; f = os.open('lock', os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW); fcntl.flock(f, fcntl.LOCK_EX)":    0,
		withDatabase + "db.close(); plain = open('db', 'r+b'); " + strings.Replace(mapOldCode, "echo ", "echo SQL ", 1): 0,
		"import sqlite3; f = os.open('pages', os.O_RDWR | os.O_CREAT); os.write(f, b'x' * 4096); fcntl.lockf(f, 2)":     0,

		withDatabase + "db.close(); f = os.open('db', os.O_RDWR | os.O_NOFOLLOW)": refused,
		withDatabase + "db.close(); plain = open('db', 'r+b'); " + mapOldCode:     refused,
		"f = open('db', 'w+b'); fcntl.lockf(f, fcntl.LOCK_SH, 510, 2 ** 30 + 2)":  refused,
	} {
		tree := stoppedPython(t, code)
		found, err := readDatabases(tree)
		for _, err := range []error{err, checkDatabases(tree)} {
			if (err != nil) != (want == refused) || err != nil && !strings.Contains(err.Error(), "open in an unknown way") {
				t.Errorf("after %s: %v", code, err)
			}
		}
		if got := found.Records[tree.Root]; len(got) != max(want, 0) {
			t.Errorf("after %s, the records are %v", code, got)
		}
	}
}

func TestAnOldSQLitesEmptyOrEncryptedDatabaseIsSearchedFor(t *testing.T) {
	const files = "os.system('yes | head -c 512 >encrypted'); all = open('empty', 'w+'), open('encrypted', 'r+'); "
	for code, want := range map[string]int{files + "import sqlite3": 0, files + "import sqlite3; " + mapOldCode: 4} { // with two of lib
		if got, _, err := listSuspects(process{pid: python(t, code).Root}); err != nil || len(got) != want {
			t.Errorf("after %s, there are %d suspects: %v", code, len(got), err)
		}
	}
}

// A move by 0.5 leaves a record so.
func TestARecordOfAnotherFileIsAnObstacle(t *testing.T) {
	tree := stoppedPython(t, "import sqlite3; db = sqlite3.connect('db')")
	must(0, new(databaseSurvey).update(tree, true))
	must(0, sqlite.Translate(tree.Root, must(readDatabases(tree)).Records[tree.Root], func(int) (sqlite.ID, error) { return sqlite.ID{Dev: 1, Ino: 2}, nil }))
	if err := new(databaseSurvey).update(tree, true); err == nil {
		t.Error("it passed")
	}
}

func TestTheBrakeDoesNotHoldAThreadWithADatabasesNumbersInHand(t *testing.T) {
	tree := python(t, withDatabase+"print()\nwhile not os.path.exists('enough'): os.stat('db')")
	tree.findDatabases()
	b := new(brake)
	for must(b.stop(tree)); ; must(b.stop(tree)) {
		if err := tree.databases.update(tree, true); errors.Is(err, sqlite.ErrBusy) {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		must(0, b.release(tree.Root))
		doze(time.Millisecond)
	}
	must(0, os.WriteFile(procPath(tree.Root, "cwd/enough"), nil, 0o600))
	must(b.stopWhenMovable(tree))
	if found, err := readDatabases(Tree{Root: tree.Root}); err != nil || len(found.Records) != 1 {
		t.Errorf("it found %v: %v", found, err)
	}
}

func TestAStopThatIsTriedAgainKeepsABlockedStopSignal(t *testing.T) {
	tree, b := python(t, "import signal as s; s.pthread_sigmask(s.SIG_BLOCK, [s.SIGTSTP]); s.raise_signal(s.SIGTSTP)"), new(brake)
	must(b.stop(tree))
	if must(0, b.lift(tree)); !hasSignal(must(readStatus(tree.Root)).ownPending, unix.SIGTSTP) {
		t.Error("it is gone")
	}
}
