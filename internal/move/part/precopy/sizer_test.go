package precopy

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestLazilyFreedPagesAreNotCopiedUnlessTheyWereWrittenAgain(t *testing.T) {
	const heapSize, written = 128 << 20, 1 << 20
	for _, advice := range []int{unix.MADV_NOHUGEPAGE, unix.MADV_HUGEPAGE} {
		t.Run(fmt.Sprint("advice ", advice), func(t *testing.T) {
			p := start(t, "puppet")
			processes := []Process{{PID: p.Process.Pid}}
			p.mmap(base, heapSize)
			p.call(unix.SYS_MADVISE, base, heapSize, advice)
			p.call(unix.SYS_MADVISE, base, heapSize, unix.MADV_POPULATE_WRITE)
			sizer := NewSizer(2 * heapSize)
			must(0, sizer.BeforeRound(func() ([]Process, error) { return processes, nil }))
			p.call(unix.SYS_MADVISE, base, heapSize, unix.MADV_FREE)
			p.scribble(base+page, written)
			memory := must(os.Open(procPath(p.Process.Pid, "mem")))
			defer memory.Close()
			before, after := make([]byte, written), make([]byte, written)
			must(memory.ReadAt(before, base+page))

			must(0, sizer.BeforeLastRound(processes))
			if left := sizer.Footprint().Resident; left > heapSize/4 {
				t.Errorf("%d MiB would be copied", left>>20)
			}
			must(memory.ReadAt(after, base+page))
			if !bytes.Equal(before, after) {
				t.Error("pages that were in use have been dropped")
			}
		})
	}
}

func TestSharedMemoryIsNeitherKeptNorFilled(t *testing.T) {
	file := os.NewFile(uintptr(must(unix.MemfdCreate("heap", unix.MFD_CLOEXEC))), "heap")
	defer file.Close()
	must(file.Write(bytes.Repeat([]byte{1}, huge)))
	var opened []*os.File
	pages := must(FollowShared(huge))
	defer pages.Close()
	inTurn := make(chan struct{}, 1)
	changes := must(pages.Scan(func() (*os.File, error) {
		inTurn <- struct{}{}
		defer func() { <-inTurn }()
		opened = append(opened, must(os.Open(fmt.Sprint("/proc/self/fd/", file.Fd()))))
		return opened[len(opened)-1], nil
	}, false))
	must(0, unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, huge))
	got := bytes.Repeat([]byte{2}, huge)
	if !pages.Read(changes.Send, got) || !bytes.Equal(got, make([]byte, huge)) {
		t.Error("a hole is not read as zeros")
	}
	if data := must(dataIn(file, Span{0, huge})); data != nil {
		t.Errorf("the reading has filled %d KiB", data.size()>>10)
	}
	for _, f := range opened {
		if !errors.Is(f.Close(), os.ErrClosed) {
			t.Fatal("the memory is still open")
		}
	}
}
