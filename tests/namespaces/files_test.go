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

func (s criuSite) puppet(host int) puppet {
	p := puppet{task: s.run(host, "python3", "-c", interpreter)}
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
	for range 3 { // as in move
		if err != nil && !strings.Contains(err.Error(), "the mover said") {
			err = s.tryMove(p.id, to)
		}
	}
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
	p := s.puppet(0)
	p.shell("old", "cd /tmp; mv renamed moved; rm removed; chmod 600 mode; echo new >closed; mkdir -p made/deep; echo new >made/deep/x; mv made kept; cat input")
	p.expect("", `os.truncate("/tmp/truncated", 1); db = sqlite3.connect("/srv/db/main", isolation_level=None); db.executescript("pragma journal_mode=wal; create table t(x)")`)
	p.expect("", `f = open("/dev/shm/count", "w+b"); f.truncate(4096); shm = mmap.mmap(f.fileno(), 0); f.close()`)
	for i, to := range []int{1, 2, 0, 1} {
		p.expect("", `db.execute("insert into t values (1)"); shm[0] += 1`)
		p.shell("", fmt.Sprintf("rm -f /srv/db/segment-* /srv/lone-*; echo >/srv/db/segment-%d; echo >/srv/lone-%[1]d", i))
		s.move(p.id, to)
		p.expect(fmt.Sprint(i+1, i+1), `r = f"{db.execute('select count(*) from t').fetchone()[0]} {shm[0]}"`)
		p.shell(fmt.Sprintf("600 /srv/db/segment-%d /srv/lone-%[1]d old new new old old o", i),
			"cd /tmp; test ! -e renamed; test ! -e removed; stat -c %a mode; ls /srv/db/segment-* /srv/lone-*; cat moved closed kept/deep/x input /srv/db/base/unopened truncated")
		s.eventually("only its own machine has its shared memory", func() bool { return len(must(filepath.Glob(s.disks+"/*/dev/shm/count"))) == 1 })
	}
	s.eventually("no move has left anything", func() bool { return len(must(filepath.Glob(s.disks+"/*/*/.perch-*"))) == 0 })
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
	one, two := s.puppet(0), s.puppet(0)
	one.shell("", "cd /srv/app; echo one >one; echo one >>both")
	two.shell("", "cd /srv/app; echo two >two; echo two >>both")
	s.refusesFiles(one, 1, fmt.Sprintf("task %v also uses /srv/app/both", two.id))
	two.shell("", "rm /srv/app/both")
	s.move(one.id, 1)
	one.shell("one settings", "ls /srv/app")
	two.shell("", "echo later >>/srv/app/two")
	s.exits(one.process, 0)
	s.move(two.id, 1)
	two.shell("one two later", "cd /srv/app; cat one two")
}
