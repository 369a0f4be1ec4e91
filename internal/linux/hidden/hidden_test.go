package hidden

import (
	"os"
	"slices"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

func newTestProbe(t *testing.T) *Probe {
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil || os.Geteuid() != 0 {
		t.Skip("a probe needs root, and a kernel with BTF")
	}
	p, err := NewProbe(0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = p.Close() })
	return p
}

func TestUnfinishedRequestsOfAIOAreCounted(t *testing.T) {
	threads, err := newTestProbe(t).Threads()
	if err != nil {
		t.Fatal(err)
	}
	var context uint64
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 8, uintptr(unsafe.Pointer(&context)), 0); errno != 0 {
		t.Skip("io_setup:", errno)
	}
	defer unix.Syscall(unix.SYS_IO_DESTROY, uintptr(context), 0, 0) //nolint:errcheck // The test has ended.
	expect := func(unfinished int64, tail uint32) {
		t.Helper()
		all, err := threads[os.Getpid()].AIOContexts()
		if err != nil || !slices.ContainsFunc(all, func(c AIOContext) bool {
			return c.Address == context && c.Limit == 8 && c.Unfinished == unfinished && c.Polls == (unfinished > 0) && c.Tail == tail
		}) {
			t.Fatalf("got %+v and %v, want %d unfinished and %d ended", all, err, unfinished, tail)
		}
	}
	expect(0, 0)
	r, w, _ := os.Pipe()
	defer r.Close()
	const poll = 5 // IOCB_CMD_POLL
	request := &[8]uint64{2: poll | uint64(r.Fd())<<32, 3: unix.POLLIN}
	requests := []*[8]uint64{request, request, request}
	if n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT, uintptr(context), 3, uintptr(unsafe.Pointer(&requests[0]))); n != 3 {
		t.Fatal("io_submit:", errno)
	}
	expect(3, 0)
	if _, err := w.WriteString("!"); err != nil {
		t.Fatal(err)
	}
	if err := threads[os.Getpid()].AwaitAIO(time.Minute); err != nil {
		t.Fatal(err)
	}
	expect(0, 3)
}

func TestOneThreadsKeysAreFound(t *testing.T) {
	p := newTestProbe(t)
	if err := spare.Thread(func() error {
		if _, err := unix.AddKey("user", "k", []byte("secret"), unix.KEY_SPEC_THREAD_KEYRING); err != nil {
			return err
		}
		all, err := p.Threads()
		if own := all[unix.Gettid()]; own.OwnKeys != 1 || own.Landlocked {
			t.Errorf("the thread with a key is %+v", own)
		}
		if first := all[os.Getpid()]; first.ID != os.Getpid() || first.OwnKeys != 0 {
			t.Errorf("the first thread is %+v", first)
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

func TestTheRingOfAProcessThatHasGoneIsEmpty(t *testing.T) {
	if ring, err := (Thread{}).File(3).Ring(); ring != (Ring{}) || err != nil {
		t.Error(ring, err)
	}
}
