//go:build amd64

package standby

import (
	"bufio"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// A container starts each copy of a task as runc would: with few capabilities, and with new pipes for its output.
type container struct {
	testing.TB
	user   uint32
	output *bufio.Reader
	// streams are the names of the latest copy's.
	streams [streamCount]string
}

func (c *container) run(how *syscall.ProcAttr) {
	const usualCapabilities = 0xa80425fb
	for capability := range eachBit((1<<(unix.CAP_LAST_CAP+1) - 1) &^ usualCapabilities) {
		check(unix.Prctl(unix.PR_CAPBSET_DROP, uintptr(capability), 0, 0, 0))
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

// startContainer runs a program that any user can reach.
func startContainer(t testing.TB, user uint32, words ...string) (*task, *container) {
	check(os.Chmod(filepath.Dir(t.TempDir()), 0o755))
	c := &container{TB: t, user: user}
	k := startUnder(t, c.run, words...)
	check(os.Chmod(k.dir, 0o777))
	k.source.Streams = c.streams
	return k, c
}

// moveContainer checks the memory too.
func (k *task) moveContainer(c *container) {
	k.Helper()
	k.beforeRelease = k.compareMemory
	k.mustMove()
	k.source.Streams = c.streams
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
	} {
		t.Run(row.kind, func(t *testing.T) {
			k, c := startContainer(t, row.user, program, row.kind)
			for moves := range 3 {
				if moves > 0 {
					k.moveContainer(c)
				}
				if got := k.ask(); got != "kept" {
					t.Fatalf("after %d moves it says %q", moves, got)
				}
				if line := must(c.output.ReadString('\n')); line != "asked\n" {
					t.Fatalf("after %d moves its output has %q", moves, line)
				}
			}
		})
	}
}
