package namespaces

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// prelude begins each program here. reach says that it has come to a stage, and waits until the test lets it go on.
const prelude = `
import ctypes, fcntl, os, select, signal, socket, struct, sys, threading, time
libc = ctypes.CDLL(None, use_errno=True)
def reach(stage):
    print("at", stage)
    while not os.path.exists(sys.argv[1] + "/" + stage): time.sleep(.01)
`

// A staged task runs a Python program that begins with the prelude.
type staged struct {
	*task
	s   criuSite
	dir string
}

func (s criuSite) stage(program string) staged {
	dir := s.TempDir()
	return staged{s.run(0, "python3", "-uc", prelude+program, dir), s, dir}
}

// said returns what follows a word in its output, on any host.
func (p staged) said(word string) (rest string) {
	p.s.Helper()
	p.s.eventually("the program says "+word, func() (found bool) {
		all := p.stdout.String() + p.stderr.String() + p.s.output(p.id)
		if strings.Contains(all, "Traceback") {
			p.s.Fatal(all)
		}
		_, rest, _ = strings.Cut(all, word)
		rest, _, found = strings.Cut(rest, "\n")
		return found
	})
	return strings.TrimSpace(rest)
}

// at runs f while the program waits at a stage.
func (p staged) at(stage string, f func()) {
	p.s.Helper()
	p.said("at " + stage)
	f()
	p.s.check(os.WriteFile(filepath.Join(p.dir, stage), nil, 0o600))
}

func newStage(t *testing.T) criuSite {
	need(t, "python3")
	if runtime.GOARCH != "amd64" {
		t.Skip("the programs have the system calls' numbers for x86-64")
	}
	t.Parallel()
	return newCRIUSite(t, 0, 1)
}

func TestCRIUCarriesSleepsOn(t *testing.T) {
	s := newStage(t)
	p := s.stage(`
span = lambda seconds: struct.pack("qq", seconds, 0)
def semaphore(seconds):
    libc.sem_init(sem := ctypes.create_string_buffer(32), 0, 0)
    return libc.sem_timedwait(sem, span(int(time.time()) + 1 + seconds))
calls = {
    "sleep": libc.sleep,
    "nanosleep": lambda seconds: libc.syscall(35, span(seconds), None),
    "boottime": lambda seconds: libc.clock_nanosleep(time.CLOCK_BOOTTIME, 0, span(seconds), None),
    "poll": lambda seconds: libc.poll(None, 0, seconds * 1000),
    "endless poll": lambda seconds: libc.poll(None, 0, -1) if seconds > 60 else time.sleep(seconds),
    "futex": lambda seconds: libc.syscall(202, ctypes.byref(ctypes.c_int()), 0, 0, span(seconds)),
    "semaphore": semaphore,
}
early = []
def sleep(name, seconds):
    clock = time.time if name == "semaphore" else time.monotonic
    end = clock() + seconds; result = calls[name](seconds)
    if clock() < end: early.append((name, seconds, result, ctypes.get_errno()))
def start(seconds):
    threads = [threading.Thread(target=sleep, args=(name, seconds), daemon=True) for name in calls]
    for thread in threads: thread.start()
    return threads
start(3600); short = start(2)
watch = libc.inotify_init(); libc.inotify_rm_watch(watch, libc.inotify_add_watch(watch, b"/", 0x400))
reach("unread"); os.close(watch); reach("asleep")
for thread in short: thread.join()
print("early:", early); time.sleep(3600)
`)
	p.at("unread", func() { s.aborts(s.tryMove(p.id, 1), "watches") }) // which is found only after the dump
	p.at("asleep", func() {
		s.move(p.id, 1)
		s.move(p.id, 0)
	})
	if got := p.said("early:"); got != "[]" {
		t.Error("these ended early:", got)
	}
}

func TestCRIUCarriesTimersAndAffinity(t *testing.T) {
	s := newStage(t)
	p := s.stage(`
def timer(flags, period, first):
    fd = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
    libc.timerfd_settime(fd, flags, struct.pack("4q", *divmod(period, 10**9), *divmod(first, 10**9)), None)
    return fd
fired = lambda fd: bool(select.select([fd], [], [], 0)[0])
period = 10**6
periodic = timer(0, period, period); began = time.monotonic_ns()
disarmed, distant, expired = timer(1, 0, 0), timer(1, 0, began + 3600 * 10**9), timer(0, 0, 1)
processor = {max(os.sched_getaffinity(0))}; os.sched_setaffinity(0, processor)
reach("ready")
ticks = sum(struct.unpack("Q", os.read(periodic, 8))[0] for _ in range(3))
print("found:", ticks >= 3, fired(disarmed), fired(distant), fired(expired), os.sched_getaffinity(0) == processor); time.sleep(3600)
`)
	p.at("ready", func() { s.move(p.id, 1) })
	if got, want := p.said("found:"), "True False False True True"; got != want {
		t.Errorf("it found %s, want %s", got, want)
	}
}

func TestCRIURefusesBeforeTheFreeze(t *testing.T) {
	s := newStage(t)
	for program, cause := range map[string]string{
		`libc.syscall(248, b"user", b"k", b"secret", 6, -3)`: "keyrings",
		`threading.Thread(target=lambda: (libc.prctl(38, 1, 0, 0, 0), libc.syscall(446, rules := libc.syscall(444, struct.pack("Q", 256), 8, 0), 0),
			os.close(rules), reach("ready"))).start(); time.sleep(3600)`: "Landlock",
		`libc.prctl(65, 1, 0, 0, 0)`: "PR_SET_MDWE",
		`child = os.fork() or time.sleep(3600); os.setpgid(child, 0); os.kill(child, signal.SIGTSTP); os.waitpid(child, os.WUNTRACED)`: "SIGTSTP",
		`fcntl.fcntl(os.open(sys.argv[1] + "/file", os.O_RDWR | os.O_CREAT), fcntl.F_SETLEASE, fcntl.F_WRLCK)`:                         "lease",
		`libc.syscall(323, 1)`: "userfaultfd",
	} {
		p := s.stage(program + "\nreach('ready')")
		p.at("ready", func() {
			err := s.tryMove(p.id, 1)
			s.aborts(err, cause)
			if strings.Contains(err.Error(), " checkpoint: ") {
				t.Error("it was frozen first:", err)
			}
		})
	}
}
