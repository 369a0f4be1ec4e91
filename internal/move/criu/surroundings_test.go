package criu

import (
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"testing"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// ownTmpfs mounts one in a namespace that only the test's thread has.
func ownTmpfs(t *testing.T, point string) {
	needRoot(t)
	runtime.LockOSThread() // for good
	must(0, unix.Unshare(unix.CLONE_NEWNS))
	must(0, unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	must(0, unix.Mount("tmpfs", point, "tmpfs", 0, ""))
	t.Cleanup(func() { _ = unix.Unmount(point, unix.MNT_DETACH) })
}

func TestARenameAboveAMountIsAChangeOfMounts(t *testing.T) {
	top := t.TempDir()
	ownTmpfs(t, top)
	must(0, errors.Join(os.MkdirAll(top+"/app/cache", 0o700), os.Mkdir(top+"/other", 0o700)))
	must(0, unix.Mount("tmpfs", top+"/app/cache", "tmpfs", 0, ""))
	// The table shows only what is below the root that it was opened under. Other tests remove their mount points at any time.
	proc, root := must(os.Open("/proc/thread-self")), must(os.Open("/"))
	defer proc.Close()
	defer root.Close()
	must(0, unix.Chroot(top))
	table := os.NewFile(uintptr(must(unix.Openat(int(proc.Fd()), "mountinfo", unix.O_RDONLY|unix.O_CLOEXEC, 0))), "mountinfo")
	defer table.Close()
	must(0, errors.Join(unix.Fchdir(int(root.Fd())), unix.Chroot(".")))
	r := surroundingsReader{mounts: table, points: pointsOf(must(mountinfo.GetMountsFromReader(table, nil)))}
	must(0, os.Rename(top+"/other", top+"/another"))
	must(0, r.checkMounts())
	must(0, os.Rename(top+"/app", top+"/old"))
	if err := r.checkMounts(); !errors.Is(err, errMountsChanged) {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatIsMadeAgainInheritsNoACL(t *testing.T) {
	const owner, namedUser, group, mask, others, nobody = 1, 2, 4, 16, 32, ^uint32(0)
	acl := must(binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Rights uint16
		ID          uint32
	}{{owner, 7, nobody}, {namedUser, 7, 1234}, {group, 0, nobody}, {mask, 7, nobody}, {others, 0, nobody}}))
	top := t.TempDir()
	ownTmpfs(t, top)
	read := func(dir string) node {
		file := must(os.Open(dir))
		defer file.Close()
		return must(readNode(int(file.Fd()), ".", new(int64(smallTmpfs))))
	}
	for _, dir := range []string{top + "/source", top + "/copy"} {
		must(0, os.MkdirAll(dir+"/spool", 0o755))
		must(0, unix.Setxattr(dir+"/spool", "system.posix_acl_default", acl, 0))
	}
	must(0, errors.Join(os.Mkdir(top+"/source/keys", 0o750), os.WriteFile(top+"/source/keys/key", []byte("secret"), 0o640)))
	must(0, os.Rename(top+"/source/keys", top+"/source/spool/keys"))
	wanted := read(top + "/source")
	must(0, wanted.update(top+"/copy", read(top+"/copy"), false))
	if got := read(top + "/copy"); !got.equals(wanted) {
		t.Errorf("the copy is\n%v\nand not\n%v", got, wanted)
	}
}
