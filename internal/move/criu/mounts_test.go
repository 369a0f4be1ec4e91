package criu

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/move/part/files"
	"perch.example/perch/internal/runtime/transit"
)

func TestARootWhosePathWasReplacedIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	root := filepath.Join(t.TempDir(), "root")
	cmd := exec.CommandContext(t.Context(), "unshare", "--mount", "sh", "-ec",
		`mkdir -p "$0/old"; mount --bind "$0" "$0"; cd "$0"; /sbin/pivot_root . old; echo ready; read -r line`, root)
	input, output := must(cmd.StdinPipe()), must(cmd.StdoutPipe())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = input.Close(), cmd.Wait() }()
	must(bufio.NewReader(output).ReadString('\n'))

	c := &Container{members: []*member{{bundle: bundle{Config: &specs.Spec{Root: &specs.Root{Path: root}}}, root: cmd.Process.Pid}}}
	if _, err := c.Files(files.NewMounts()); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Rename(root, root+".old"), os.Mkdir(root, 0o755)); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Files(files.NewMounts()); err == nil || !strings.Contains(err.Error(), "no longer leads") {
		t.Errorf("with another directory at its path: %v", err)
	}
}

// withMount returns a container that has one mount, at /at.
func withMount(mount specs.Mount, noted transit.Container) *member {
	mount.Destination = "/at"
	return &member{bundle: bundle{ID: "id", Config: &specs.Spec{Root: &specs.Root{Path: "/root"}, Mounts: []specs.Mount{mount}}}, noted: noted}
}

func TestAMountWhoseFilesWouldStayBehindIsRefused(t *testing.T) {
	for fsType, moves := range map[string]bool{
		"overlay": false, "ext4": false, "nfs": false, "bind": true, "tmpfs": true, "proc": true, "sysfs": true, "cgroup": true, "devpts": true, "mqueue": true,
	} {
		_, err := (&Container{members: []*member{withMount(specs.Mount{Type: fsType, Source: "/data"}, transit.Container{})}}).Files(files.NewMounts())
		if o, refused := errors.AsType[*files.Obstacle](err); refused == moves || refused && !o.EvenCold() {
			t.Errorf("%s: %v", fsType, err)
		}
	}
}

func TestAColdMoveCopiesOnlyWhatTheRuntimeDoesNotMakeAgain(t *testing.T) {
	for source, copied := range map[string]bool{"/lib/id/userdata/secrets/key": true, "/run/id/userdata/hosts": false} {
		m := withMount(specs.Mount{Type: "bind", Source: source}, transit.Container{Private: []string{"/at"}})
		trees := must((&Container{members: []*member{m}, cold: true}).Files(files.NewMounts()))
		if slices.ContainsFunc(trees, func(tree files.Tree) bool { return tree.Path == source }) != copied {
			t.Errorf("%s: the trees are %v", source, trees)
		}
	}
}

func TestATmpfsOfTheRuntimesKeepsItsPresentLimits(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	source, target := t.TempDir(), t.TempDir()
	runtime.LockOSThread() // for good, since its mounts are its own
	must(0, errors.Join(unix.Unshare(unix.CLONE_NEWNS), unix.Mount("", "/", "", unix.MS_PRIVATE|unix.MS_REC, "")))
	for dir, options := range map[string]string{source: "size=8m,nr_inodes=500", target: "size=1m"} {
		must(0, unix.Mount("shm", dir, "tmpfs", unix.MS_NOEXEC, options))
		defer func() { must(0, unix.Unmount(dir, unix.MNT_DETACH)) }()
	}
	private := transit.Container{Private: []string{"/at"}}
	from, to := withMount(specs.Mount{Type: "bind", Source: source}, private), withMount(specs.Mount{Type: "bind", Source: target}, private)
	must(0, from.noteBoundTmpfs())
	to.BoundTmpfs = from.BoundTmpfs
	must(0, errors.Join(to.resizeBoundTmpfs(), from.checkBoundTmpfsUnchanged()))
	var got unix.Statfs_t
	must(0, unix.Statfs(target, &got))
	if got.Blocks*uint64(got.Bsize) != 8<<20 || got.Files != 500 || got.Flags&unix.ST_NOEXEC == 0 {
		t.Errorf("the target's is %+v", got)
	}

	must(0, unix.Mount("", source, "", unix.MS_REMOUNT, "size=16m"))
	if from.checkBoundTmpfsUnchanged() == nil {
		t.Error("a remount during the move goes unnoticed")
	}
	must(0, os.Mkdir(source+"/part", 0o700))
	if limits := must(readTmpfsLimits(source + "/part")); limits != nil {
		t.Errorf("a directory in a tmpfs has the limits %v", limits)
	}
}
