package containerd

import (
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestAClientIsBehindUntilItHasRead(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	path := filepath.Join(t.TempDir(), "s")
	listener, err := net.Listen("unix", path)
	must(err)
	defer listener.Close()
	// The client is another process, since the agent's own connections do not count. It reads once its input has ended.
	const program = `import socket, sys
s = socket.socket(socket.AF_UNIX); s.connect(sys.argv[1]); sys.stdin.read(); s.sendall(s.recv(1)); s.recv(1)`
	client := exec.CommandContext(t.Context(), "python3", "-c", program, path)
	if client.Err != nil {
		t.Skip(client.Err)
	}
	client.Stderr = os.Stderr
	pause, err := client.StdinPipe()
	must(err)
	must(client.Start())
	conn, err := listener.Accept()
	must(err)
	expectBehind := func(want bool) {
		t.Helper()
		if all, err := connections(path); err != nil || !slices.Equal(slices.Collect(maps.Values(all)), []bool{want}) {
			t.Errorf("got %v and %v, want one client that is behind: %v", all, err, want)
		}
	}
	expectBehind(false)
	_, err = conn.Write([]byte{1})
	must(err)
	expectBehind(true)
	must(pause.Close())
	_, err = conn.Read(make([]byte, 1))
	must(err)
	expectBehind(false)
	must(conn.Close())
	must(client.Wait())
}

func TestALaggardIsAwaitedUntilItHangsUpOrHasHadTimeToAct(t *testing.T) {
	client := connection{inode: 1, pid: 2}
	behind, caughtUp, gone := map[connection]bool{client: true}, map[connection]bool{client: false}, map[connection]bool{}
	for name, looks := range map[string][]struct {
		after   time.Duration
		now     map[connection]bool
		waiting bool
	}{
		"one that reads at once": {{0, behind, true}, {clientPoll, caughtUp, false}},
		"one that hangs up":      {{0, behind, true}, {time.Hour, behind, true}, {clientPoll, caughtUp, true}, {clientPoll, gone, false}},
		"one that stays":         {{0, behind, true}, {time.Hour, behind, true}, {clientPoll, caughtUp, true}, {clientPatience, caughtUp, false}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var laggards Laggards
			var earlier map[connection]bool
			for i, look := range looks {
				time.Sleep(look.after)
				if _, waiting := laggards.update(earlier, look.now); waiting != look.waiting {
					t.Errorf("%s: look %d waits: %v", name, i, waiting)
				}
				earlier = look.now
			}
		})
	}
}
