// Perch runs every role of a cluster, and the commands that operate one.
package main

import (
	"os"

	"perch.example/perch/harness/bench"
	"perch.example/perch/internal/cli"
	"perch.example/perch/internal/cni"
)

func main() {
	// The harness's commands are added here, so that no product package imports it.
	bench.RunChild()
	if cni.Called() {
		cni.Main()
		return
	}
	os.Exit(cli.Main(bench.Command(), bench.DemoCommand()))
}
