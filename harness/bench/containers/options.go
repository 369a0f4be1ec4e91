package containers

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// Options say how to play a scenario.
type Options struct {
	// Keep is a directory for the logs, or empty.
	Keep string
	// Perch is the binary that nodes run. The default is this one.
	Perch string
	// SourceCores gives so many to each host of the containers' rack. With 0, all machines share all cores.
	SourceCores int
}

func (o Options) nodeBinary() (string, error) {
	if o.Perch == "" {
		return os.Executable()
	}
	path, err := filepath.Abs(o.Perch)
	if err == nil {
		_, err = exec.LookPath(path)
	}
	if err != nil {
		return "", fmt.Errorf("the nodes' binary: %w", err)
	}
	return path, nil
}
