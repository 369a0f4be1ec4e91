package supervisor

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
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
	// The watchdog needs nothing that only this agent knows.
	if err := watched(socket, hung.Wait); err == nil {
		t.Error("it was left to end by itself")
	} else if !strings.Contains(err.Error(), "did not answer for 8s, and was killed") {
		t.Errorf("the step does not say why it failed: %v", err)
	}
}
