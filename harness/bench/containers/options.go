package containers

import (
	"fmt"
	"os/exec"
	"path/filepath"

	"perch.example/perch/client"
	worker "perch.example/perch/harness/bench/machine"
)

// Options say how to play a scenario.
type Options struct {
	// Keep is a directory for the logs of this machine's nodes, or empty.
	Keep string
	// Perch is the binary that nodes run. The default is this one. Workers take the one of the same name from their pack.
	Perch string
	// Engine is the one that agents try first. The default is the product's.
	Engine client.Engine
	// SourceCores gives so many to each host of the containers' rack. With 0, all nodes of a machine share all its cores.
	SourceCores int
	// Workers run the nodes, or else this machine does. The first Dedicated of them have only replicas and routers.
	Workers   []*worker.Client
	Dedicated int
}

// nodeBinary returns either a path on this machine, or a name in the workers' packs. With neither, it is the default.
func (o Options) nodeBinary() (path, release string, err error) {
	if o.Perch == "" {
		return "", "", nil
	}
	if len(o.Workers) > 0 {
		return "", filepath.Base(o.Perch), nil
	}
	path, err = filepath.Abs(o.Perch)
	if err == nil {
		_, err = exec.LookPath(path)
	}
	if err != nil {
		return "", "", fmt.Errorf("the nodes' binary: %w", err)
	}
	return path, "", nil
}
