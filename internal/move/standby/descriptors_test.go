//go:build amd64

package standby

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
)

// copyEveryType is copyFiles for a volume that may have sockets and pipes.
func (c *container) copyEveryType() error {
	if out, err := exec.Command("cp", "-a", "--remove-destination", c.oldVolume+"/.", c.volume).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, out)
	}
	return nil
}

// A row with a refusal must still have its state afterwards.
func TestEachDescriptorIsCarriedOrRefused(t *testing.T) {
	const root, nobody = 0, 65534
	program := compile(t, "descriptors")
	check(os.Chmod(filepath.Dir(filepath.Dir(program)), 0o755))
	for _, row := range []struct {
		kind    string
		user    uint32
		refusal string
	}{
		{kind: "due-timer-files", user: nobody},
		{kind: "counting-timer-files", user: nobody},
		{kind: "posix-timers", user: nobody},
		{kind: "due-posix-timers", user: nobody},
		{kind: "ordered-signals", user: nobody},
		{kind: "taken-overruns", user: nobody},
		{kind: "overrun-ticks", user: nobody},
		{kind: "unix-listeners", user: nobody},
		{kind: "unix-connections", user: nobody},
		{kind: "unix-datagrams", user: nobody},
		{kind: "udp-sockets", user: root},
		{kind: "fast-open", user: nobody},
		{kind: "fifo-between-readers", user: nobody},
		{kind: "daemons-streams", user: root},
		{kind: "removed-semaphores", user: nobody},
		{kind: "spent-watch-on-a-listener", user: nobody},
		{kind: "masters-files", user: root},
		{kind: "overfull-pipe", user: nobody},
		{kind: "fifos", user: nobody},
		{kind: "reopened-streams", user: root},
		{kind: "nameless-files", user: nobody},
		{kind: "shared-with-a-child", user: nobody},
		{kind: "childs-signal-watch", user: nobody},
		{kind: "reserved-room", user: nobody},
		{kind: "file-watches", user: nobody},
		{kind: "own-connections", user: nobody},
		{kind: "ended-own-connections", user: nobody},
		{kind: "shared-udp-ports", user: nobody},
		{kind: "connected-udp-ports", user: nobody},
		{kind: "saved-stream", user: root},
		{kind: "barred-file", user: nobody},
		{kind: "socket-of-a-passing-user", user: root},
		{kind: "shared-array", user: root},
		{kind: "route-watcher", user: nobody},
		{kind: "process-files", user: nobody},
		{kind: "ring", user: nobody},
		{kind: "file-ring", user: nobody},
		{"full-own-connection", root, "has data on its way"},
		{"unread-file-event", root, "yet to read of changes"},
		{"waiting-unix-client", root, "a connection that waits"},
		{"large-memfd", root, "has over 4 MiB"},
	} {
		t.Run(row.kind, func(t *testing.T) {
			k, c := startContainer(t, row.user, program, row.kind)
			if row.kind == "ended-own-connections" {
				k.source.BeforeRepair = func() error { return nil }
			}
			k.expectKept()
			for range 2 {
				k.target.AwaitFiles = sync.OnceValue(c.copyEveryType)
				if row.refusal != "" {
					k.mustRefuse(row.refusal)
					k.expectKept()
					return
				}
				k.moveContainer(c)
				k.expectKept()
			}
		})
	}
}

func TestAFrozenSourceHearsOfChangesUntilTheRelease(t *testing.T) {
	k, c := startContainer(t, 0, compile(t, "descriptors"), "file-watches")
	k.expectKept()
	k.abort, k.target.AwaitFiles = true, sync.OnceValue(c.copyEveryType)
	k.beforeRelease = func(int) {
		if k.tree.HasFileEvents() {
			t.Error("the source has heard its own move")
		}
		check(os.Remove(c.oldVolume + "/once"))
		if !k.tree.HasFileEvents() {
			t.Error("the source has not heard a removal")
		}
	}
	k.mustMove()
}

// By then its cgroup is frozen, and so the standby could not be killed after a failure.
func TestAReleaseBorrowsNoDescriptor(t *testing.T) {
	k, _ := startContainer(t, 0, compile(t, "contained"), "half-read-line")
	k.expectKept()
	k.beforeRelease = func(int) {
		closeDescriptor(k.arrived.root.pidfd)
		k.arrived.root.pidfd = -1
	}
	k.mustMove()
	k.expectKept()
}
