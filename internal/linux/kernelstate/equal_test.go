package kernelstate

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// everything gives a subject one of each kind of state that the tables describe.
var everything = []string{
	`os.setsid(); thread(); a = area(); signal.setitimer(signal.ITIMER_REAL, 3600); signal.setitimer(signal.ITIMER_PROF, 3600)`,
	`call(222, 1, None, ctypes.create_string_buffer(8)); call(238, 1, struct.pack("Q", 1), 64)`,
	`prctl(22, 2, program((6, 0, 0, 0x7fff0000))); os.setgroups([4, 5])`,
	`f = os.open("file", os.O_RDWR | os.O_CREAT); os.write(f, b"data"); fcntl.lockf(f, fcntl.LOCK_SH, 2); fcntl.flock(f, fcntl.LOCK_SH)`,
	`m = mmap.mmap(f, 4); d = os.open(".", os.O_RDONLY); os.open("/proc/meminfo", os.O_RDONLY); os.open(".", os.O_PATH)`,
	`r, w = os.pipe(); os.write(w, b"unread"); e = os.eventfd(3); call(289, -1, struct.pack("Q", 512), 8, 0)`,
	`t = call(283, 1, 0); call(286, t, 0, struct.pack("4q", 1, 0, 3600, 0), None)`,
	`six = connection(); four = connection(AF_INET); pair = socketpair(); pair[0].send(b"queued"); u = socket(AF_UNIX); u.bind("\0name")`,
	`udp = socket(AF_INET, SOCK_DGRAM); udp.bind(("", 53)); udp6 = socket(AF_INET6, SOCK_DGRAM); udp6.bind(("::1", 54)); udp6.connect(("::1", 55))`,
	`p = select.epoll(); [p.register(x, select.EPOLLIN) for x in (r, e, t, *six, *four, *pair)]`,
	`[call(233, p.fileno(), 3, x, struct.pack("=IQ", 1, x)) for x in (r, e, t, *(s.fileno() for s in six + four + pair))]`,
}

func startWithEverything(t testing.TB, directory string) *subject {
	s := startPython(t, directory)
	for _, statement := range everything {
		s.run(statement)
	}
	return s
}

func TestProcessesStartedAlikeAreEqual(t *testing.T) {
	directory := t.TempDir()
	a, b := startWithEverything(t, directory).snapshot(), startWithEverything(t, directory).snapshot()
	if found := Compare(a, b, Running); len(found) > 0 {
		t.Error("they differ:", listing(found))
	}
	// Each connection began at a random number, and nothing else may differ.
	found := Compare(a, b, Frozen)
	others := slices.DeleteFunc(slices.Clone(found), isSequenceNumber)
	if len(others) > 0 || len(found) != 3*4 {
		t.Error("want three sequence numbers for each of four sockets over loopback, and got:", listing(found))
	}
}

func TestWhatAnotherHostHasAcknowledgedIsCompared(t *testing.T) {
	s := startPython(t, t.TempDir())
	s.run(`os.system("ip address add 192.0.2.1/32 dev lo && ip address add 192.0.2.2/32 dev lo && ip link set lo up")`)
	s.run(`l = create_server(("192.0.2.1", 80)); s = create_connection(("192.0.2.1", 80), source_address=("192.0.2.2", 0)); a, _ = l.accept()`)
	before := s.snapshot()
	s.run(`s.send(b"x"); a.recv(1); a.send(b"y"); s.recv(1)`)
	if found := Compare(before, s.snapshot(), Frozen); !slices.ContainsFunc(found, func(d Difference) bool { return endsWithAny(d, "snd_una") }) {
		t.Error("only these differ:", listing(found))
	}
}

func isSequenceNumber(d Difference) bool {
	return endsWithAny(d, "copied_seq", "rcv_nxt", "snd_una", "write_seq")
}

func endsWithAny(d Difference, members ...string) bool {
	return slices.ContainsFunc(members, func(member string) bool { return strings.HasSuffix(d.Path(), "."+member) })
}

// Two hosts keep a container's layers in different places, and its process must not seem to differ for that.
func TestFilesAreNamedAsTheProcessSeesThem(t *testing.T) {
	var snapshots []*Snapshot
	directory := t.TempDir()
	for _, layer := range []string{"one", "other"} {
		s := startPython(t, directory)
		s.run(`call(165, b"none", b".", b"tmpfs", 0, None); os.chdir(os.getcwd()); [os.mkdir(d) for d in ("one", "other", "upper", "work", "root")]`)
		s.run(fmt.Sprintf(`os.makedirs("%[1]s/%[1]s"); open("%[1]s/%[1]s/file", "w").write("data")`, layer))
		s.run(fmt.Sprintf(`call(165, b"none", b"root", b"overlay", 0, b"lowerdir=%[1]s/%[1]s,upperdir=upper,workdir=work")`, layer))
		s.run(`f = os.open("root/file", os.O_RDONLY); call(9, 0x10000000, 4096, 1, 0x100002, f, 0); os.close(f)`)
		snapshots = append(snapshots, s.snapshot())
	}
	if found := Compare(snapshots[0], snapshots[1], Frozen); len(found) > 0 {
		t.Error("they differ:", listing(found))
	}
	if name := filepath.Join(directory, "root/file"); !slices.ContainsFunc(snapshots[0].entries, func(e entry) bool {
		return strings.Contains(string(e.data[settledStream]), name)
	}) {
		t.Error("the snapshot does not name", name)
	}
}

func TestACopyMayMergeAreasButNotSplitThem(t *testing.T) {
	s := startPython(t, t.TempDir())
	s.run(`a = area()`)
	whole := s.snapshot()
	// Written pieces from different mappings do not merge.
	s.run(`b = call(9, 0x20000000, 8192, 3, 0x100022, -1, 0); ctypes.memset(a, 1, 1); ctypes.memset(b, 1, 1); call(25, b, 8192, 8192, 3, a + 8192)`)
	split := s.snapshot()
	if found := Compare(split, whole, Frozen); len(found) > 0 {
		t.Error("a merged copy differs:", listing(found))
	}
	if found := Compare(whole, split, Frozen); len(found) != 3 {
		t.Error("want a missing area and two extra ones, and got:", listing(found))
	}
}

func TestABusyRedisStaysEqual(t *testing.T) {
	s := start(t, t.TempDir(), "sh", "-c", "ip link set lo up && exec redis-server --save '' --bind ::1 --io-threads 2")
	for line := ""; !strings.Contains(line, "Ready to accept"); {
		var err error
		line, err = s.answers.ReadString('\n')
		check(t, err)
	}
	const clients = 20
	load := exec.Command("nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", s.pid),
		"redis-benchmark", "-h", "::1", "-c", fmt.Sprint(clients), "-n", "100000000", "incr", "counter")
	check(t, load.Start())
	t.Cleanup(func() {
		_ = load.Process.Kill()
		_ = load.Wait() // It reports the kill.
	})
	// Redis has set up every connection once it has answered on each.
	answered := func(least int) func() bool {
		return func() bool {
			sockets, err := exec.Command("nsenter", fmt.Sprintf("--net=/proc/%d/ns/net", s.pid), "ss", "-Htni", "state", "established", "sport", "6379").Output()
			check(t, err)
			busy := 0
			for word := range strings.FieldsSeq(string(sockets)) {
				var sent int
				if _, err := fmt.Sscanf(word, "data_segs_out:%d", &sent); err == nil && sent >= least {
					busy++
				}
			}
			return busy == clients
		}
	}
	s.await("redis answers every client", answered(10))
	before := s.snapshot()
	for least := 100; len(Compare(before, s.snapshot(), Frozen)) < clients; least *= 2 {
		s.await("redis answers more", answered(least))
	}
	// The allocator maps memory when it likes, which a mover carries.
	found := slices.DeleteFunc(Compare(before, s.snapshot(), Running), isChangeOfAreas)
	if len(found) > 0 {
		t.Error("it differs from itself:", listing(found))
	}
}

func TestABusyJVMStaysEqual(t *testing.T) {
	source, err := filepath.Abs("testdata/Busy.java")
	check(t, err)
	s := start(t, t.TempDir(), "java", "-Xint", "-Xmx64m", "-XX:+UseSerialGC", "-XX:-UsePerfData", source)
	s.run("collect")
	before := s.snapshot()
	s.run("collect")
	if found := slices.DeleteFunc(Compare(before, s.snapshot(), Running), isChangeOfAreas); len(found) > 0 {
		t.Error("it differs from itself:", listing(found))
	}
}

func isChangeOfAreas(d Difference) bool {
	return (d.Kind == Missing || d.Kind == Extra) && strings.HasPrefix(d.Path(), "area[") && strings.HasSuffix(d.Path(), "]") || d.Path() == "process.mm.brk"
}

func TestARunningProcessCanBeRead(t *testing.T) {
	s := startPython(t, t.TempDir())
	s.run(`churn = lambda: (t := threading.Thread(), t.start(), t.join(), p := select.epoll(), [p.register(x) for x in socketpair()], mmap.mmap(-1, 4096))`)
	s.run(`threading.Thread(target=lambda: any(not churn() for _ in iter(int, 1))).start()`)
	var previous, received *Snapshot
	for range 300 {
		taken := new(Snapshot)
		check(t, s.reader.Take(s.pid, taken, Options{}))
		var err error
		received, err = Decode(taken.Encode(nil, previous), received)
		check(t, err)
		if found := Compare(taken, received, Frozen); len(found) != 2*len(taken.Obstacles()) {
			t.Fatal("it changed on the way:", listing(found))
		}
		previous = taken
	}
}

// So many connections are read on several threads. One has become a pipe, whose ends must be read in order.
func TestAnEarlierSnapshotShowsWhichFilesHaveChanged(t *testing.T) {
	s := startPython(t, t.TempDir())
	s.run(`os.closerange(3, 1024); l = create_server(("::1", 7000), family=AF_INET6); p = select.epoll()`)
	s.run(`c = [x for _ in range(300) for x in (create_connection(("::1", 7000)), l.accept()[0])]; [p.register(x) for x in c]`)
	var earlier, later, alone Snapshot
	s.stop()
	check(t, s.reader.Take(s.pid, &earlier, Options{}))
	s.resume()
	s.run(`c[100].send(b"x"); c[200].setsockopt(IPPROTO_TCP, TCP_NODELAY, 1); c[300].close(); r, w = os.pipe()`)
	s.stop()
	check(t, s.reader.Retake(s.pid, &later, Options{}, Earlier{Snapshot: &earlier}))
	check(t, s.reader.Take(s.pid, &alone, Options{}))
	if found := Compare(&later, &alone, Frozen); len(found) > 0 {
		t.Error("it differs from a snapshot that was taken alone:", listing(found))
	}
	var moved, set []int
	first := len(earlier.Files()) - 600
	for i, f := range earlier.Files()[first:] {
		was, is := earlier.VersionOf(&f), later.VersionOf(&later.Files()[first+i])
		if was.Settings != is.Settings {
			set = append(set, i)
		} else if was != is {
			moved = append(moved, i)
		}
	}
	if !slices.Equal(moved, []int{100, 101}) || !slices.Equal(set, []int{200, 300, 301}) {
		t.Errorf("%v have moved on, and %v have other settings", moved, set)
	}
}

// Node asks for a protection key, whether or not the processor has them.
func TestAKeyThatWasRefusedOrFreedMakesNoDifference(t *testing.T) {
	s := startPython(t, t.TempDir())
	before := s.snapshot()
	s.run(`key = libc.syscall(330, 0, 1); key > 0 and call(331, key)`)
	if found := slices.DeleteFunc(Compare(before, s.snapshot(), Running), isChangeOfAreas); len(found) > 0 {
		t.Error("it differs from itself:", listing(found))
	}
}

// CRIU makes a task's sockets before it takes the task's groups and its bound on capabilities.
func TestACopyNeedNotHaveTheGroupsOfASocketThatCRIUMade(t *testing.T) {
	const sockets, credentials = `pair = socketpair()`, `prctl(24, 13); os.setgroups([5])`
	directory := t.TempDir()
	restored, own := startPython(t, directory), startPython(t, directory)
	restored.run(sockets + "; " + credentials)
	own.run(credentials + "; " + sockets)
	if found := slices.DeleteFunc(Compare(restored.snapshot(), own.snapshot(), Frozen), isChangeOfAreas); len(found) > 0 {
		t.Error("the copy differs:", listing(found))
	}
	if len(slices.DeleteFunc(Compare(own.snapshot(), restored.snapshot(), Frozen), isChangeOfAreas)) == 0 {
		t.Error("a copy may have CRIU's credentials in place of the task's")
	}
}

func TestNoProcessEqualsNothing(t *testing.T) {
	r := reader(t)
	ended := exec.Command("true")
	check(t, ended.Run())
	var s Snapshot
	check(t, r.Take(os.Getpid(), &s, Options{}))
	if err := r.Take(ended.Process.Pid, &s, Options{}); !errors.Is(err, ErrGone) {
		t.Errorf("a process that has ended gives %v", err)
	}
	if len(Compare(&s, &s, Frozen)) == 0 {
		t.Error("a snapshot that failed is equal to itself")
	}
	if r.Take(0, &s, Options{}) == nil {
		t.Error("it took a snapshot of process 0")
	}
}
