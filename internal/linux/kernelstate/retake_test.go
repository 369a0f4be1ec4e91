package kernelstate

import (
	"fmt"
	"slices"
	"testing"
)

// Each shortcut of Retake must give just what Take does. There are enough connections for all of them to be taken.
func TestRetakeSeesEveryChangeAmongIdleConnections(t *testing.T) {
	s := startPython(t, t.TempDir())
	s.run(`l = create_server(("::1", 7000), family=AF_INET6); p = select.epoll(); r, w = os.pipe()`)
	s.run(`c = [s for _ in range(200) for s in (create_connection(("::1", 7000)), l.accept()[0])]; c.sort(key=socket.fileno); [p.register(s) for s in c]`)
	retake := func(how Earlier) *Snapshot {
		s.stop()
		defer s.resume()
		taken := new(Snapshot)
		check(t, s.reader.Retake(s.pid, taken, Options{}, how))
		return taken
	}
	earlier := retake(Earlier{})
	connections := slices.Clone(earlier.watches)
	for i, change := range []string{
		`s.setsockopt(6, TCP_NODELAY, 1)`, `s.setblocking(False)`, `s.set_inheritable(True)`, `fcntl.flock(s, fcntl.LOCK_SH)`, `fcntl.flock(c[3], fcntl.LOCK_EX)`,
		`fcntl.fcntl(s, fcntl.F_SETOWN, 1)`, `fcntl.fcntl(c[5], fcntl.F_SETSIG, 40)`, `p.modify(s, select.EPOLLIN)`, `p.unregister(s)`, `p.register(r)`, `k = s.dup(); os.dup2(r, s.fileno())`,
	} {
		s.run(fmt.Sprintf("s = c[%d]; %s", i, change))
		whole := s.snapshot()
		if len(Compare(earlier, whole, Frozen)) == 0 {
			t.Fatalf("%s changes nothing", change)
		}
		changed := func(fd int) bool {
			return fd == connections[i].FD || fd == connections[3].FD || fd == connections[5].FD
		}
		vouching := Earlier{Snapshot: earlier, Unchanged: func(fd int) bool { return !changed(fd) }, Rewatched: changed}
		var retaken *Snapshot
		for _, how := range []Earlier{vouching, {Snapshot: earlier}} {
			retaken = retake(how)
			if found := Compare(whole, retaken, Frozen); len(found) > 0 {
				t.Fatalf("after %s they differ (with vouching: %v): %s", change, how.Unchanged != nil, listing(found))
			}
		}
		earlier = retaken
	}
	if !slices.ContainsFunc(earlier.files, func(f File) bool { return f.fingerprint != 0 }) {
		t.Error("no connection counts as plain")
	}
}

func TestAreasThatAHelperReadsAreTheSame(t *testing.T) {
	s := startPython(t, t.TempDir())
	s.run(`kept += [mmap.mmap(-1, 4096, flags=mmap.MAP_PRIVATE, prot=1 + i % 2 * 2) for i in range(1000)]`)
	var earlier, later, alone Snapshot
	s.stop()
	check(t, s.reader.Take(s.pid, &earlier, Options{}))
	s.resume()
	s.run(`del kept[::7]; kept.append(mmap.mmap(os.open(sys.executable, os.O_RDONLY), 4096, prot=1))`)
	s.stop()
	check(t, s.reader.Retake(s.pid, &later, Options{}, Earlier{Snapshot: &earlier}))
	check(t, s.reader.Take(s.pid, &alone, Options{}))
	if len(earlier.entries) < manyEntries || len(later.entries) != len(alone.entries) {
		t.Fatalf("the snapshots have %d, %d and %d entries", len(earlier.entries), len(later.entries), len(alone.entries))
	}
	if found := Compare(&alone, &later, Frozen); len(found) > 0 {
		t.Error("they differ:", listing(found))
	}
}
