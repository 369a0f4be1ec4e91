package lab

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Disk is the directory of an ext4 file system on an image of its own, whose power can be cut. It needs root.
type Disk string

// OwnMounts runs this program again in a mount namespace of its own, so that no Disk can outlive it. It returns only there.
func OwnMounts() error {
	const mark = "PERCH_AUDIT_OWN_MOUNTS"
	if os.Getenv(mark) != "" {
		return nil
	}
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	return syscall.Exec(unshare, append([]string{"unshare", "--mount", self}, os.Args[1:]...), append(os.Environ(), mark+"=1"))
}

// Format makes the disk, empty, and mounts it.
func (d Disk) Format() error {
	if err := os.Mkdir(string(d), 0o700); err != nil {
		return err
	}
	if err := command("mkfs.ext4", "-q", string(d)+".img", "1G"); err != nil {
		return err
	}
	return d.mount()
}

// mount puts off the journal's own commits, so that only a sync saves anything.
func (d Disk) mount() error {
	return command("mount", "-o", "loop,commit=600,noauto_da_alloc", string(d)+".img", string(d))
}

// Sync saves all that has been written.
func (d Disk) Sync() error { return d.with(unix.Syncfs) }

// Reboot loses all that has not been synced. Nothing may have a file open.
func (d Disk) Reboot() error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	if err := d.with(func(fd int) error { return unix.IoctlSetPointerInt(fd, shutdown, noLogFlush) }); err != nil {
		return fmt.Errorf("shut %s down: %w", d, err)
	}
	err := unix.Unmount(string(d), 0)
	for tries := 0; errors.Is(err, unix.EBUSY) && tries < 100; tries++ { // a child holds our descriptors until its exec
		time.Sleep(10 * time.Millisecond)
		err = unix.Unmount(string(d), 0)
	}
	if err != nil {
		return fmt.Errorf("unmount %s: %w", d, err)
	}
	return d.mount()
}

func (d Disk) with(f func(fd int) error) error {
	dir, err := os.Open(string(d))
	if err != nil {
		return err
	}
	return errors.Join(f(int(dir.Fd())), dir.Close())
}

func command(name string, args ...string) error {
	if text, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", name, err, text)
	}
	return nil
}
