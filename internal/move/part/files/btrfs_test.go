package files

import (
	"os"
	"os/exec"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestASubvolumeIsWatchedLikeAnyMount(t *testing.T) {
	if _, err := exec.LookPath("mkfs.btrfs"); err != nil {
		t.Skip(err)
	} else if !isolated(t) {
		return
	}
	dir := fill(t, mount(t, "tmpfs", t.TempDir(), "tmpfs", 0, ""), "a/", "", "b/", "")
	subvolume := func(name string) {
		const create = 0x5000940e // BTRFS_IOC_SUBVOL_CREATE
		var args [4096]byte
		copy(args[8:], name)
		parent, err := os.Open(dir + "/a")
		must(t, err)
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, parent.Fd(), create, uintptr(unsafe.Pointer(&args))); errno != 0 {
			t.Fatal(errno)
		}
		must(t, parent.Close())
	}
	shell(t, dir, "truncate -s 128M disk; mkfs.btrfs -q disk; mount -o loop disk a")
	subvolume("a")
	subvolume("b")
	shell(t, dir, "device=$(findmnt -no SOURCE $PWD/a); mount -o subvol=b $device b; umount a; mount -o subvol=a $device a")
	subvolume("nested")
	fill(t, dir, "a/db/", "", "a/www/page", "", "b/spool/job", "", "b/idle/", "")
	r, err := Record(t.TempDir(), "task")
	must(t, err)
	t.Cleanup(r.Close)
	task := Task{Ledger: Ledger(t.TempDir() + "/task"), Recorder: r, Processes: func() ([]int, error) { return nil, nil }}
	expectRegions(t, task, dir)
	shell(t, dir, "echo >a/db/x; echo >a/nested/x; cat a/www/page; rm b/spool/job")
	fill(t, dir, "b/idle/anothers", "x")
	expectRegions(t, task, dir, "a/db!", "a/nested!", "b/spool!", "a/www: page; ")
}
