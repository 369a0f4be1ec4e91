package criu

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/opencontainers/runtime-spec/specs-go"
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
	if _, err := c.Files(); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(os.Rename(root, root+".old"), os.Mkdir(root, 0o755)); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Files(); err == nil || !strings.Contains(err.Error(), "no longer leads") {
		t.Errorf("with another directory at its path: %v", err)
	}
}
