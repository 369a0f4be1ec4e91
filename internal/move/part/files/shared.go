package files

import (
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A proof lets a target tell whether its path leads to the very file that the source's does. Equal names, sizes or
// contents show nothing: a copy has them too.
type proof struct {
	// Under one kernel, the device and the inode settle it.
	Boot string `json:"boot"`
	Dev  uint64 `json:"dev"`
	Ino  uint64 `json:"ino"`
	// Bell is a byte of the directory that such a target locks, so that the source stops sending what it would ignore.
	Bell int64 `json:"bell,omitempty"`
	// Probe is a file with a random name, which the source has just made in a directory on remote storage.
	Probe string `json:"probe,omitempty"`
	// Handle is the server's address and its name for the file, where no probe can be made.
	Handle string `json:"handle,omitempty"`
}

var bootID = sync.OnceValues(func() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
})

// An offer is the source's side of a proof.
type offer struct {
	proof
	dir   string
	owner status   // of dir
	bell  *os.File // dir, if there is a bell
}

func dirOf(path string, s status) string {
	if s.isDir() {
		return path
	}
	return filepath.Dir(path)
}

func newOffer(path string, s status, m *mountinfo.Info) (o offer, err error) {
	o = offer{proof: proof{Dev: s.dev, Ino: s.ino}, dir: dirOf(path, s)}
	if o.Boot, err = bootID(); err != nil {
		return o, err
	}
	if !isRemote(m) {
		return o, nil
	}
	if o.owner, err = stat(o.dir); err != nil {
		return o, err
	}
	name := movePrefix + rand.Text()
	if o.withRights(func() error { return os.WriteFile(filepath.Join(o.dir, name), nil, 0o600) }) == nil {
		o.Probe = name
	} else {
		o.Handle = serversHandle(path, m)
	}
	return o, nil
}

// listen lets the target answer.
func (o *offer) listen() (err error) {
	o.Bell = 1 + mathrand.Int64N(1<<62)
	o.bell, err = os.OpenFile(o.dir, unix.O_DIRECTORY, 0)
	return err
}

// withRights tries again as the directory's owner, since servers seldom trust root.
func (o offer) withRights(f func() error) error {
	if err := f(); !errors.Is(err, os.ErrPermission) {
		return err
	}
	result := make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that the thread ends here
		result <- errors.Join(unix.Setfsgid(int(o.owner.gid)), unix.Setfsuid(int(o.owner.uid)), f())
	}()
	return <-result
}

// serversHandle returns nothing unless the file system's handles come from its server.
func serversHandle(path string, m *mountinfo.Info) string {
	handle, _, err := unix.NameToHandleAt(atCwd, path, 0)
	if err != nil || !strings.HasPrefix(m.FSType, "nfs") && m.FSType != "ceph" {
		return ""
	}
	server := m.Source
	for option := range strings.SplitSeq(m.VFSOptions, ",") {
		if strings.HasPrefix(option, "addr=") {
			server += "," + option
		}
	}
	return fmt.Sprintf("%s %x", server, handle.Bytes())
}

// answered reports whether the target has said that it shares the files.
func (o offer) answered() bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: o.Bell, Len: 1}
	return o.bell != nil && unix.FcntlFlock(o.bell.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK && lock.Start == o.Bell
}

func (o *offer) withdraw() (err error) {
	if o.bell != nil {
		err = o.bell.Close()
	}
	if o.Probe != "" {
		err = o.withRights(func() error { return os.RemoveAll(filepath.Join(o.dir, o.Probe)) })
	}
	o.bell, o.Probe = nil, ""
	return err
}

// holds reports whether the file at a path with no links is the source's.
func (p proof) holds(path string, mounts func() (mountTable, error)) (bool, error) {
	s, err := lstat(path)
	if absent(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if boot, err := bootID(); err != nil || boot == p.Boot && s.inode == (inode{p.Dev, p.Ino}) {
		return err == nil, err
	}
	if strings.HasPrefix(p.Probe, movePrefix) && !strings.Contains(p.Probe, "/") {
		probe, err := lstat(filepath.Join(dirOf(path, s), p.Probe))
		return err == nil && probe.mount == s.mount, nil
	}
	if p.Handle == "" {
		return false, nil
	}
	table, err := mounts()
	return err == nil && p.Handle == serversHandle(path, table.of(s)), err
}

// ring answers a proof that holds, until the result is closed.
func (p proof) ring(path string) (*os.File, error) {
	s, err := lstat(path)
	if err != nil || p.Bell <= 0 {
		return nil, err
	}
	dir, err := os.Open(dirOf(path, s))
	if err != nil {
		return nil, err
	}
	return dir, os.NewSyscallError("fcntl", unix.FcntlFlock(dir.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: p.Bell, Len: 1}))
}
