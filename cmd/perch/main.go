// Perch runs every role of a cluster, and the commands that operate one.
package main

import (
	"os"

	"perch.example/perch/harness/bench"
	"perch.example/perch/internal/cli"
	"perch.example/perch/internal/net/cni"
	"perch.example/perch/internal/runtime/wrapper"
)

func main() {
	switch {
	case wrapper.Called():
		os.Exit(wrapper.Main())
	case cni.CalledByNetavark():
		os.Exit(cni.Netavark(os.Args[1:], os.Stdin, os.Stdout))
	case cni.Called():
		cni.Main()
		return
	}
	// The harness's commands are added here, so that no product package imports it.
	os.Exit(cli.Main(bench.Command(), bench.DemoCommand()))
}
