package files

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

const accessList = "system.posix_acl_access"

// isAlias reports whether a name is XFS's second one for an ACL. To set or remove it there changes the ACL, and elsewhere it
// is a plain attribute that would outlast the ACL. So a target never touches it. A source still sends it, and a digest
// counts it, since a target of release 0.6 removes any that was not sent, and its ledgers have such digests.
func (x xattr) isAlias() bool {
	return x.name == "trusted.SGI_ACL_FILE" || x.name == "trusted.SGI_ACL_DEFAULT"
}

// isLabel reports whether a security module may give a file that attribute by itself.
func (x xattr) isLabel() bool {
	return strings.HasPrefix(x.name, "security.") && x.name != "security.capability"
}

func withoutAliases(all []xattr) []xattr { return slices.DeleteFunc(slices.Clone(all), xattr.isAlias) }

// sameXattrs compares the extended attributes of files on two file systems.
func sameXattrs(a, b []xattr) bool { return slices.Equal(withoutAliases(a), withoutAliases(b)) }

// sized calls get with room for its result.
func sized(get func([]byte) (int, error)) (string, error) {
	for size := 256; ; size *= 16 {
		buf := make([]byte, size)
		if n, err := get(buf); !errors.Is(err, unix.ERANGE) || size > maxMessage {
			return string(buf[:max(n, 0)]), err
		}
	}
}

// xattrs leaves out SELinux's label, which each machine's policy gives, and any [seal].
func (s pin) xattrs() (all []xattr, err error) {
	list, err := sized(func(b []byte) (int, error) { return unix.Listxattr(s.link, b) })
	if errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	} else if err != nil {
		return nil, s.failed("listxattr", err)
	}
	for _, name := range slices.Sorted(strings.SplitSeq(list, "\x00")) {
		if name == "" || name == "security.selinux" || name == sealName {
			continue
		}
		if value, err := sized(func(b []byte) (int, error) { return unix.Getxattr(s.link, name, b) }); err == nil {
			all = append(all, xattr{name, value})
		} else if !errors.Is(err, unix.ENODATA) {
			return nil, s.failed("getxattr", err)
		}
	}
	return all, nil
}

func (s spot) dirXattrs() (all []xattr, err error) {
	err = s.pinned(unix.S_IFDIR, func(dir pin, _ status) error {
		all, err = dir.xattrs()
		return err
	})
	return all, err
}

func (s spot) setAttrs(a attrs) error {
	if a.isDir() { // a regular file gets its own while it is open
		if err := s.setDirFlags(a.chattr); err != nil {
			return err
		}
	}
	return s.pinned(a.kind(), func(file pin, _ status) error { return file.set(a) })
}

// set gives a file its attributes, and fails unless it then has them. It begins with the owner, since a new one clears the
// set-id bits and the capabilities.
func (s pin) set(a attrs) error {
	if err := unix.Fchownat(s.dir, "", int(a.uid), int(a.gid), unix.AT_EMPTY_PATH); err != nil {
		return s.failed("set the owner of", err)
	}
	if a.kind() != unix.S_IFLNK {
		if err := unix.Chmod(s.link, a.mode&^unix.S_IFMT); err != nil {
			return s.failed("set the mode of", err)
		}
	}
	a.xattrs = withoutAliases(a.xattrs)
	has, err := s.setXattrs(a.xattrs)
	if err != nil {
		return err
	}
	if err := unix.UtimesNanoAt(atCwd, s.link, []unix.Timespec{a.atime, a.mtime}, 0); err != nil {
		return s.failed("set the times of", err)
	}
	now, err := statAt(s.dir, "", unix.AT_EMPTY_PATH)
	if err != nil {
		return err
	}
	now.xattrs = has
	if lost := a.lostIn(now.attrs); lost != "" {
		return notKept(lost, s.path)
	}
	return nil
}

func notKept(what, path string) error {
	return obstacle("change that on the source, or choose another host", "the target's file system cannot keep the %s of %s", what, path)
}

// setXattrs returns those that the file has afterwards.
func (s pin) setXattrs(wanted []xattr) ([]xattr, error) {
	has, err := s.xattrs()
	if err != nil {
		return nil, err
	}
	has = withoutAliases(has)
	if slices.Equal(has, wanted) {
		return has, nil
	}
	for _, x := range has { // such as an ACL that it has inherited
		if slices.Contains(wanted, x) {
			continue
		}
		if err := unix.Removexattr(s.link, x.name); err != nil {
			return nil, s.failed("remove "+x.name+" of", err)
		}
	}
	for _, x := range wanted {
		if slices.Contains(has, x) {
			continue
		}
		err := unix.Setxattr(s.link, x.name, []byte(x.value), 0)
		if errors.Is(err, unix.ENOTSUP) {
			return nil, notKept("attribute "+x.name, s.path)
		}
		if err != nil {
			return nil, s.failed("set "+x.name+" of", err)
		}
	}
	has, err = s.xattrs()
	return withoutAliases(has), err
}

// lostIn names an attribute that a copy does not have as it should, or returns "".
func (a attrs) lostIn(copied attrs) string {
	for _, x := range a.xattrs {
		if !slices.Contains(copied.xattrs, x) {
			return "attribute " + x.name
		}
	}
	for _, x := range copied.xattrs {
		if !x.isLabel() && !slices.Contains(a.xattrs, x) {
			return "absence of " + x.name
		}
	}
	otherBits := a.mode ^ copied.mode
	// An ACL sets the permissions. A source reads it after the mode, and a task that runs may have changed both in between.
	if a.kind() == unix.S_IFLNK || slices.ContainsFunc(a.xattrs, func(x xattr) bool { return x.name == accessList }) {
		otherBits &^= 0o777
	}
	switch {
	case a.uid != copied.uid || a.gid != copied.gid:
		return fmt.Sprintf("owner %d:%d", a.uid, a.gid)
	case otherBits != 0:
		return fmt.Sprintf("mode %#o", a.mode&^unix.S_IFMT)
	case a.mtime != copied.mtime && !a.isDir(): // in which a runtime or another arrival may have made a name since
		return "time of modification"
	}
	return ""
}
