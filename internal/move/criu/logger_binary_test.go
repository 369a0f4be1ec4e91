package criu

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"testing"

	"perch.example/perch/mover"
)

func TestAMoveIsRefusedUntilALoggingBinaryHasReadAll(t *testing.T) {
	// This process is the shim. The logger reads a line of the container's output for each line of its input.
	logger := exec.CommandContext(t.Context(), "sh", "-c", `echo ready; while read -r _; do read -r line <&3; echo "$line"; done`)
	reader, writer, err := os.Pipe()
	must(0, err)
	defer writer.Close()
	logger.Env, logger.ExtraFiles = []string{"CONTAINER_ID=app"}, []*os.File{reader}
	input, shipped := must(logger.StdinPipe()), bufio.NewReader(must(logger.StdoutPipe()))
	must(0, errors.Join(logger.Start(), reader.Close()))
	defer func() { _, _ = input.Close(), logger.Wait() }()
	must(shipped.ReadString('\n'))

	if others := must(logPipesOf(os.Getpid(), 0, "another")); others != nil {
		t.Errorf("another container's logger has %v", others)
	}
	m := &member{logPipes: must(logPipesOf(os.Getpid(), 0, "app"))}
	must(writer.WriteString("last words\n"))
	if o, refused := errors.AsType[mover.Obstacle](m.awaitLog(t.Context(), false)); !refused || !o.Passing {
		t.Errorf("while the logger is behind: %v", o)
	}
	must(input.Write([]byte("\n")))
	must(shipped.ReadString('\n'))
	if err := m.awaitLog(t.Context(), false); err != nil {
		t.Errorf("once it has caught up: %v", err)
	}
}
