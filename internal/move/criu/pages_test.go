package criu

import (
	"bytes"
	"errors"
	"io"
	"os"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/internal/move/part/precopy"
)

// dumpPages writes images as CRIU does, and skips some numbers as it does for a mapping without pages.
func dumpPages(images Images, written map[string][]byte) {
	for number := 1; number < 4*pipesAhead; number += 7 {
		written[pagesName(number)] = bytes.Repeat([]byte{byte(number)}, 2*pagePipeSize)
		must(0, os.WriteFile(images.path(pagesName(number)), written[pagesName(number)], 0o600))
	}
}

func newPagePipes(t *testing.T) *pagePipes {
	pages := &pagePipes{images: newImages(t)}
	t.Cleanup(pages.close)
	must(0, pages.grow(pipesAhead))
	return pages
}

func TestPagesNeverRestAtTheSource(t *testing.T) {
	pages, written := newPagePipes(t), map[string][]byte{}
	var sent sync.Map
	must(0, pages.during(func() { dumpPages(pages.images, written) }, func(name string, write func(io.Writer) error) error {
		to := new(bytes.Buffer)
		sent.Store(name, to)
		return write(to)
	}))
	for name, want := range written {
		if got, _ := sent.Load(name); got == nil || !bytes.Equal(got.(*bytes.Buffer).Bytes(), want) {
			t.Errorf("%s was not sent as it was written", name)
		}
	}
}

func TestADumpEndsThoughItsMoveHas(t *testing.T) {
	pages := newPagePipes(t)
	err := pages.during(func() { dumpPages(pages.images, map[string][]byte{}) }, func(string, func(io.Writer) error) error { return io.ErrClosedPipe })
	if !errors.Is(err, io.ErrClosedPipe) {
		t.Error(err)
	}
}

func TestCodeThatCRIUHadBorrowedIsMended(t *testing.T) {
	pid := holder(t)
	must(0, unix.Kill(pid, unix.SIGSTOP))
	must(0, unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	code := must(readFirstCode(Tree{Root: pid}))[0]
	must(0, accessMemory(pid, (*os.File).WriteAt, []byte{^code.Bytes[0]}, code.Address))
	must(0, code.mend(pid))
	if again := must(readFirstCode(Tree{Root: pid}))[0]; again != code {
		t.Errorf("it has %x, want %x", again.Bytes, code.Bytes)
	}
}

// After a move to another kernel, CRIU has put that one's vDSO below all of a process's own code.
func TestTheVDSOIsNotTakenForAProcessesFirstCode(t *testing.T) {
	if !trace.Supported {
		t.Skip("calls cannot be made in other processes here")
	}
	pid := holder(t)
	must(0, unix.Kill(pid, unix.SIGSTOP))
	must(0, unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WSTOPPED, nil))
	before := must(readFirstCode(Tree{Root: pid}))[0]
	var vdso precopy.Span
	for line := range bytes.Lines(must(readProc(procPath(pid, "maps")))) {
		if bytes.HasSuffix(line, []byte("[vdso]\n")) {
			vdso, _ = areaIn(line)
		}
	}
	const low = 0x35000
	must(0, unix.Kill(pid, unix.SIGCONT))
	must(0, trace.Intercept(pid, func(c *trace.Caller) error {
		return c.Insert(unix.SYS_MREMAP, vdso.Start, vdso.Size(), vdso.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, low)
	}))
	if after := must(readFirstCode(Tree{Root: pid}))[0]; after != before {
		t.Errorf("its first code is at %#x, want %#x", after.Address, before.Address)
	}
}
