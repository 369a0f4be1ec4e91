//go:build amd64

package standby

import (
	"os"

	"golang.org/x/sys/unix"
)

// mapFromZeroDevice makes a shared object as Apache does, by mapping /dev/zero, and reports whether it has. Where /dev is mounted
// with noexec such an area may never be executable, and no other way gives that. Forks of the standby inherit the area.
func mapFromZeroDevice(t *Standby, file *targetFile, areas []area) (bool, error) {
	const mayExecute = 1 << 6 // This is VM_MAYEXEC.
	o, a := file.wanted.Object, areas[0]
	if a.Flags&mayExecute != 0 || o.Segment.Exists || o.Memfd.Exists || len(areas) > 1 || a.Base+a.Start != 0 || a.Size() != o.Size {
		return false, nil
	}
	objects := &t.tree.objects
	objects.Lock()
	defer objects.Unlock()
	if objects.all[o] != nil {
		return false, nil
	}
	fd, err := t.stub.call(t.founder, unix.SYS_OPEN, t.stub.place([]byte("/dev/zero")), unix.O_RDWR)
	if err != nil {
		return false, err
	}
	mapArea(t, a, int(fd))
	if _, err := t.stub.call(t.founder, unix.SYS_CLOSE, fd); err != nil {
		return false, err
	}
	made := new(targetObject)
	if made.fd, err = unix.Open(procPath(t.pid, "map_files/%x-%x", a.Start, a.End), unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
		return false, os.NewSyscallError("open", err)
	}
	objects.all[o], file.state = made, whollyMapped
	made.mapping, err = unix.Mmap(made.fd, 0, int(o.Size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return true, os.NewSyscallError("mmap", err)
}
