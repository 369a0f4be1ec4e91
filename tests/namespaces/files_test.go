package namespaces

import (
	"bufio"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"
)

// interpreter runs each line that it is sent, and answers with the value of r.
const interpreter = `
import mmap, os, socket, sqlite3, subprocess
os.chdir("/")
def sh(script): return subprocess.run(["sh", "-ec", script], stdout=-1, stderr=-2, text=True).stdout
peer = socket.create_server(("::", 7), family=socket.AF_INET6).accept()[0]
for line in peer.makefile():
    r = ""
    try: exec(line)
    except Exception as e: r = repr(e)
    peer.sendall((" ".join(str(r).split()) + "\n").encode())`

type puppet struct {
	*task
	expect func(want, code string)
}

func (s criuSite) puppet(host int, volumes ...string) puppet {
	var flags []string
	for _, dir := range volumes {
		s.check(os.MkdirAll(s.onDisk(host, dir), 0o755))
		flags = append(flags, "--volume", dir)
	}
	p := puppet{task: s.runWith(host, flags, "python3", "-c", interpreter)}
	p.awaitListening(7)
	conn := s.run(host).dial(p.at(7))
	answers := bufio.NewReader(conn)
	p.expect = func(want, code string) {
		s.Helper()
		s.check(conn.SetDeadline(time.Now().Add(hung)))
		must(fmt.Fprintln(conn, code))
		if got, err := answers.ReadString('\n'); strings.TrimSpace(got) != want || err != nil {
			s.Fatalf("%s gave %q (%v), want %q", code, got, err, want)
		}
	}
	return p
}

func (p puppet) shell(want, script string) {
	p.site.Helper()
	p.expect(want, fmt.Sprintf("r = sh(%q)", script))
}

func (s criuSite) put(host int, path, text string) {
	s.check(os.MkdirAll(filepath.Dir(s.onDisk(host, path)), 0o755))
	s.check(os.WriteFile(s.onDisk(host, path), []byte(text+"\n"), 0o644))
}

// refusesFiles checks that a move aborts before the freeze.
func (s criuSite) refusesFiles(p puppet, to int, want string) {
	s.Helper()
	err := s.tryMove(p.id, to)
	if err == nil || !strings.Contains(err.Error(), want) || regexp.MustCompile("could not (checkpoint|restore)").MatchString(err.Error()) {
		s.Fatalf("the move gave %v, want a refusal with %q before the freeze", err, want)
	}
	s.eventually("the target has cleared up", func() bool { return len(must(filepath.Glob(s.onDisk(to, "/srv/perch-tasks/*/*.undo")))) == 0 })
}

func TestCRIUCarriesAllThatAProgramDidToFiles(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	s := newCRIUSite(t, 0, 1, 2)
	for _, path := range []string{"/tmp/renamed", "/tmp/truncated", "/tmp/removed", "/tmp/mode", "/tmp/input", "/srv/db/base/unopened"} {
		s.put(0, path, "old")
	}
	p := s.puppet(0, "/srv/db")
	p.shell("old", "cd /tmp; mv renamed moved; rm removed; chmod 600 mode; echo new >closed; mkdir -p made/deep; echo new >made/deep/x; mv made kept; cat input")
	p.expect("", `os.truncate("/tmp/truncated", 1); connect = lambda: sqlite3.connect("/srv/db/main", isolation_level=None)`)
	p.expect("", `db = connect(); db.executescript("pragma journal_mode=wal; create table t(x)")`)
	p.expect("", `log = open("/srv/db/log", "w+b", 0); index = open("/srv/db/index", "w+b"); index.truncate(4096); mapped = mmap.mmap(index.fileno(), 0)`)
	p.expect("", `f = open("/dev/shm/count", "w+b"); f.truncate(4096); shm = mmap.mmap(f.fileno(), 0); f.close()`)
	p.expect("", `unnamed = os.open("/srv/db", os.O_TMPFILE|os.O_EXCL|os.O_RDWR); listed = os.scandir("/srv/db/base"); next(listed)`) // neither is in the way
	for i, to := range []int{1, 2, 0, 1} {
		p.expect("", `db.execute("insert into t values (1)"); shm[0] += 1; mapped[0] += 1; log.write(b"x")`)
		p.shell("", fmt.Sprintf("rm -f /srv/db/segment-* /srv/lone-*; echo >/srv/db/segment-%d; echo >/srv/lone-%[1]d", i))
		s.move(p.id, to)
		p.expect(fmt.Sprint(i+1, i+1, i+1, i+1),
			`r = f"{db.execute('select count(*) from t').fetchone()[0]} {shm[0]} {mapped[0]} {os.pread(log.fileno(), 9, 0).count(b'x')}"`)
		p.shell(fmt.Sprintf("600 /srv/db/segment-%d /srv/lone-%[1]d old new new old old o", i),
			"cd /tmp; test ! -e renamed; test ! -e removed; stat -c %a mode; ls /srv/db/segment-* /srv/lone-*; cat moved closed kept/deep/x input /srv/db/base/unopened truncated")
		s.eventually("only its own machine has its shared memory", func() bool { return len(must(filepath.Glob(s.disks+"/*/dev/shm/count"))) == 1 })
	}
	s.eventually("no move has left anything", func() bool { return len(must(filepath.Glob(s.disks+"/*/*/.perch-*"))) == 0 })
}

func TestAnOpenDatabaseLosesNoCommitToAMove(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	s := newCRIUSite(t, 0, 1)
	p := s.puppet(0, "/srv/db")
	p.expect("", `import tempfile; empty = tempfile.NamedTemporaryFile(dir="/srv/db")`)
	p.expect("", `connect = lambda mode: sqlite3.connect("/srv/db/" + mode, isolation_level=None); dbs = {m: connect(m) for m in ("wal", "delete")}`)
	const each = "for mode, db in dbs.items(): "
	s.move(p.id, 1) // while they are still empty
	p.expect("", each+`db.executescript(f"pragma journal_mode={mode}; create table t(x)")`)
	for i, to := range []int{0, 1} { // by the second of which there is a spare descriptor
		p.expect("", each+`db.execute("begin"); db.execute("insert into t values (1)")`)
		s.move(p.id, to)
		p.expect("", each+`db.execute("commit"); other = connect(mode); other.execute("select * from t").fetchall(); other.close(); db.execute("insert into t values (2)")`)
		p.expect(fmt.Sprint(2*i+2, 2*i+2), `r = " ".join(str(connect(mode).execute("select count(*) from t").fetchone()[0]) for mode in dbs)`)
	}
}

func TestCRIURefusesATargetWithOtherFiles(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	s := newCRIUSite(t, 0, 1)
	large := strings.Repeat("x", 2<<20)
	s.put(0, "/tmp/removed", "old")
	s.put(0, "/srv/www/unread", "page")
	s.put(0, "/srv/www/large", large)
	p := s.puppet(0)
	p.shell("", "mkdir /srv/db; echo new >/srv/db/main; rm /tmp/removed; cat /srv/www/large >/dev/null")
	s.put(1, "/srv/www/large", "y"+large[1:])
	s.refusesFiles(p, 1, "lacks unread")
	s.put(1, "/srv/www/unread", "page")
	s.refusesFiles(p, 1, "/srv/www/large, and the target's differs")
	s.put(1, "/srv/www/large", large)
	for _, path := range []string{"/tmp/removed", "/srv/db/main", "/srv/db/main-journal"} {
		s.put(1, path, "old")
		s.refusesFiles(p, 1, "another "+path)
		if text := must(os.ReadFile(s.onDisk(1, path))); string(text) != "old\n" {
			t.Fatalf("the target's %s now has %q", path, text)
		}
		s.check(os.Remove(s.onDisk(1, path)))
		if err := os.Remove(s.onDisk(1, "/srv/db")); (err == nil) != strings.HasPrefix(path, "/srv/db") {
			t.Fatal("the abort has left something:", err)
		}
	}
	s.move(p.id, 1)
	p.shell("new", "cat /srv/db/main")
}

func TestCRIUKeepsNeighboursFilesApart(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	s := newCRIUSite(t, 0, 1)
	s.put(0, "/srv/app/settings", "common")
	one, two := s.puppet(0, "/srv/app"), s.puppet(0, "/srv/app")
	for _, step := range []struct{ script, path string }{ // either may yet write what the other reads
		{":", "/srv/app"}, {"echo >/srv/app/unread", "/srv/app/unread"}, {"rm /srv/app/unread", "/srv/app"},
	} {
		two.shell("", step.script)
		s.refusesFiles(one, 1, fmt.Sprintf("task %v also uses %s", two.id, step.path))
		s.refusesFiles(two, 1, fmt.Sprintf("task %v also uses %s", one.id, step.path))
	}

	s.put(0, "/srv/settings", "common")
	s.put(0, "/srv/db/table", "first")
	s.put(0, "/srv/db2/table", "second")
	s.put(0, "/srv/models/model", "installed")
	s.put(1, "/srv/models/model", "installed")
	one, two = s.puppet(0, "/srv/db"), s.puppet(0, "/srv/db2")
	one.shell("installed", "cat /srv/models/model")
	two.shell("installed", "cat /srv/models/model")
	one.shell("common", "cd /srv; echo one >one; echo one >>both; cat settings")
	two.shell("common", "cd /srv; echo two >two; echo two >>both; cat settings")
	s.refusesFiles(one, 1, fmt.Sprintf("task %v also uses /srv/both", two.id))
	two.shell("", "rm /srv/both")
	s.move(one.id, 1)
	one.shell("one common first installed", "cd /srv; test ! -e two; test ! -e db2; cat one settings db/table models/model")
	two.shell("", "echo later >>/srv/two")
	s.exits(one.process, 0)
	s.move(two.id, 1)
	two.shell("one two later common second installed", "cd /srv; cat one two settings db2/table models/model")
}

func TestCRIUKeepsApartTheFilesOfNeighboursWithNoVolume(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	s := newCRIUSite(t, 0, 1)
	s.put(0, "/srv/settings", "common")
	one, two := s.puppet(0), s.puppet(0)
	one.shell("common", "cd /srv; echo one >one; echo one >>both; cat settings")
	two.shell("common", "cd /srv; echo two >two; echo two >>both; cat settings")
	s.refusesFiles(one, 1, fmt.Sprintf("task %v also uses /srv/both", two.id))
	two.shell("", "rm /srv/both")
	s.move(one.id, 1)
	one.shell("one common", "cd /srv; test ! -e two; cat one settings")
	two.shell("", "echo later >>/srv/two")
	s.exits(one.process, 0)
	s.move(two.id, 1)
	two.shell("one two later common", "cd /srv; cat one two settings")
}

func TestCRIUCarriesVolumesWholeAndNoOtherDirectory(t *testing.T) {
	t.Parallel()
	need(t, "python3")
	s := newCRIUSite(t, 0, 1, 2)
	for _, path := range []string{"/srv/disk/v1/base/table", "/srv/disk/space/table", "/srv/other/base/table", "/srv/other/wal/0", "/srv/www/page", "/srv/a/b/c/x", "/srv/half/x"} {
		s.put(0, path, "rows")
	}
	for link, to := range map[string]string{"/srv/a/b/c/db": "../../../disk/current", "/srv/disk/current": "v1", "/srv/disk/v1/space": "../space", "/srv/half/space": "../other"} {
		s.check(os.Symlink(to, s.onDisk(0, link)))
	}
	p := s.puppet(0, "/srv/a/b/c/db", "/srv/disk/space")
	p.expect("", "nice = os.nice(0)")
	s.move(p.id, 1)
	s.move(p.id, 2)
	p.expect("0", "r = os.nice(0) - nice") // and not the freeze's
	p.shell("rows rows", "cd /srv/a/b/c; test ! -e x; cat db/base/table db/space/table")

	s.refusesFiles(s.puppet(0, "/srv/half"), 1, "/srv/half/space leads to /srv/other, which is not among the program's volumes")
	p = s.puppet(0)
	p.shell("rows", "cat /srv/www/page")
	s.refusesFiles(p, 1, "the target lacks /srv/www/page")
	s.put(1, "/srv/www/page", "rows")
	p.shell("", "echo begun >/srv/other/wal/0")
	s.refusesFiles(p, 1, "has changed /srv/other/wal, which is not among its volumes; start it with perch run --volume")
}
