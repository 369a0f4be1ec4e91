package files

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// disks are the commands that make each kind of file system.
var disks = map[string]string{"ext4": "mkfs.ext4 -q", "xfs": "mkfs.xfs -q", "btrfs": "mkfs.btrfs -q"}

// needs skips a test if a program is not installed. It must come before isolated.
func needs(t *testing.T, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

// mountDisk mounts a new file system, which mkfs makes in a sparse image.
func mountDisk(t *testing.T, mkfs, point string) (image string) {
	t.Helper()
	dir := t.TempDir()
	shell(t, dir, fmt.Sprintf("truncate -s 320M disk; %s disk; mount -o loop disk %s", mkfs, fill(t, point)))
	t.Cleanup(func() { _ = unix.Unmount(point, unix.MNT_DETACH) })
	return dir + "/disk"
}

// acl returns a list that lets one user write, and shuts the file's group out.
func acl(user uint32) []byte {
	const owner, namedUser, group, mask, others, nobody = 1, 2, 4, 16, 32, ^uint32(0)
	type entry struct {
		Tag, Rights uint16
		ID          uint32
	}
	entries := []entry{{owner, 7, nobody}, {namedUser, 6, user}, {group, 0, nobody}, {mask, 6, nobody}, {others, 0, nobody}}
	list, _ := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries)
	return list
}

var pictured = []string{accessList, "system.posix_acl_default", "security.capability", "user.other"}

// meddleWithAttributes sets or removes one of those, on any file below a directory.
func meddleWithAttributes(t *testing.T, dir string, pick func(int) int) {
	paths := sortedKeys(picture(t, dir))
	path, name := dir+paths[pick(len(paths))], pictured[pick(len(pictured))]
	value := acl(uint32(1000 + pick(3)))
	if name == "security.capability" {
		value, _ = binary.Append(nil, binary.LittleEndian, []uint32{0x02000000, 1 << pick(20), 0, 0, 0})
	}
	if pick(3) == 0 {
		_ = unix.Lremovexattr(path, name) // which it may not have
	} else {
		_ = unix.Lsetxattr(path, name, value, 0) // which not every kind of file takes
	}
}

// pictureWithAttributes adds those to a picture. It fails if a file has XFS's second name for an ACL, and no ACL.
func pictureWithAttributes(t *testing.T, dir string) map[string]string {
	t.Helper()
	all := picture(t, dir)
	for rel := range all {
		value := make([]byte, 100)
		for _, name := range pictured {
			n, _ := unix.Lgetxattr(dir+rel, name, value)
			all[rel] += fmt.Sprintf(" %s=%x", name, value[:max(n, 0)])
		}
		_, noAlias := unix.Lgetxattr(dir+rel, "trusted.SGI_ACL_FILE", nil)
		if _, noList := unix.Lgetxattr(dir+rel, accessList, nil); noAlias == nil && noList != nil {
			t.Fatalf("%q has an ACL only in XFS's form", rel)
		}
	}
	return all
}

func TestRandomFilesAndAttributesMoveBetweenFileSystems(t *testing.T) {
	needs(t, "mkfs.ext4", "mkfs.xfs", "mkfs.btrfs")
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	top, seed := t.TempDir(), rand.Uint64()
	t.Log("seed", seed)
	pick := rand.New(rand.NewPCG(seed, 0)).IntN
	var machines []string
	for kind, mkfs := range disks {
		for _, name := range []string{kind + "-1", kind + "-2"} {
			mountDisk(t, mkfs, filepath.Join(top, name))
			machines = append(machines, name)
		}
	}
	all := map[string]*site{}
	for i, s := range sites(t, top, Tree{Kind: Bind}, machines...) {
		all[machines[i]] = s
	}
	// The route has every ordered pair of kinds, and comes back to files that the task has left.
	route := strings.Fields("ext4-1 ext4-2 xfs-1 xfs-2 btrfs-1 btrfs-2 ext4-1 btrfs-1 xfs-1 ext4-1")
	fill(t, all[route[0]].dir)
	for hop := range 2 * (len(route) - 1) {
		from, to := all[route[hop%(len(route)-1)]], all[route[hop%(len(route)-1)+1]]
		t.Log("from", from.dir, "to", to.dir)
		m := begin(from, to)
		for _, final := range []bool{false, false, true} {
			for range 20 {
				meddle(from.dir, pick)
				meddleWithAttributes(t, from.dir, pick)
			}
			must(t, m.step(final))
			alike(t, pictureWithAttributes(t, from.dir), pictureWithAttributes(t, to.dir))
		}
		m.commit(t)
	}
}

func TestAnAttributeThatTheTargetDoesNotKeepRefusesTheMove(t *testing.T) {
	needs(t, "mkfs.ext4", "mkfs.btrfs")
	if !isolated(t) {
		return
	}
	watchSyncs(t)
	a, b := pair(t, Tree{Kind: Bind})
	mountDisk(t, disks["btrfs"], filepath.Dir(a.dir))
	mountDisk(t, disks["ext4"], filepath.Dir(b.dir))
	const afterExt4sLastYear = 1 << 40
	for want, change := range map[string]func(path string) error{
		"time of modification": func(path string) error {
			return unix.UtimesNano(path, []unix.Timespec{{}, {Sec: afterExt4sLastYear}})
		},
		"attribute btrfs.compression": func(path string) error { return unix.Setxattr(path, "btrfs.compression", []byte("zlib"), 0) },
	} {
		must(t, change(fill(t, a.dir, "file", "x")+"/file"))
		refused(t, carry(t, a, b), "cannot keep the "+want)
		must(t, os.Remove(a.dir+"/file"))
	}
}
