package supervisor

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAMoverThatNeverClaimsItsListenerIsKilled(t *testing.T) {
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
	killUnlessClaimed(socket, hung.Process)
	if err := hung.Wait(); err == nil {
		t.Error("it was left to end by itself")
	}
}
