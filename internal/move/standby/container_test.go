//go:build amd64

package standby

import (
	"bufio"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/rlimit"
)

// A container starts each copy of a task as runc would: with few capabilities, new pipes for its output, and a
// volume of its own at /mnt, whose files arrive only in the freeze.
type container struct {
	testing.TB
	user   uint32
	output *bufio.Reader
	// streams are the names of the latest copy's.
	streams [streamCount]string
	// volume is the latest copy's, and oldVolume that of the copy before. fill runs when a volume is new.
	volume, oldVolume string
	fill              func()
}

func (c *container) run(how *syscall.ProcAttr) {
	const usualCapabilities = 0xa80425fb
	for capability := range eachBit((1<<(unix.CAP_LAST_CAP+1) - 1) &^ usualCapabilities) {
		check(unix.Prctl(unix.PR_CAPBSET_DROP, uintptr(capability), 0, 0, 0))
	}
	c.oldVolume, c.volume = c.volume, c.TempDir()
	check(os.Chmod(c.volume, 0o777))
	check(unix.Unshare(unix.CLONE_NEWNS))
	check(unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""))
	check(unix.Mount(c.volume, "/mnt", "", unix.MS_BIND, ""))
	check(unix.Mount("", "/dev", "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_NOEXEC, ""))
	if c.fill != nil {
		c.fill()
	}
	how.Sys.Credential = &syscall.Credential{Uid: c.user, Gid: c.user}
	how.Files = make([]uintptr, streamCount)
	for i := range streamCount {
		reader, writer, err := os.Pipe()
		check(err)
		c.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		how.Files[i] = writer.Fd()
		c.streams[i] = must(os.Readlink(procPath(os.Getpid(), "fd/%d", writer.Fd())))
		switch i {
		case 0:
			how.Files[i] = reader.Fd()
		case 1:
			c.output = bufio.NewReader(reader)
		}
	}
}

// copyFiles replaces each file of the latest volume.
func (c *container) copyFiles() error {
	for _, entry := range must(os.ReadDir(c.oldVolume)) {
		if entry.IsDir() {
			check(os.Mkdir(filepath.Join(c.volume, entry.Name()), 0o700))
			continue
		}
		check(os.WriteFile(c.volume+"/new", must(os.ReadFile(filepath.Join(c.oldVolume, entry.Name()))), 0o600))
		check(os.Rename(c.volume+"/new", filepath.Join(c.volume, entry.Name())))
	}
	return nil
}

// startContainer runs a program that any user can reach.
func startContainer(t testing.TB, user uint32, words ...string) (*task, *container) {
	check(os.Chmod(filepath.Dir(t.TempDir()), 0o755))
	c := &container{TB: t, user: user}
	k := startUnder(t, c.run, words...)
	check(os.Chmod(k.dir, 0o777))
	k.source.Streams, k.target.AwaitFiles = c.streams, c.copyFiles
	return k, c
}

// moveContainer checks the memory too.
func (k *task) moveContainer(c *container) {
	k.Helper()
	k.beforeRelease = k.compareMemory
	k.mustMove()
	k.source.Streams = c.streams
}

func (k *task) expectKept() {
	k.Helper()
	switch got := k.ask(); got {
	case "kept":
	case "unsupported":
		k.Skip("this machine lacks that")
	default:
		k.Fatalf("it says %q", got)
	}
}

func TestEachKindIsCarriedInAContainer(t *testing.T) {
	const root, nobody = 0, 65534
	program := compile(t, "contained")
	check(os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755))
	for _, row := range []struct {
		kind string
		user uint32
	}{
		{"thread-ids", root},
		{"thread-ids", nobody},
		{"dropped-privileges", root},
		{"limits", nobody},
		{"priorities", nobody},
		{"replaced-streams", root},
		{"protection-keys", nobody},
		{"memory-barriers", nobody},
		{"oom-score", root},
		{"mapped-files", root},
		{"mapped-locks", root},
		{"late-locks", root},
		{"locked-memory", nobody},
		{"all-locked", root},
		{"divided-area", root},
		{"new-divided-areas", root},
		{"replaced-part", root},
		{"sleeping-threads", root},
		{"tiles", nobody},
		{"own-directory", root},
		{"own-login", nobody},
		{"quick-alarm", root},
		{"slow-alarm", root},
		{"signal-file", root},
		{"socket-pairs", root},
		{"kernels-files", root},
		{"advised-file", root},
		{"huge-pages", root},
	} {
		t.Run(row.kind, func(t *testing.T) {
			k, c := startContainer(t, row.user, program, row.kind)
			for moves := range 3 {
				if moves > 0 {
					k.moveContainer(c)
				}
				k.expectKept()
				if line := must(c.output.ReadString('\n')); line != "asked\n" {
					t.Fatalf("after %d moves its output has %q", moves, line)
				}
			}
		})
	}
}

func TestOnlyALimitThatFollowsMemoryIsLowered(t *testing.T) {
	if rlimit.MayRaise() {
		t.Skip("this mover may raise limits")
	}
	k, c := startContainer(t, 0, compile(t, "contained"), "idle-threads", "1")
	k.expectKept()
	lower := unix.Rlimit{Cur: 900, Max: 1000}
	k.launched = func(standby int) { check(unix.Prlimit(standby, unix.RLIMIT_NOFILE, &lower, nil)) }
	k.mustRefuse("cannot be raised")
	check(unix.Prlimit(k.pid, unix.RLIMIT_NPROC, &unix.Rlimit{Cur: 800, Max: 2000}, nil))
	k.launched = func(standby int) { check(unix.Prlimit(standby, unix.RLIMIT_NPROC, &lower, nil)) }
	k.moveContainer(c)
	var has unix.Rlimit
	check(unix.Prlimit(k.pid, unix.RLIMIT_NPROC, nil, &has))
	if has != (unix.Rlimit{Cur: 800, Max: 1000}) {
		t.Errorf("its limit is %v", has)
	}
}
