package criu

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/tests/known"
)

var killStride = flag.Int("kill-stride", 9, "kill CRIU at one in this many of its calls")

// A test that changes its namespaces must not get the first thread, which /proc/self shows to all the others.
func init() { runtime.LockOSThread() }

// sleepers starts the program of that name, and returns its first process and all that can be seen of it.
func sleepers(t *testing.T, flags ...string) (root int, state string) {
	if _, err := exec.LookPath("criu"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root, and CRIU on PATH")
	}
	program := filepath.Join(t.TempDir(), "sleepers")
	if out, err := exec.Command("gcc", append(flags, "-pthread", "-o", program, "testdata/sleepers.c")...).CombinedOutput(); err != nil {
		t.Fatal(err, string(out))
	}
	runtime.LockOSThread() // which then ends with the test
	must(0, unix.Unshare(unix.CLONE_NEWNS|unix.CLONE_NEWNET))
	must(0, unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""))
	must(0, netlink.LinkSetUp(must(netlink.LinkByName("lo"))))
	job := exec.Command(program)
	job.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	must(0, job.Start())
	t.Cleanup(func() { _, _ = unix.Kill(-job.Process.Pid, unix.SIGKILL), job.Wait() })
	return job.Process.Pid, stateOf(job.Process.Pid)
}

const notAsleep = "they do not all sleep:\n"

// stateOf waits until all three threads sleep, and describes them.
func stateOf(root int) (state string) {
	wanted := regexp.MustCompile(`(?m)^(Name|State|TracerPid|SigPnd|ShdPnd|SigBlk|SigIgn|SigCgt):.*\n`)
	for began := time.Now(); strings.Count(state, "sleeper\nState:\tS") < 3; time.Sleep(time.Millisecond) {
		if must(listZombies(root)) != nil || time.Since(began) > time.Minute {
			return notAsleep + state
		}
		state = ""
		for _, pid := range must(tree(root)) {
			for _, tid := range must(threadsOf(pid)) {
				status, _ := readProc(procPath(tid, "status"))
				state += strings.Join(wanted.FindAllString(string(status), -1), "")
			}
		}
	}
	for _, pid := range must(tree(root)) {
		saved := trace.Saved{PID: pid}
		must(0, saved.SaveAreas())
		state += fmt.Sprintf("%x\n%s", saved.Code, must(readProc(procPath(pid, "maps"))))
	}
	must(0, eachDescriptor(Tree{Root: root}, func(d descriptor) error {
		return d.borrow(func(fd int) error {
			state += fmt.Sprint("\n", d.number, " ", d.name)
			for _, o := range [][2]int{{unix.SOL_SOCKET, unix.SO_PEEK_OFF}, {unix.SOL_SOCKET, unix.SO_REUSEADDR}, {unix.IPPROTO_TCP, unix.TCP_REPAIR}} {
				value, _ := unix.GetsockoptInt(fd, o[0], o[1])
				state += fmt.Sprint(" ", value)
			}
			return nil
		})
	}))
	return state
}

// registersOf describes those of a tree whose brake is on.
func registersOf(tree Tree) (text string) {
	for _, p := range tree.still {
		for _, c := range tree.brake.notes[p.pid].Saved.Threads {
			const xmmStart, xmmEnd = 160, 416
			c.Regs.Orig_rax = 0 // which becomes restart_syscall
			text += fmt.Sprintf("%x %x\n", c.Regs, c.Vectors[xmmStart:xmmEnd])
		}
	}
	return text
}

func cacheKernel(t *testing.T) {
	must(0, unix.Mount("run", "/run", "tmpfs", 0, "")) // where CRIU keeps what it learns of the kernel
	must(0, criuCommand(t.Context(), "check").Run())
}

func letGo(t *testing.T, b *brake, root int) {
	resumeSleeps(b.mend(t.Context(), root))
	must(0, b.release(root))
}

// dumpUntil kills CRIU just before the nth of its calls that may bear on the tree. It reports whether there were so many.
// It calls before just then.
func dumpUntil(t *testing.T, root, n int, before func(), inherited ...*os.File) (killed bool) {
	images := Images{dir: scratch(filepath.Join(t.TempDir(), "dump"))}
	must(0, errors.Join(images.create(dumpSettings), extendSettings(images, images.WorkDir(), "")))
	options := programOptions(images)
	options.Pid, options.LeaveRunning = new(int32(root)), new(true)
	criu, result := must(startWorker(inherited)), make(chan error, 1)
	defer criu.end()
	must(0, criu.begin(rpc.CriuReqType_DUMP, options))
	var dumped atomic.Bool
	bearing := []uint64{unix.SYS_PTRACE, unix.SYS_WAIT4, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_RECVMSG, unix.SYS_SETSOCKOPT}
	_ = trace.Intercept(criu.pid, func(c *trace.Caller) (err error) { // which cannot let go of what it has killed
		go func() {
			result <- criu.finish(images.dir.path(logName), func(n *rpc.CriuNotify, _ *rpc.CriuReq) error {
				dumped.CompareAndSwap(false, n.GetScript() == dumpedNotice)
				return nil
			})
		}()
		for ; err == nil; err = c.Next() {
			if !slices.Contains(bearing, c.Pending().Number) {
				continue
			} else if n--; n < 0 {
				killed = true
				before()
				return unix.Kill(criu.pid, unix.SIGKILL)
			}
		}
		return err
	})
	if err := <-result; !killed && !dumped.Load() {
		t.Fatal("the dump has failed by itself: ", err)
	}
	return killed
}

func TestATreeIsAsItWasWheneverCRIUIsKilled(t *testing.T) {
	t.Parallel()
	root, state := sleepers(t)
	cacheKernel(t)
	notes, registers := filepath.Join(t.TempDir(), "brake"), ""
	for n, killed := 0, true; killed; n += *killStride {
		tree, first, next := Tree{Root: root}, &brake{path: notes}, &brake{path: notes}
		must(0, errors.Join(first.apply(&tree), tree.settleDescriptors(), first.noteDescriptors(tree), first.noteSockets(tree)))
		must(first.seized(tree))
		if now := registersOf(tree); n > 0 && now != registers {
			t.Fatalf("before call %d the registers are\n%swere\n%s", n, now, registers)
		}
		registers, killed = registersOf(tree), dumpUntil(t, root, n, func() {})
		must(0, errors.Join(first.file.Close(), next.load())) // as if the supervisor had died too
		letGo(t, next, root)
		if now := stateOf(root); now != state {
			t.Fatalf("after a kill at call %d:\n%s\nbefore:\n%s", n, now, state)
		} else if !killed {
			t.Log("a dump makes fewer calls than", n)
		}
	}
}

func TestABrakeThatAnotherHasLiftedRewindsNothing(t *testing.T) {
	t.Parallel()
	root, state := sleepers(t)
	tree, b := Tree{Root: root}, new(brake)
	must(0, errors.Join(b.apply(&tree), unix.Kill(root, unix.SIGCONT)))
	if _, err := b.seized(tree); !errors.Is(err, trace.ErrContinued) {
		t.Error("the dump would go on:", err)
	}
	if letGo(t, b, root); stateOf(root) != state {
		t.Errorf("now:\n%s\nbefore:\n%s", stateOf(root), state)
	}
}

func TestABrakeNeedsNoXSAVE(t *testing.T) {
	defer func(has bool) { cpu.X86.HasOSXSAVE = has }(cpu.X86.HasOSXSAVE)
	cpu.X86.HasOSXSAVE = false
	root, state := sleepers(t)
	b := new(brake)
	must(0, b.apply(&Tree{Root: root}))
	if size := b.notes[root].Saved.Threads[0].VectorsSize; size != 512 {
		t.Error("it has saved more than FXSAVE does:", size)
	}
	if letGo(t, b, root); stateOf(root) != state {
		t.Errorf("now:\n%s\nbefore:\n%s", stateOf(root), state)
	}
}

func TestASleepIsFoundThatWasJustAboutToGoOn(t *testing.T) {
	t.Parallel()
	root, _ := sleepers(t)
	must(0, stopProcess(root))
	must(0, spare.Thread(func() error { // it does as the kernel would after a SIGCONT
		var regs unix.PtraceRegs
		thread := must(trace.Seize(root))
		stop := must(thread.Wait())
		must(0, unix.PtraceGetRegs(root, &regs))
		regs.Rax, regs.Orig_rax, regs.Rip = unix.SYS_RESTART_SYSCALL, ^uint64(0), regs.Rip-trace.CallSize
		return thread.Release(&regs, stop)
	}))
	must(awaitStop(root, time.Minute))
	tree, b := Tree{Root: root}, new(brake)
	must(0, b.apply(&tree))
	if found := must(readSleeps(tree, must(b.seized(tree)))); len(found) != 3 {
		t.Errorf("the sleeps of three threads are %+v", found)
	}
}

func TestASleepIsCarriedOnThoughTheLastMoverDiedInDoingSo(t *testing.T) {
	t.Parallel()
	root, before := sleepers(t)
	call := must(callOf(root))
	tree, b := Tree{Root: root}, new(brake)
	must(0, b.apply(&tree))
	sleeps := must(readSleeps(tree, must(b.seized(tree))))
	b.mend(t.Context(), root)
	s := sleeps[slices.IndexFunc(sleeps, func(s sleep) bool { return s.tid == root })]
	must(0, spare.Thread(func() error { // it takes carryOn's first steps
		var regs unix.PtraceRegs
		thread := must(trace.Seize(root))
		stop := must(thread.Wait())
		must(0, unix.PtraceGetRegs(root, &regs))
		regs.Rax, regs.Orig_rax, regs.Rip = s.Call, ^uint64(0), regs.Rip-trace.CallSize
		must(0, s.shorten(thread, &regs, time.Hour))
		return thread.Release(&regs, stop)
	}))
	must(awaitStop(root, time.Minute))
	resumeSleeps(sleeps)
	must(0, b.release(root))
	if after := stateOf(root); after != before {
		t.Fatalf("it was\n%s\nand is\n%s", before, after)
	}
	_, wanted, _ := strings.Cut(call, " ") // the call itself has become restart_syscall
	if _, got, _ := strings.Cut(must(callOf(root)), " "); got != wanted {
		t.Errorf("its arguments were %s, and are %s", wanted, got)
	}
}

// continueAndKill sends SIGCONT to a tree just as its CRIU is killed, and mends it. inSecond says whether it sends that only while
// CRIU has the second thread, or only at other times.
func continueAndKill(t *testing.T, root, n int, inSecond bool) (killed, continued bool) {
	tree, b := Tree{Root: root}, new(brake)
	must(0, errors.Join(b.apply(&tree), tree.settleDescriptors(), b.noteDescriptors(tree), b.noteSockets(tree)))
	must(b.seized(tree))
	killed = dumpUntil(t, root, n, func() {
		if continued = inSecond == slices.ContainsFunc(must(threadsOf(root)), func(tid int) bool {
			return tid != root && strings.Contains(string(must(readProc(procPath(tid, "status")))), "SigBlk:\tffff")
		}); continued {
			must(0, unix.Kill(-root, unix.SIGCONT))
		}
	})
	letGo(t, b, root)
	return killed, continued
}

func TestATreeOutlivesASIGCONTAndAKilledCRIU(t *testing.T) {
	t.Parallel()
	for n, killed := 0, true; killed; n += 2**killStride - 1 {
		root, _ := sleepers(t, "-DHARDY")
		if n == 0 {
			cacheKernel(t)
		}
		killed, _ = continueAndKill(t, root, n, false)
		if now := stateOf(root); strings.HasPrefix(now, notAsleep) {
			t.Fatalf("after a kill at call %d %s", n, now)
		}
	}
}

func TestATreeOutlivesASIGCONTAndACRIUKilledInItsSecondThread(t *testing.T) {
	t.Parallel()
	root, _ := sleepers(t, "-DHARDY")
	cacheKernel(t)
	var symptom error
	for range 5 { // since dumps differ a little in their calls
		for n, killed := 0, true; killed && symptom == nil; n++ {
			var continued bool
			if killed, continued = continueAndKill(t, root, n, true); strings.HasPrefix(stateOf(root), notAsleep) {
				if symptom = fmt.Errorf("the process died after a kill at call %d", n); !continued {
					t.Fatal(symptom, "alone")
				}
			} else if !continued {
				n += 4 // CRIU has the thread for longer than that
			}
		}
	}
	known.Fails(t, "killed-dump-can-still-disturb-a-task", symptom)
}

func TestASIGCONTAndAKilledCRIUEndNoSleep(t *testing.T) {
	t.Parallel()
	root, _ := sleepers(t)
	cacheKernel(t)
	var symptom error
	for n, killed := 0, true; killed && symptom == nil; n += *killStride {
		if killed, _ = continueAndKill(t, root, n, false); strings.HasPrefix(stateOf(root), notAsleep) {
			symptom = fmt.Errorf("a thread woke after a kill at call %d", n)
		}
	}
	known.Fails(t, "killed-dump-can-still-disturb-a-task", symptom)
}

func TestAKilledCRIULeavesNoProcess(t *testing.T) {
	t.Parallel()
	root, _ := sleepers(t)
	cacheKernel(t)
	ours, theirs, err := os.Pipe()
	must(0, err)
	dumpUntil(t, root, 0, func() {}, theirs)
	must(0, errors.Join(theirs.Close(), ours.SetReadDeadline(time.Now().Add(time.Minute))))
	if _, err := io.ReadAll(ours); errors.Join(err, ours.Close()) != nil {
		t.Error("one still has its descriptors:", err)
	}
}

func TestAThreadThatHasRunWithCRIUsMaskIsNotRewound(t *testing.T) {
	t.Parallel()
	root, state := sleepers(t)
	b := new(brake)
	must(0, b.apply(&Tree{Root: root}))
	for i := range b.notes[root].Saved.Threads {
		b.notes[root].Saved.Threads[i].Regs.Rip = 0 // as out of date as can be
	}
	must(0, spare.Thread(func() error {
		thread, mask := must(trace.Seize(root)), ^uint64(1<<(unix.SIGTRAP-1))
		stop := must(thread.Wait())
		if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SETSIGMASK, uintptr(root), 8, uintptr(unsafe.Pointer(&mask)), 0, 0); errno != 0 {
			return errno
		}
		return errors.Join(thread.Detach(stop), unix.Kill(root, unix.SIGCONT))
	}))
	if letGo(t, b, root); stateOf(root) != state {
		t.Errorf("now:\n%s\nbefore:\n%s", stateOf(root), state)
	}
}
