package criu

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"github.com/checkpoint-restore/go-criu/v8/rpc"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// A file may lose the name by which it was opened and keep another, as in a maildir. To dump it, CRIU would make a third among
// the source's files. So it is told that the file is external, and its images are then given the name that is left.

// otherNames has those, by CRIU's word for each file.
type otherNames map[string]otherName

type otherName struct {
	path  string
	mount int32
}

// lastNames has what a search has found for each, so that the freeze need not search again.
var lastNames sync.Map

// add reports whether it has found a name for a file, which once had path, among those that move with the task.
func (o otherNames) add(tree Tree, mount *mountinfo.Info, path string, file unix.Statx_t) (bool, error) {
	const mostNames = 100_000
	root, err := openRoot(tree.viewer())
	defer func() { _ = root.Close() }()
	s := nameSearch{root, file, mostNames, func(path string) bool {
		return strings.HasPrefix(path+"/", strings.TrimSuffix(mount.Mountpoint, "/")+"/")
	}}
	if err == nil && tree.own != nil {
		s.isOwn, err = tree.own()
	}
	if err != nil {
		return false, err
	}
	key := fmt.Sprintf("file[%x:%x]", file.Mnt_id, file.Ino)
	last, _ := lastNames.Load(key)
	found, _ := last.(string)
	if !s.isOwn(found) || !s.leadsToFile(found) {
		found = s.below(filepath.Dir(path), "")
	}
	for dir := filepath.Dir(path); found == "" && len(dir) > 1 && s.isOwn(filepath.Dir(dir)); dir = filepath.Dir(dir) {
		found = s.below(filepath.Dir(dir), dir)
	}
	if found != "" {
		o[key] = otherName{found, int32(file.Mnt_id)}
		lastNames.Store(key, found)
	}
	return found != "", nil
}

// A nameSearch looks for a file on its own mount. What it cannot read only leaves the file an obstacle.
type nameSearch struct {
	root *os.File
	file unix.Statx_t
	left int // names
	// isOwn reports whether the target will have a path.
	isOwn func(string) bool
}

func (s *nameSearch) open(path string, flags uint64) (*os.File, error) {
	how := unix.OpenHow{Flags: flags | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	fd, err := unix.Openat2(int(s.root.Fd()), path, &how)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), path), nil
}

func (s *nameSearch) look(in *os.File, name string) (isFile, isDirectory bool) {
	const flags = unix.AT_EMPTY_PATH | unix.AT_SYMLINK_NOFOLLOW | unix.AT_NO_AUTOMOUNT | unix.AT_STATX_DONT_SYNC
	var seen unix.Statx_t
	if unix.Statx(int(in.Fd()), name, flags, unix.STATX_TYPE|unix.STATX_INO|unix.STATX_MNT_ID, &seen) != nil || seen.Mnt_id != s.file.Mnt_id {
		return false, false
	} else if seen.Mode&unix.S_IFMT == unix.S_IFDIR {
		return false, true
	}
	return seen.Ino == s.file.Ino && seen.Dev_major == s.file.Dev_major && seen.Dev_minor == s.file.Dev_minor, false
}

func (s *nameSearch) leadsToFile(path string) bool {
	file, err := s.open(path, unix.O_PATH)
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	is, _ := s.look(file, "")
	return is
}

// below searches a directory, but for a part that has been.
func (s *nameSearch) below(path, searched string) string {
	dir, err := s.open(path, unix.O_DIRECTORY|unix.O_NOATIME)
	if err != nil {
		return ""
	}
	defer func() { _ = dir.Close() }()
	var deeper []string
	names, _ := dir.Readdirnames(max(s.left, 1))
	s.left -= len(names)
	for _, name := range names {
		if next := filepath.Join(path, name); !s.isOwn(next) {
			continue
		} else if isFile, isDirectory := s.look(dir, name); isFile {
			return next
		} else if isDirectory {
			deeper = append(deeper, next)
		}
	}
	for _, next := range deeper {
		if next == searched || s.left <= 0 {
			continue
		} else if found := s.below(next, ""); found != "" {
			return found
		}
	}
	return ""
}

// tell finds them in a tree that CRIU holds, and adds them to the reply to its notice.
func (o otherNames) tell(tree Tree, reply *rpc.CriuReq) error {
	err := o.find(tree)
	for key := range o {
		reply.Opts = cmp.Or(reply.Opts, &rpc.CriuOpts{ImagesDirFd: new(int32(-1))})
		reply.Opts.External = append(reply.Opts.External, key)
	}
	return err
}

// putIn follows the dump.
func (o otherNames) putIn(tree Tree, images Images) error {
	if len(o) == 0 {
		return nil
	}
	return editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) error {
		if name, is := o[e.GetReg().GetName()]; is && e.Reg.GetExt() {
			if e.Reg.Name, e.Reg.Ext = &name.path, nil; tree.Container {
				e.Reg.MntId = &name.mount
			}
		}
		return nil
	})
}
