//go:build amd64

package standby

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/peek"
)

func (k *task) mustMove() {
	k.Helper()
	if err := k.move(); err != nil {
		k.Fatal(err)
	}
}

func (k *task) mustRefuse(text string) {
	k.Helper()
	err := k.move()
	if refusal, ok := errors.AsType[*Refusal](err); !ok || !strings.Contains(refusal.Error(), text) {
		k.Fatalf("the move gave %v, and not a refusal with %q", err, text)
	}
}

// The first prototype lost eleven of these in silence: uid, chroot, landlock, mdwe, mseal, thp-off, cpu-timer, semaphore,
// pipe-size, socketpair and user-timeout. Package kernelstate's tests show that the witness alone would find each.
func TestEachKindIsCarriedOrRefused(t *testing.T) {
	program := compile(t, "kinds")
	for _, row := range []struct{ kind, shows, refusal string }{
		{kind: "plain", shows: "0"},
		{kind: "uid", shows: "2565534"},
		{kind: "thp-off", shows: "1"},
		{kind: "semaphore", shows: "1"},
		{kind: "pipe-size", shows: "1248576"},
		{kind: "user-timeout", shows: "5000"},
		{kind: "closed-pair", shows: "-1"},
		{kind: "unconnected", shows: "10"},
		{kind: "limits", shows: "239977"},
		{kind: "duplicate", shows: "33"},
		{kind: "timerfd", shows: "1701"},
		{kind: "signals", shows: "42"},
		{kind: "waits", shows: "0"},
		{kind: "clock", shows: "1"},
		{"chroot", "-1", "changed its root"},
		{"landlock", "-1", "Landlock"},
		{"mdwe", "1", "of its memory"},
		{"mseal", "-1", "has the flags"},
		{kind: "cpu-timer", shows: "900"},
		{kind: "socketpair", shows: "1"},
		{"seccomp", "0", "Seccomp"},
		{kind: "posix-timer", shows: "0"},
		{kind: "alarm", shows: "0"},
		{kind: "inotify", shows: "0"},
		{kind: "child", shows: "0"},
		{kind: "deleted-file", shows: "0"},
		{kind: "shared-memory", shows: "0"},
		{"stack-in-a-file", "0", "robust mutexes"},
		{"locks", "12", "failed in the standby"}, // The source still holds them, on the same file.
	} {
		t.Run(row.kind, func(t *testing.T) {
			k := start(t, program, row.kind)
			k.beforeRelease = k.compareMemory
			for moves := 0; ; moves++ {
				if got := k.ask(); got != row.shows {
					t.Fatalf("after %d moves it shows %s, and not %s", moves, got, row.shows)
				}
				if moves == 2 {
					break
				}
				if row.refusal == "" {
					k.mustMove()
				} else {
					k.mustRefuse(row.refusal)
				}
			}
			k.closeClients()
			check(k.dial())
			k.ask()
		})
	}
}

func TestLocksAreTakenOnTheTargetsOwnFile(t *testing.T) {
	k := startUnder(t, func(how *syscall.ProcAttr) { how.Sys.Cloneflags |= unix.CLONE_NEWNS }, compile(t, "kinds"), "locks")
	k.ask()
	check(os.WriteFile(k.dir+"/copy", nil, 0o600))
	k.prepare = func() error {
		check(unix.Unshare(unix.CLONE_NEWNS))
		check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
		return unix.Mount(k.dir+"/copy", k.dir+"/locked", "", unix.MS_BIND, "")
	}
	k.mustMove()
	if got := k.ask(); got != "12" {
		t.Errorf("its locks show as %s", got)
	}
}

func TestASlowLaunchDoesNotSetTheClocksBack(t *testing.T) {
	k := start(t, compile(t, "kinds"), "clock")
	k.ask()
	k.prepare = func() error {
		time.Sleep(2 * longestClockWait)
		return nil
	}
	k.mustMove()
	if k.ask() != "1" {
		t.Error("its clock has gone back, or far forward")
	}
}

// A write to a dropped page takes two faults, and between them the page is new and yet marked as unwritten.
func TestAFreezeBetweenTheFaultsOfAWriteLosesNothing(t *testing.T) {
	k := start(t, compile(t, "kinds"), "dropper")
	k.ask()
	k.beforeFreeze = func() { k.ask() }
	k.beforeRelease = k.compareMemory
	for range 8 {
		k.mustMove()
	}
}

func TestAChangeAfterTheRoundsIsRefusedInTheFreeze(t *testing.T) {
	k := start(t, compile(t, "kinds"), "late-mdwe")
	k.ask()
	k.beforeFreeze = func() { k.ask() }
	k.mustRefuse("of its memory")
	k.ask()
}

func TestATaskStaysStoppedUntilItsCallerHasChangedItsMemory(t *testing.T) {
	k := start(t, compile(t, "kinds"), "late-mdwe") // The freeze refuses it before it comes to the pages.
	k.ask()
	k.beforeFreeze = func() { k.ask() }
	isAwaited := false
	k.source.AwaitMemory = func() error {
		isAwaited = strings.Contains(string(must(os.ReadFile(procPath(k.pid, "status")))), "(tracing stop)")
		return nil
	}
	k.mustRefuse("of its memory")
	if !isAwaited {
		t.Error("the task ran on while its caller may have been writing to it")
	}
}

// No kind knows of these. The first are the process's own, and are found before it is stopped.
func TestTheWitnessFindsWhatNoKindLists(t *testing.T) {
	program := compile(t, "kinds")
	for _, row := range []struct {
		kind, member string
		inRounds     bool
	}{
		{"early-kill", "thread[1].flags", true},
		{"own-host-name", "thread[1].nsproxy.uts_ns", true},
		{"semaphore-undo", "thread[1].semaphore_undo", true},
		{"owners-signal", "fd[4].f_owner", false},
	} {
		t.Run(row.kind, func(t *testing.T) {
			k := start(t, program, row.kind)
			k.ask()
			var frozen bool
			k.beforeFreeze = func() { frozen = true }
			k.mustRefuse(row.member)
			if frozen == row.inRounds {
				t.Errorf("the move came to its freeze: %v", frozen)
			}
			k.ask()
		})
	}
}

func TestUnreadDataIsCarried(t *testing.T) {
	k := start(t, compile(t, "churn"), "1")
	k.ask()
	k.whileStopped = func() {
		must(k.clients[0].WriteString("\n"))
		eventually(t, "the question has arrived", func() bool { return must(unix.IoctlGetInt(descriptorOf(k.clients[0]), unix.SIOCOUTQ)) == 0 })
	}
	k.mustMove()
	if got := k.exchange(k.clients[0], ""); got != "2 0" {
		t.Errorf("the answer is %q", got)
	}
}

func TestUnacknowledgedDataNeedsTheCallersGuard(t *testing.T) {
	k := start(t, compile(t, "kinds"), "flood")
	k.ask()
	check(k.dial())
	k.clients[0].Close()
	k.clients = k.clients[1:]
	eventually(t, "the task has filled its client's window", func() bool {
		return slices.ContainsFunc(must(peek.OfProcess[fileRecord](k.engine.files, k.pid)), func(r fileRecord) bool {
			return claimsConnection(&r) && r.Socket.Connection.Written != r.Socket.Connection.Acked && r.Socket.Connection.SendWindow == 0
		})
	})
	k.mustRefuse("unacknowledged data")
	k.source.BeforeRepair = func() error { return nil }
	k.mustMove()
	check(k.clients[0].SetDeadline(time.Now().Add(eventTimeout)))
	got := make([]byte, 8<<20)
	must(io.ReadFull(k.clients[0], got))
	for i, b := range got {
		if b != byte(i%251) {
			t.Fatalf("byte %d of the stream is %d", i, b)
		}
	}
}

func TestOneEngineMovesManyTasksAtOnce(t *testing.T) {
	program := compile(t, "churn")
	for i := range 2 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			k := start(t, program, fmt.Sprint(i))
			k.beforeRelease = k.compareMemory
			for range 2 {
				k.ask()
				k.mustMove()
			}
			k.ask()
		})
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(b []byte) (int, error) { return f(b) }

func TestChurnLosesNothing(t *testing.T) {
	seed := seedOf(t)
	random := rand.New(rand.NewPCG(seed, 0))
	k := start(t, compile(t, "churn"), fmt.Sprint(seed))
	k.beforeRelease = k.compareMemory
	k.ask()
	for range 6 {
		k.abort = random.IntN(4) == 0
		k.mustMove()
		k.ask()
	}
}

func TestACutStreamLeavesOnlyTheSource(t *testing.T) {
	k := start(t, compile(t, "kinds"), "waits")
	k.ask()
	errCut := errors.New("the link is cut")
	for writes := 0; ; writes += 1 + writes/8 {
		left := writes
		k.link = func(to io.Writer) io.Writer {
			return writerFunc(func(b []byte) (int, error) {
				if left--; left < 0 {
					return 0, errCut
				}
				return to.Write(b)
			})
		}
		err := k.move()
		if got := k.ask(); got != "0" {
			t.Fatalf("%s waits failed after a cut at write %d", got, writes)
		}
		if err == nil {
			return
		}
		if !errors.Is(err, errCut) {
			t.Fatal(err)
		}
	}
}

// TestMain also serves as a mover: the random test's, or one that kills itself after so many writes in the freeze.
func TestMain(m *testing.M) {
	if part := os.Getenv(moverVariable); part != "" {
		serveAsMover(part)
		return
	}
	pid, err := strconv.Atoi(os.Getenv("STANDBY_TEST_SOURCE"))
	if err != nil {
		check(unix.CloseRange(3, 1<<20, unix.CLOSE_RANGE_CLOEXEC)) // A task must not inherit what the tests have.
		os.Exit(m.Run())
	}
	left := must(strconv.Atoi(os.Getenv("STANDBY_TEST_WRITES")))
	die := func() { check(unix.Kill(os.Getpid(), unix.SIGKILL)) }
	var frozen bool
	source := must(must(Open()).NewSource(pid, writerFunc(func(b []byte) (int, error) {
		if frozen && left == 0 {
			die()
		}
		left -= int(number(frozen))
		return len(b), nil
	}), SourceOptions{}))
	check(source.Converge(context.Background()))
	frozen = true
	check(source.Freeze())
	die()
}

func TestAMoverThatIsKilledInTheFreezeLeavesTheSourceRunning(t *testing.T) {
	k := start(t, compile(t, "churn"), "1")
	k.ask()
	writes := rand.IntN(9)
	mover := exec.Command(os.Args[0])
	mover.Env = []string{fmt.Sprint("STANDBY_TEST_SOURCE=", k.pid), fmt.Sprint("STANDBY_TEST_WRITES=", writes)}
	if out, err := mover.CombinedOutput(); err == nil || err.Error() != "signal: killed" {
		t.Fatalf("the mover that was to die at write %d ended with %v: %s", writes, err, out)
	}
	k.ask()
	k.mustMove()
	k.ask()
}

// BenchmarkFreeze reports the time from the stop of the source until the standby has been let go. Both ends share this
// machine, and the agents' part of a move is not counted.
func BenchmarkFreeze(b *testing.B) {
	// A busy connection is used between the last round and the freeze.
	redis := func(connections, busy int) func(*testing.B) {
		return func(b *testing.B) {
			k := start(b, must(exec.LookPath("redis-server")), "--port", "7000", "--protected-mode", "no", "--maxclients", "10100", "--save", "", "--logfile", "/dev/null")
			for range connections - 1 {
				check(k.dial())
			}
			k.source.BeforeRepair = func() error { return nil }
			k.beforeFreeze = func() {
				for _, client := range k.clients[:busy] {
					check(client.SetDeadline(time.Now().Add(eventTimeout)))
					must(client.WriteString("PING\r\n"))
					must(io.ReadFull(client, make([]byte, len("+PONG\r\n"))))
					check(unix.SetsockoptInt(descriptorOf(client), unix.SOL_TCP, unix.TCP_QUICKACK, 1))
				}
			}
			measureFreeze(b, k, func() {
				k.count++
				if got := k.exchange(k.clients[connections-1], "INCR n\r\n"); got != fmt.Sprint(":", k.count) {
					b.Fatalf("the answer to question %d is %q", k.count, got)
				}
			})
		}
	}
	b.Run("redis", redis(1, 0))
	b.Run("redis-1000-connections", redis(1000, 0))
	b.Run("redis-1000-busy-connections", redis(1000, 1000))
	b.Run("redis-10000-connections", redis(10_000, 0))
	b.Run("redis-10000-busy-connections", redis(10_000, 10_000))
	b.Run("jvm-200-threads", func(b *testing.B) {
		// Both copies share /tmp here, so the source's lock on its counters' file would keep the standby from that.
		k := start(b, must(exec.LookPath("java")), "-Xmx256m", "-XX:-UsePerfData", must(os.Getwd())+"/testdata/Counter.java")
		measureFreeze(b, k, func() { k.ask() })
	})
}

func measureFreeze(b *testing.B, k *task, ask func()) {
	var freezes []float64
	ask()
	for b.Loop() {
		k.mustMove()
		ask()
		freezes = append(freezes, float64(k.lastFreeze)/float64(time.Millisecond))
	}
	slices.Sort(freezes)
	b.ReportMetric(freezes[len(freezes)/2], "median-ms")
	b.ReportMetric(freezes[len(freezes)-1], "worst-ms")
}

// BenchmarkHardWriter moves a task that writes several times as fast as its link, so only the throttle lets it converge.
func BenchmarkHardWriter(b *testing.B) {
	const bytesPerSecond = 250 << 20
	k := start(b, compile(b, "kinds"), "writer")
	k.link = func(to io.Writer) io.Writer {
		return writerFunc(func(data []byte) (int, error) {
			pause := unix.NsecToTimespec(int64(len(data)) * int64(time.Second) / bytesPerSecond)
			_ = unix.Nanosleep(&pause, nil) // The runtime's sleeps last a millisecond.
			return to.Write(data)
		})
	}
	measureFreeze(b, k, func() { k.ask() })
}
