package criu

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// A service of the target's may bind a path after a claim has found it free, and CRIU would remove that socket too. But it removes
// nothing for one that its image calls external, and otherwise restores such a listener as usual, as it does an idle datagram socket. Its bind then fails if the path has
// been taken, and the move aborts.

const unixEstablished, unixListening, unixExternal = 1, 10, 1 // TCP_ESTABLISHED, TCP_LISTEN, and CRIU's USK_EXTERN

// guardListeners follows take. It frees the paths of a tree's listeners itself, and keeps CRIU from doing so.
func (c *claim) guardListeners(tree Tree, files []socketFile, images Images) error {
	onMachine := map[string]string{}
	for _, f := range files {
		if path := tree.socketPath(f); path != "" && f.BoundAs == "" {
			onMachine[f.Path] = path
		}
	}
	if len(onMachine) == 0 {
		return nil
	}
	guarded, err := plainListeners(images)
	if err != nil {
		return err
	}
	for name := range guarded {
		if onMachine[name] == "" {
			delete(guarded, name)
		} else if err := c.removeUnused(onMachine[name]); err != nil {
			return err
		}
	}
	return editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) error {
		u := e.GetUsk()
		switch {
		case !guarded[unix.ByteSliceToString(u.GetName())]:
		case u.GetState() == unixListening || u.GetType() == unix.SOCK_DGRAM:
			*u.Uflags |= unixExternal
		default: // It is an accepted connection, whose name CRIU uses for nothing else.
			u.Name, u.NameDir, u.Deleted, u.FilePerms = []byte{}, nil, nil, nil
		}
		return nil
	})
}

// plainListeners returns the names that only one listener and its accepted connections have. CRIU would not connect a waiting client
// to an external listener, so it leaves out those that have one. A datagram socket counts as a listener if it is connected to
// nothing, nothing in the tree is connected to it, and it has no unread message, which CRIU would drop.
func plainListeners(images Images) (map[string]bool, error) {
	entries, err := readAllEntries[fdinfo.FileEntry](images.path("files.img"))
	if err != nil {
		return nil, err
	}
	isPeer, bound := map[uint32]bool{}, map[string]int{}
	for _, e := range entries {
		u := e.GetUsk()
		isPeer[u.GetPeer()] = true
		if u.GetState() != unixEstablished || u.GetType() == unix.SOCK_DGRAM || u.GetUflags()&unixExternal != 0 {
			bound[unix.ByteSliceToString(u.GetName())]++
		}
	}
	hasUnread, err := readersOfQueues(images)
	if err != nil {
		return nil, err
	}
	plain := map[string]bool{}
	for _, e := range entries {
		u := e.GetUsk()
		name := unix.ByteSliceToString(u.GetName())
		isIdle := u.GetType() == unix.SOCK_DGRAM && u.GetPeer() == 0 && u.GetUflags() == 0 && !hasUnread[u.GetId()]
		if (u.GetState() == unixListening || isIdle) && !u.GetDeleted() && !isPeer[u.GetIno()] && bound[name] == 1 {
			plain[name] = true
		}
	}
	return plain, nil
}

// removeUnused removes only a socket's file that take has found unused. A newer one may be in the middle of its bind, and look unused too.
func (c *claim) removeUnused(path string) error {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || info.Mode().Type() != fs.ModeSocket { // CRIU's bind fails at any other file.
		return err
	}
	now, err := identify(info)
	if err != nil {
		return err
	}
	if now != c.found[path] {
		return pathTaken(path)
	}
	return os.Remove(path)
}

// noteAnothers follows a failed restore, in the task's network namespace. It finds the paths that were set aside and are in use,
// though that namespace has no socket of their name.
func (c *claim) noteAnothers() error {
	own, err := os.ReadFile("/proc/thread-self/net/unix")
	if err != nil {
		return err
	}
	c.anothers = map[string]bool{}
	for path := range c.aside {
		used, _ := sockets.InUse(path) // It fails if nothing is there.
		c.anothers[path] = used && !bytes.Contains(own, []byte(filepath.Base(path)+"\n"))
	}
	return nil
}
