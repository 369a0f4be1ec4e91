// lab NAME LOCATOR: an agent. The one named "planned" crashes as it resumes a task, or with CONTROL=1 as it restores one.
package main

import (
	"context"
	"fmt"
	"os"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

type task struct{ host.Base }

func (task) Message(*host.Stream, []byte) {}
func (task) Resume()                      { crash() }

func crash() {
	if os.Args[1] == "planned" {
		os.Exit(1)
	}
}

func build(*host.Env, []byte) (host.Task, error) {
	if os.Getenv("CONTROL") != "" {
		crash()
	}
	return task{}, nil
}

func main() {
	agent := must(host.Start(context.Background(), host.Config{
		Cluster: must(cluster.Load(os.Getenv("PERCH_CLUSTER"))), Name: os.Args[1], Listen: must(addr.ParseLocator(os.Args[2])),
		Kinds: map[string]host.Kind{"db": {New: build, Restore: build}},
	}))
	fmt.Println("started")
	<-agent.Done()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
