//go:build amd64

package standby

import (
	"errors"
	"fmt"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// stubCode makes the calls of a list at r12 until a negative number. Each has eight words, with its result last.
var stubCode = []byte{
	0x49, 0x8b, 0x04, 0x24, 0x48, 0x85, 0xc0, 0x78, 0x2b, // next: mov rax, [r12]; test rax, rax; js end
	0x49, 0x8b, 0x7c, 0x24, 8, 0x49, 0x8b, 0x74, 0x24, 16, 0x49, 0x8b, 0x54, 0x24, 24, // rdi, rsi and rdx
	0x4d, 0x8b, 0x54, 0x24, 32, 0x4d, 0x8b, 0x44, 0x24, 40, 0x4d, 0x8b, 0x4c, 0x24, 48, // r10, r8 and r9
	0x0f, 0x05, 0x49, 0x89, 0x44, 0x24, 56, 0x49, 0x83, 0xc4, 64, 0xeb, 0xcc, // syscall; keep rax; add r12, 64; jmp next
	0xcc, // end: int3
}

// forkCode makes a call that starts a process. The caller then stops. The child waits for its own tracer, and gives up after a minute.
var forkCode = []byte{
	0x0f, 0x05, 0x48, 0x85, 0xc0, 0x75, 0x17, // syscall; test rax, rax; jnz end
	0xb8, unix.SYS_POLL, 0, 0, 0, 0x31, 0xff, 0x31, 0xf6, 0xba, 0x60, 0xea, 0, 0, 0x0f, 0x05, // poll(0, 0, 60000)
	0xb8, unix.SYS_EXIT, 0, 0, 0, 0x0f, 0x05, // exit(0)
	0xcc, // end: int3
}

const (
	pageSize       = 4096
	highestAddress = 1<<47 - pageSize
	// The stub lies above what V8 and Go choose at random, and below what the kernel does. The vDSO passes through parkAddress.
	stubAddress, stubSize, parkAddress = 0x6a5a_0000_0000, 64 << 20, stubAddress + stubSize
	// These are offsets in the stub.
	stubInstruction, stubFork, stubList, stubData = 39, 64, pageSize, 48 << 20
	// stubMask blocks all but the signal with which the stub ends, since the kernel would reset a blocked one's handler.
	stubMask = math.MaxUint64 &^ (1 << (unix.SIGTRAP - 1))
)

// reserved is the addresses that the source must not use.
var reserved = precopy.Span{Start: stubAddress, End: parkAddress + 1<<20}

type listedCall struct {
	trace.Call
	result int64
}

// anyResult accepts every result that is not an error, and anyOutcome an error too.
const anyResult, anyOutcome = -1, -2

// A stub has a standby's threads make many system calls at one stop. Its list is in memory that the mover shares.
type stub struct {
	shared []byte
	list   []listedCall
	// expected has the result that each call in the list must give.
	expected []int64
	// started are the threads that run, and the next call that is added follows theirs in the list.
	started  []int
	first    int
	dataUsed int
	overflow bool
	regs     unix.PtraceRegs
}

// newStub takes the address of an instruction that makes a system call. In a fork, it replaces the stub of the forker.
func newStub(pid, pidfd int, instruction uint64) (*stub, error) {
	s := new(stub)
	if err := errors.Join(unix.PtraceGetRegs(pid, &s.regs), trace.Thread(pid).SetMask(stubMask)); err != nil {
		return nil, err
	}
	s.regs.Orig_rax = math.MaxUint64
	fd, err := s.step(pid, instruction, trace.NewCall(unix.SYS_MEMFD_CREATE, s.regs.Rsp)) // Any string names it, as argc does.
	if err != nil {
		return nil, err
	}
	err = borrow(pidfd, int(fd), func(own int) (err error) {
		if err := unix.Ftruncate(own, stubSize); err != nil {
			return os.NewSyscallError("ftruncate", err)
		}
		s.shared, err = unix.Mmap(own, 0, stubSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		return os.NewSyscallError("mmap", err)
	})
	if err != nil {
		return nil, err
	}
	copy(s.shared, stubCode)
	copy(s.shared[stubFork:], forkCode)
	s.list = unsafe.Slice((*listedCall)(unsafe.Pointer(&s.shared[stubList])), (stubData-stubList)/unsafe.Sizeof(listedCall{}))[:0]
	const all = unix.PROT_READ | unix.PROT_WRITE | unix.PROT_EXEC
	if _, err := s.step(pid, instruction, trace.NewCall(unix.SYS_MMAP, stubAddress, stubSize, all, unix.MAP_SHARED|unix.MAP_FIXED, fd)); err != nil {
		s.close()
		return nil, err
	}
	s.regs.Rip, s.regs.Rsp = stubAddress, stubAddress+stubList-8 // No code uses the stack, which only names a fork's stub.
	return s, nil
}

// calling returns the registers with which an instruction makes a call.
func (s *stub) calling(instruction uint64, c trace.Call) unix.PtraceRegs {
	r := s.regs
	r.Rip, r.Rax, r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9 = instruction, c.Number, c.Args[0], c.Args[1], c.Args[2], c.Args[3], c.Args[4], c.Args[5]
	return r
}

// step makes one call by a single step. The thread then stops as for a signal, so the kernel will restart whatever call
// its next registers show.
func (s *stub) step(tid int, instruction uint64, c trace.Call) (uint64, error) {
	return s.callAt(tid, instruction, c, unix.PtraceSingleStep)
}

// fork has a thread make a call that starts a process, and returns the result.
func (s *stub) fork(tid int, c trace.Call) (uint64, error) {
	return s.callAt(tid, stubAddress+stubFork, c, func(tid int) error { return unix.PtraceCont(tid, 0) })
}

func (s *stub) callAt(tid int, instruction uint64, c trace.Call, resume func(tid int) error) (uint64, error) {
	r := s.calling(instruction, c)
	if err := unix.PtraceSetRegs(tid, &r); err != nil {
		return 0, err
	}
	if err := resume(tid); err != nil {
		return 0, err
	}
	if err := awaitStop(tid, unix.SIGTRAP); err != nil {
		return 0, err
	}
	if err := unix.PtraceGetRegs(tid, &r); err != nil {
		return 0, err
	}
	return r.Rax, checkResult(listedCall{c, int64(r.Rax)}, anyResult)
}

// remove unmaps the stub, by the last call that the standby makes for its mover.
func (s *stub) remove(tid int) error {
	_, err := s.step(tid, stubAddress+stubInstruction, trace.NewCall(unix.SYS_MUNMAP, stubAddress, stubSize))
	return err
}

func (s *stub) close() { _ = unix.Munmap(s.shared) }

func (s *stub) add(number uint64, args ...uint64) { s.expect(anyResult, number, args...) }

func (s *stub) expect(result int, number uint64, args ...uint64) {
	if len(s.list) == cap(s.list) {
		s.overflow = true
		return
	}
	s.list = append(s.list, listedCall{Call: trace.NewCall(number, args...)})
	s.expected = append(s.expected, int64(result))
}

// place returns the standby's address of a copy of data, with a zero after it. The copy lasts until the calls are made.
func (s *stub) place(data []byte) uint64 {
	at := stubData + s.dataUsed
	if at+len(data) >= stubSize {
		s.overflow = true
		return 0
	}
	copy(s.shared[at:], data)
	s.shared[at+len(data)] = 0
	s.dataUsed += (len(data) + 8) &^ 7
	return stubAddress + uint64(at)
}

func (s *stub) placeWords(words ...uint64) uint64 {
	return s.place(unsafe.Slice((*byte)(unsafe.Pointer(&words[0])), 8*len(words)))
}

// start has a thread begin the calls that were added since the last start. Several threads may run at once.
func (s *stub) start(tid int) error {
	if len(s.list) == s.first && !s.overflow {
		return nil
	}
	s.add(math.MaxUint64)
	if s.overflow {
		return refuse("it takes more calls than a round has room for")
	}
	regs := s.regs
	regs.R12 = stubAddress + stubList + uint64(s.first)*uint64(unsafe.Sizeof(listedCall{}))
	s.first = len(s.list)
	s.started = append(s.started, tid)
	if err := unix.PtraceSetRegs(tid, &regs); err != nil {
		return os.NewSyscallError("ptrace", err)
	}
	return os.NewSyscallError("ptrace", unix.PtraceCont(tid, 0))
}

// finish waits for the threads that were started, and checks their calls' results.
func (s *stub) finish() error {
	defer s.reset()
	for _, tid := range s.started {
		if err := awaitStop(tid, unix.SIGTRAP); err != nil {
			return err
		}
	}
	for i, c := range s.list {
		if err := checkResult(c, s.expected[i]); err != nil {
			return err
		}
	}
	return nil
}

func (s *stub) reset() {
	s.list, s.expected, s.started, s.first, s.dataUsed = s.list[:0], s.expected[:0], s.started[:0], 0, 0
}

func (s *stub) run(tid int) error {
	if err := s.start(tid); err != nil {
		return err
	}
	return s.finish()
}

// call has a thread make one call, after those that have been added, and returns its result.
func (s *stub) call(tid int, number uint64, args ...uint64) (uint64, error) {
	result, err := s.callExpecting(anyResult, tid, number, args)
	return uint64(result), err
}

// try is call for one that may fail. It returns an error's number as a negative result.
func (s *stub) try(tid int, number uint64, args ...uint64) (int64, error) {
	return s.callExpecting(anyOutcome, tid, number, args)
}

func (s *stub) callExpecting(expected, tid int, number uint64, args []uint64) (int64, error) {
	at := len(s.list)
	s.expect(expected, number, args...)
	if err := s.run(tid); err != nil {
		return 0, err
	}
	return s.list[:at+1][at].result, nil
}

// exit ends a thread, which first forgets the addresses that the kernel would write to.
func (s *stub) exit(tid, code int) error {
	defer s.reset()
	s.add(unix.SYS_SET_TID_ADDRESS, 0)
	s.add(unix.SYS_SET_ROBUST_LIST, 0, robustListSize)
	s.add(unix.SYS_EXIT, uint64(code))
	if err := s.start(tid); err != nil {
		return err
	}
	return awaitEnd(tid)
}

// awaitEnd collects a thread. The end of a whole process then passes to its parent.
func awaitEnd(tid int) error {
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(tid, &status, unix.WALL, nil)
		if err == nil && status.Stopped() {
			return fmt.Errorf("a thread of the standby has status %#x, and should have ended", status)
		}
		if !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("wait4", err)
		}
	}
}

func checkResult(c listedCall, expected int64) error {
	if expected == anyOutcome {
		return nil
	}
	if c.result < 0 {
		return refuse("system call %d%#x failed in the standby: %v", c.Number, c.Args, unix.Errno(-c.result))
	}
	if expected != anyResult && c.result != expected {
		return refuse("system call %d%#x gave %d in the standby, and not %d", c.Number, c.Args, c.result, expected)
	}
	return nil
}

// awaitStop never collects a thread's end, so that the standby's id stays its own until it is killed.
func awaitStop(tid int, signal unix.Signal) error {
	stop, err := trace.Thread(tid).Wait()
	if err != nil {
		return fmt.Errorf("wait for the standby: %w", err)
	}
	if stop.Signal() != signal {
		return fmt.Errorf("the standby got the signal %q", stop.Signal())
	}
	return nil
}
