package criu

import (
	"strings"
	"testing"
)

func TestAnOpenDatabaseIsAnObstacleAndOtherFilesAreNot(t *testing.T) {
	const made = "import sqlite3; db = sqlite3.connect('db', isolation_level=None); db.execute('create table t(x)'); "
	for code, refused := range map[string]bool{
		made: true,
		"import sqlite3; db = sqlite3.connect('db')": true,
		made + "db.execute('pragma journal_mode=wal'); db.execute('insert into t values (1)'); os.system('yes | head -c 512 1<>db')": true,
		made + "db.close(); db = sqlite3.connect('file:db?mode=ro', uri=True)":                                                       true,

		made + "db.close()": false,
		made + "db.close(); download = open('db', 'rb')":                                                             false,
		"import tempfile; f = tempfile.NamedTemporaryFile(dir='.')":                                                  false,
		made + "db.close(); os.chmod('db', 0o444); db = sqlite3.connect('file:db?mode=ro', uri=True)":                false,
		"import sqlite3; db = sqlite3.connect(':memory:'); f = open('empty', 'w+'); g = open('/proc/self/stat')":     false,
		"import sqlite3; f = os.open('lock', os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW); fcntl.flock(f, fcntl.LOCK_EX)": false,
		"import sqlite3; f = os.open('pages', os.O_RDWR | os.O_CREAT); os.write(f, b'x' * 4096); fcntl.lockf(f, 2)":  false,
	} {
		if err := checkNoDatabase(python(t, code)); (err != nil) != refused || refused && !strings.Contains(err.Error(), "SQLite has") {
			t.Errorf("after %s: %v", code, err)
		}
	}
}
