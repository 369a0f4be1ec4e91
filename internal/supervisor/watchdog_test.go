package supervisor

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAMoverThatNeverClaimsItsListenerIsKilled(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the note needs root")
	}
	t.Parallel()
	socket := filepath.Join(t.TempDir(), "s")
	listener, err := listen(socket, "unixpacket")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	hung := exec.CommandContext(t.Context(), "sleep", "60")
	if err := hung.Start(); err != nil {
		t.Fatal(err)
	}
	noteMover(socket, hung.Process.Pid)
	killMover(socket) // which needs nothing that only this agent knows
	if err := hung.Wait(); err == nil {
		t.Error("it was left to end by itself")
	}
}
