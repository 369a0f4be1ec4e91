package cli

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

// withoutHardLinks makes linkat fail on this goroutine's thread, as it does on FAT and many network shares.
// The thread ends with the goroutine.
func withoutHardLinks(t *testing.T) {
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_LINKAT, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		t.Skip("cannot filter system calls:", err)
	}
	if _, _, errno := unix.Syscall(unix.SYS_PRCTL, unix.PR_SET_SECCOMP, unix.SECCOMP_MODE_FILTER, uintptr(unsafe.Pointer(&program))); errno != 0 {
		t.Skip("cannot filter system calls:", errno)
	}
}

func TestABackupIsSavedWithoutHardLinksAndReplacesNothing(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "backup")
	withoutHardLinks(t)
	if err := createFile(path, []byte("first")); err != nil {
		t.Fatal(err)
	}
	err := createFile(path, []byte("second"))
	content, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); err == nil || string(content) != "first" || len(files) != 1 {
		t.Errorf("a second save gives %v, and leaves %q in %v", err, content, files)
	}
}
