package peek

import (
	"errors"
	"io"
	"os"
	"slices"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"
)

// OfProcess runs an iterator over one process, and returns the records that it writes. T must have no pointers.
// It finds nothing if the process has gone. Before Linux 6.1, the kernel runs it over every process.
func OfProcess[T any](iterator *ebpf.Program, pid int) ([]T, error) {
	return OfProcessInto[T](nil, iterator, pid)
}

// OfProcessInto is OfProcess, and uses the room of an earlier result.
func OfProcessInto[T any](room []T, iterator *ebpf.Program, pid int) ([]T, error) {
	return iterate(room, iterator, [4]uint32{1: uint32(pid)})
}

// OfThread is like OfProcess, for one thread.
func OfThread[T any](iterator *ebpf.Program, tid int) ([]T, error) {
	return iterate[T](nil, iterator, [4]uint32{0: uint32(tid)})
}

// Call runs a program from [Builder.LoadCallable] with a record as its context, which the program may change. T must have no
// pointers.
func Call[T any](program *ebpf.Program, record *T) error {
	request := struct {
		program uint32
		_       [9]uint32
		size, _ uint32
		context *T
		_       [3]uint64
	}{program: uint32(program.FD()), size: uint32(unsafe.Sizeof(*record)), context: record}
	_, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_PROG_TEST_RUN, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errno != 0 {
		return os.NewSyscallError("bpf", errno)
	}
	return nil
}

// iterate takes a filter for which the library has no option.
func iterate[T any](room []T, iterator *ebpf.Program, only [4]uint32) ([]T, error) {
	request := struct {
		program, _, kind, _ uint32
		only                *[4]uint32
		size                uintptr
	}{program: uint32(iterator.FD()), kind: unix.BPF_TRACE_ITER, only: &only, size: unsafe.Sizeof(only)}
	fd, _, errno := unix.Syscall(unix.SYS_BPF, unix.BPF_LINK_CREATE, uintptr(unsafe.Pointer(&request)), unsafe.Sizeof(request))
	if errno != 0 {
		return nil, os.NewSyscallError("bpf", errno)
	}
	attached, err := link.NewFromFD(int(fd))
	if err != nil {
		return nil, err
	}
	defer func() { _ = attached.Close() }()
	records, err := attached.(*link.Iter).Open()
	if err != nil {
		return nil, err
	}
	defer func() { _ = records.Close() }()
	return readRecords(room, records)
}

// readRecords reads straight into its result, which may be megabytes. The kernel gives at most 32 KiB at a time.
func readRecords[T any](room []T, from io.Reader) ([]T, error) {
	size := int(unsafe.Sizeof(*new(T)))
	all := slices.Grow(room[:0], 2+4096/size)
	all = all[:cap(all)]
	for filled := 0; ; {
		if filled == len(all)*size {
			all = append(all, make([]T, len(all))...)
		}
		n, err := from.Read(unsafe.Slice((*byte)(unsafe.Pointer(&all[0])), len(all)*size)[filled:])
		filled += n
		if errors.Is(err, io.EOF) {
			return all[:filled/size], nil
		}
		if err != nil {
			return all[:filled/size], err
		}
	}
}
