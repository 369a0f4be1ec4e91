package precopy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/trace"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func init() { runtime.LockOSThread() } // so that the thread which a tracker borrows is a busy one

func TestMain(m *testing.M) {
	switch os.Args[0] {
	case "puppet":
		obey()
	case "restorer":
		awaitRequest()
	case "spinner":
		go obey()
		spin()
	case "mover":
		go obey()
		harass(must(strconv.Atoi(os.Args[1])))
	}
	m.Run()
}

// obey makes the system calls that it reads, and prints their results.
func obey() {
	for in := bufio.NewReader(os.Stdin); ; {
		var c [7]uintptr
		if _, err := fmt.Fscan(in, &c[0], &c[1], &c[2], &c[3], &c[4], &c[5], &c[6]); err != nil {
			os.Exit(0)
		}
		result, _, errno := unix.Syscall6(c[0], c[1], c[2], c[3], c[4], c[5], c[6])
		fmt.Println(result, int(errno))
	}
}

// spin fails if its registers change, or its signals are blocked.
func spin() {
	for {
		sum, steps := uint64(0), 20_000+rand.Uint64N(9)
		for i := range steps {
			sum += i
		}
		var blocked unix.Sigset_t
		err := unix.Nanosleep(&unix.Timespec{Nsec: 1000}, nil)
		if _ = unix.PthreadSigmask(unix.SIG_BLOCK, nil, &blocked); sum != steps*(steps-1)/2 || blocked.Val[0] != 0 || err != nil && !errors.Is(err, unix.EINTR) {
			panic(fmt.Sprint(sum, steps, blocked, err))
		}
	}
}

// harass begins to track a process again and again, and throttles it.
func harass(pid int) {
	s, percent := NewSource(Options{}), new(atomic.Int64)
	must(s.Scan([]Process{{PID: pid}}))
	percent.Store(50)
	go s.Throttle(context.Background(), percent)
	for fmt.Println(len(s.trackers), 0); ; {
		u, _ := openUserfault(pid)
		_ = u.Close()
	}
}

// A puppet is a process that makes the calls which a test gives it.
type puppet struct {
	*testing.T
	*exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

// base is where a puppet has its memory.
const base, size = 0x5400_4000_0000 + 64<<30, 8 << 20

func start(t *testing.T, args ...string) *puppet {
	if os.Geteuid() != 0 {
		t.Skip("tracking needs root")
	} else if _, err := loadKernel(); err != nil || checkTracking() != nil {
		t.Skip(err, checkTracking())
	}
	p := &puppet{T: t, Cmd: &exec.Cmd{Path: "/proc/self/exe", Args: args, Stderr: os.Stderr}}
	p.in, p.out = must(p.StdinPipe()), bufio.NewReader(must(p.StdoutPipe()))
	must(0, p.Start())
	t.Cleanup(p.kill)
	return p
}

func (p *puppet) kill() {
	_ = p.Process.Kill()
	_ = p.Wait()
}

func (p *puppet) result() (result uint64) {
	p.Helper()
	var errno unix.Errno
	if _, err := fmt.Fscan(p.out, &result, &errno); err != nil || errno != 0 {
		p.Fatal(err, errno)
	}
	return result
}

func (p *puppet) call(words ...any) uint64 {
	p.Helper()
	fmt.Fprintln(p.in, append(words, 0, 0, 0, 0, 0, 0)[:7]...)
	return p.result()
}

func (p *puppet) mmap(at, size uint64) {
	p.call(unix.SYS_MMAP, at, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_FIXED|unix.MAP_NORESERVE)
}

func (p *puppet) scribble(at, size uint64) {
	for done := uint64(0); done < size; {
		done += p.call(unix.SYS_GETRANDOM, at+done, size-done)
	}
}

// A mirror copies a puppet to a stage.
type mirror struct {
	*puppet
	source *Source
	stage  Stage
}

func newMirror(t *testing.T) *mirror {
	t.Parallel()
	m := &mirror{puppet: start(t, "puppet"), source: NewSource(Options{})}
	t.Cleanup(m.source.Close)
	t.Cleanup(m.stage.Close)
	m.mmap(base, size)
	m.scribble(base, size)
	return m
}

func (m *mirror) processes() []Process { return []Process{{PID: m.Process.Pid}} }

// round calls between once it has scanned.
func (m *mirror) round(between func()) {
	var stream bytes.Buffer
	r := must(m.source.Scan(m.processes()))
	// On a busy machine the puppet can be too slow to stop. A move then has more rounds too.
	for r.Early && m.source.failures[m.Process.Pid].why != nil {
		must(0, r.Send(m.Context(), &stream))
		must(0, m.stage.Receive(&stream))
		time.Sleep(time.Until(m.source.failures[m.Process.Pid].next))
		r = must(m.source.Scan(m.processes()))
	}
	between()
	must(0, r.Send(m.Context(), &stream))
	must(0, m.stage.Receive(&stream))
}

// expectEqual compares the puppet's memory from base on, after a last round. It returns that round's bytes there.
func (m *mirror) expectEqual() (sent uint64) {
	m.Helper()
	must(0, m.Process.Signal(unix.SIGSTOP))
	for errors.Is(unix.Waitid(unix.P_PID, m.Process.Pid, nil, unix.WSTOPPED, nil), unix.EINTR) {
	}
	var stream, staged bytes.Buffer
	must(m.source.Freeze(m.processes()))
	layout := must(m.source.SendRest(m.Context(), &stream))
	if why := m.source.GaveUp(); why != nil {
		m.Fatal("it gave up:", why)
	}
	sent = uint64(stream.Len())
	must(0, m.stage.Receive(&stream))
	got, want := make([]byte, size), make([]byte, size)
	for _, a := range layout[0].Areas {
		for _, s := range must(m.stage.Drain(layout[0], a.Staged, &staged)) {
			if data := staged.Next(int(s.Size())); (Span{base, base + size}).Meets(s) {
				copy(got[s.Start-base:], data)
			}
		}
	}
	must(m.source.trackers[m.Process.Pid].mem.ReadAt(want, base))
	if !bytes.Equal(got, want) {
		m.Error("the stage differs")
	}
	return sent
}

func TestEveryChangeReachesTheStage(t *testing.T) {
	const half, away = size / 2, base + 1<<30
	move := func(p *puppet, from, to uint64) {
		p.call(unix.SYS_MREMAP, from, half, half, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to)
	}
	nothing := func(*puppet) {}
	for name, steps := range map[string][2]func(*puppet){
		"a write":     {nothing, func(p *puppet) { p.scribble(base+5, 1) }},
		"freed pages": {nothing, func(p *puppet) { p.call(unix.SYS_MADVISE, base+page, huge, unix.MADV_DONTNEED) }},
		"a new area":  {func(p *puppet) { p.mmap(base, half) }, func(p *puppet) { p.scribble(base+page, page) }},
		"a move away and back": {func(p *puppet) { move(p, base, away) }, func(p *puppet) {
			p.scribble(away, page)
			move(p, away, base)
			p.scribble(base+half, page)
		}},
		"two areas that change places": {nothing, func(p *puppet) {
			move(p, base, away)
			move(p, base+half, base)
			move(p, away, base+half)
		}},
		"a time without access": {
			func(p *puppet) { p.call(unix.SYS_MPROTECT, base, half, unix.PROT_NONE) },
			func(p *puppet) { p.call(unix.SYS_MPROTECT, base, half, unix.PROT_READ) },
		},
		"growth beyond its place": {nothing, func(p *puppet) { p.mmap(base+size, 6<<30) }},
	} {
		// Each step comes before a round, in one, or before the freeze.
		for first := range 5 {
			for second := first; second < 5; second += 1 + first%2 {
				t.Run(fmt.Sprint(name, " ", first, second), func(t *testing.T) {
					m := newMirror(t)
					at := func(moment int) {
						for i, due := range []int{first, second} {
							if due == moment {
								steps[i](m.puppet)
							}
						}
					}
					for round := range 2 {
						at(2 * round)
						m.round(func() { at(2*round + 1) })
					}
					at(4)
					m.scribble(base+size-page, page)
					m.expectEqual()
				})
			}
		}
	}
}

func TestAnUnchangedPageIsSentOnce(t *testing.T) {
	m := newMirror(t)
	m.mmap(base+size, 8*size)
	m.scribble(base+size, 8*size)
	if m.round(func() {}); m.expectEqual() > 4*size {
		t.Error("it was sent again")
	}
}

func TestATaskThatMayClearItsMarksIsGivenUp(t *testing.T) {
	m := newMirror(t)
	m.round(func() {})
	m.call(unix.SYS_USERFAULTFD, userfaultFlags)
	if m.round(func() {}); !strings.Contains(fmt.Sprint(m.source.GaveUp()), "userfaultfd") {
		t.Error("got", m.source.GaveUp())
	}
	if kept := must(m.stage.store.data(Arena)); kept != nil {
		t.Error("the target still has", kept)
	}
}

// A ring's own memory stands for a buffer of direct I/O: the kernel pins it, and writes to it whenever the test likes.
func TestAWriteToAPinnedPageReachesTheStage(t *testing.T) {
	for name, advice := range map[string]int{"small pages": unix.MADV_NOHUGEPAGE, "huge pages": unix.MADV_HUGEPAGE} {
		t.Run(name, func(t *testing.T) {
			const rings, requests, scratch = base + huge + 5*page, base + 3*huge - page, base + size
			m := newMirror(t)
			m.mmap(base, size+page)
			m.call(unix.SYS_MADVISE, base, size, advice)
			m.scribble(base, size)
			memory := must(os.OpenFile(procPath(m.Process.Pid, "mem"), os.O_RDWR, 0))
			defer memory.Close()
			const ownMemory, noArray = 1 << 14, 1 << 16 // IORING_SETUP_NO_MMAP and IORING_SETUP_NO_SQARRAY
			setup := [15]uint64{1: ownMemory | noArray, 9: requests, 14: rings}
			must(memory.WriteAt(make([]byte, page), rings))
			must(memory.WriteAt(make([]byte, page), requests)) // A request of zeros does nothing.
			must(memory.WriteAt(bytesOf(setup[:]), scratch))
			ring := m.call(unix.SYS_IO_URING_SETUP, 1, scratch)
			must(memory.ReadAt(bytesOf(setup[:]), scratch))
			must(memory.WriteAt([]byte{1}, rings+int64(setup[5]>>32))) // This is the tail of the submissions.
			m.round(func() {})
			m.round(func() {})
			if m.call(unix.SYS_IO_URING_ENTER, ring, 1) != 1 {
				t.Fatal("the ring has taken no request")
			}
			if sent := m.expectEqual(); sent > 4*size {
				t.Errorf("the freeze has sent %d MiB", sent>>20)
			}
		})
	}
}

func TestAProcessThatEndsInARoundLeavesTheOthersTracked(t *testing.T) {
	m := newMirror(t)
	for i := range 40 {
		brief := start(t, "puppet")
		brief.mmap(base, size)
		brief.scribble(base, size)
		both := append(m.processes(), Process{PID: brief.Process.Pid, OwnID: 1})
		for rounds := 0; rounds == 0 || len(m.source.trackers) == 2; rounds++ {
			if rounds == 1 {
				time.AfterFunc(time.Duration(i)*100*time.Microsecond, func() { _ = brief.Process.Kill() })
			}
			var stream bytes.Buffer
			must(0, must(m.source.Scan(both)).Send(t.Context(), &stream))
			must(0, m.stage.Receive(&stream))
		}
		if why := m.source.GaveUp(); why != nil {
			t.Fatal("it gave up:", why)
		}
	}
	m.expectEqual()
}

func TestAProcessThatCannotBeTrackedIsReported(t *testing.T) {
	m := newMirror(t)
	must(0, spare.Thread(func() error {
		must(trace.Seize(m.Process.Pid)) // as a debugger would
		m.round(func() {})
		return nil
	}))
	if must(m.source.Freeze(m.processes())); !strings.Contains(fmt.Sprint(m.source.GaveUp()), "could not be tracked") {
		t.Error("got", m.source.GaveUp())
	}
}

func TestAnOutsidersWriteIsNotMissed(t *testing.T) {
	m := newMirror(t)
	m.round(func() {})
	mem := must(os.OpenFile(procPath(m.Process.Pid, "mem"), os.O_WRONLY, 0))
	must(mem.WriteAt([]byte("through /proc"), base))
	must(0, mem.Close())
	m.round(func() {})
	m.expectEqual()
}

// The writer takes hold of a page, and then waits for its own data.
func TestAnOutsidersSlowWriteIsNotMissed(t *testing.T) {
	m := newMirror(t)
	m.round(func() {})
	data := must(unix.Mmap(-1, 0, page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS))
	fd, _, _ := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	faults, written := &userfault{File: os.NewFile(fd, "userfaultfd")}, make(chan int)
	const register, missing = 0xc020aa00, 1
	must(0, errors.Join(faults.begin(), faults.call(register, uint64(uintptr(unsafe.Pointer(&data[0]))), page, missing, 0)))
	go func() {
		written <- must(unix.ProcessVMWritev(m.Process.Pid, []unix.Iovec{{Base: &data[0], Len: page}}, []unix.RemoteIovec{{Base: base, Len: page}}, 0))
	}()
	must(faults.Read(make([]byte, 32)))
	m.round(func() {})
	m.round(func() {})
	must(0, faults.Close())
	<-written
	m.expectEqual()
}

func TestProcShowsTheSettingsOfAreasToo(t *testing.T) {
	t.Parallel()
	const local = 4 // MPOL_LOCAL
	for want, call := range map[string][]any{"": {unix.SYS_GETPID}, "mbind": {unix.SYS_MBIND, base, page, local}, "mseal": {unix.SYS_MSEAL, base, page}} {
		p := start(t, "puppet")
		p.mmap(base, size)
		p.call(call...)
		if fast, slow := must(AreaSetting(p.Process.Pid)), must(areaSettingInProc(p.Process.Pid)); fast != want || slow != want {
			t.Errorf("after %q the kernel shows %q, and /proc %q", want, fast, slow)
		}
	}
}

func TestAreasAreFoundWithoutAFilterToo(t *testing.T) {
	t.Parallel()
	p := start(t, "puppet")
	p.mmap(base, size)
	ours := func(all []area) []area { return slices.DeleteFunc(all, func(a area) bool { return a.Start != base }) }
	want := ours(must(areasOf(p.Process.Pid, 0)))
	if got := ours(must(areasAmongAll(must(loadAreas()), want[0].memory))); !slices.Equal(got, want) {
		t.Errorf("found %x, and not %x", got, want)
	}
}

func TestAProcessOutlivesAMoverThatIsKilled(t *testing.T) {
	p := start(t, "spinner")
	p.mmap(base, size)
	p.scribble(base, size)
	random, tracked := rand.New(rand.NewPCG(1, 2)), uint64(0)
	for range 20 {
		mover := start(t, "mover", fmt.Sprint(p.Process.Pid))
		tracked += mover.result()
		time.Sleep(time.Duration(random.IntN(12_000)) * time.Microsecond)
		mover.kill()
		p.scribble(base, page)
		state := string(must(os.ReadFile(procPath(p.Process.Pid, "status")))) + string(must(os.ReadFile(procPath(p.Process.Pid, "smaps"))))
		if strings.Contains(state, "stop") || strings.Contains(state, " uw ") {
			t.Fatal("it is still stopped or tracked")
		}
		p.awaitSleeps()
	}
	if tracked == 0 {
		t.Error("it was never tracked")
	}
	if err := must(loadKernel()).checkNoPins(p.Process.Pid); err != nil {
		t.Error("it", err)
	}
}

// awaitSleeps waits until the first thread has gone round its own loop again.
func (p *puppet) awaitSleeps() {
	sleeps := func() uint64 {
		return sizeIn(must(os.ReadFile(procPath(p.Process.Pid, "status"))), "voluntary_ctxt_switches") >> 10
	}
	for before := sleeps(); sleeps() < before+10; time.Sleep(time.Millisecond) {
		p.call(unix.SYS_GETPID)
	}
}

func FuzzReceive(f *testing.F) {
	first := Span{Arena.Start, Arena.Start + page}
	f.Add(appendFrame(append(appendFrame(nil, opPut, first), make([]byte, page)...), opDrop, first))
	f.Fuzz(func(t *testing.T, stream []byte) {
		var stage Stage
		defer stage.Close()
		if stage.Receive(bytes.NewReader(stream)) == nil && len(stream) > 0 && stage.Receive(bytes.NewReader(stream[:len(stream)-1])) == nil {
			t.Error("a stream that was cut short passed")
		}
	})
}
