// Perch runs every role of a cluster, and the commands that operate one.
package main

import (
	"os"

	"perch.example/perch/harness/bench"
	"perch.example/perch/internal/cli"
	"perch.example/perch/internal/task/cni"
)

func main() {
	if cni.Called() {
		cni.Main()
		return
	}
	// The harness's commands are added here, so that no product package imports it.
	os.Exit(cli.Main(bench.Command(), bench.DemoCommand()))
}
