// Perch runs every role of a cluster, and the commands that operate one.
package main

import (
	"os"

	"perch.example/perch/internal/cli"
)

func main() {
	// The harness's commands are added here, so that no product package imports it.
	os.Exit(cli.Main())
}
