package inodes

import (
	"os"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// eachSystem runs a test on a disk's file system, a tmpfs and an overlay, in a thread with mounts of its own.
func eachSystem(t *testing.T, test func(t *testing.T, path string)) {
	if os.Geteuid() != 0 {
		t.Skip("BPF needs root")
	}
	for _, system := range []string{"disk", "tmpfs", "overlay"} {
		t.Run(system, func(t *testing.T) {
			top := t.TempDir()
			for _, dir := range []string{"/lower", "/upper", "/work", "/point"} {
				must(0, os.Mkdir(top+dir, 0o700))
			}
			if system != "disk" {
				runtime.LockOSThread() // for good, so that the thread ends with the test
				must(0, unix.Unshare(unix.CLONE_NEWNS))
				must(0, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
				options := map[string]string{"overlay": "lowerdir=" + top + "/lower,upperdir=" + top + "/upper,workdir=" + top + "/work"}
				must(0, unix.Mount(system, top+"/point", system, 0, options[system]))
				defer func() { _ = unix.Unmount(top+"/point", unix.MNT_DETACH) }()
			}
			must(0, os.WriteFile(top+"/point/file", make([]byte, 4096), 0o600))
			test(t, top+"/point/file")
		})
	}
}

func TestAMappingIsCountedWhateverItsProtection(t *testing.T) {
	eachSystem(t, func(t *testing.T, path string) {
		reader := must(os.Open(path))
		defer reader.Close()
		readOnly := must(unix.Mmap(int(reader.Fd()), 0, 4096, unix.PROT_READ, unix.MAP_SHARED))
		defer func() { _ = unix.Munmap(readOnly) }()
		if w := must(At(path)); w.Any() {
			t.Fatalf("a file that is only read has the writers %+v", w)
		}
		writer := must(os.OpenFile(path, os.O_RDWR, 0))
		if w := must(At(path)); w.Opens != 1 || w.Mappings != 0 {
			t.Fatalf("a file that is open has the writers %+v", w)
		}
		page := must(unix.Mmap(int(writer.Fd()), 0, 4096, unix.PROT_NONE, unix.MAP_SHARED))
		writer.Close()
		if w := must(At(path)); w.Mappings != 1 || !must(HeldBy([]int{os.Getpid()})).IsAll(w) || must(HeldBy(nil)).IsAll(w) {
			t.Fatalf("a file that is mapped has the writers %+v, or they are not found to be ours", w)
		}
		must(0, unix.Munmap(page))
		if w := must(At(path)); w.Any() {
			t.Fatalf("a file that was unmapped has the writers %+v", w)
		}
	})
}

func TestAnotherWriterIsToldFromOurs(t *testing.T) {
	eachSystem(t, func(t *testing.T, path string) {
		check := func(wantAll, wantShared bool) {
			t.Helper()
			w, held := must(At(path)), must(HeldBy([]int{os.Getpid()}))
			if held.IsAll(w) != wantAll || held.MayBeShared(w) != wantShared {
				t.Fatalf("of the writers %+v, we are all: %v, and may share one: %v", w, held.IsAll(w), held.MayBeShared(w))
			}
		}
		give := func(f *os.File) (stop func()) {
			cmd := exec.Command("sleep", "1000")
			cmd.ExtraFiles = []*os.File{f}
			must(0, cmd.Start())
			return func() { _, _ = cmd.Process.Kill(), cmd.Wait() }
		}
		ours := must(os.OpenFile(path, os.O_RDWR, 0))
		defer ours.Close()
		twin := must(unix.FcntlInt(ours.Fd(), unix.F_DUPFD_CLOEXEC, 0))
		defer func() { _ = unix.Close(twin) }()
		check(true, false)
		stop := give(ours)
		check(true, true)
		stop()
		theirs := must(os.OpenFile(path, os.O_WRONLY, 0))
		defer give(theirs)()
		theirs.Close()
		check(false, false)
	})
}

func BenchmarkAt(b *testing.B) {
	path := must(os.Executable())
	if _, err := At(path); err != nil {
		b.Skip(err)
	}
	for b.Loop() {
		must(At(path))
	}
}

func BenchmarkHeldBy(b *testing.B) {
	if _, err := HeldBy(nil); err != nil {
		b.Skip(err)
	}
	for b.Loop() {
		must(HeldBy([]int{os.Getpid()}))
	}
}
