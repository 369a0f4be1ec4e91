package hidden

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/spare"
)

func TestOneThreadsKeysAreFound(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/btf/vmlinux"); err != nil || os.Geteuid() != 0 {
		t.Skip("a probe needs root, and a kernel with BTF")
	}
	p, err := NewProbe(0)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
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
