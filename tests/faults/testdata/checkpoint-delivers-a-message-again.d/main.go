// lab NAME LOCATOR: an agent whose tasks pause their streams. On "b" they read one message, and crash.
package main

import (
	"context"
	"fmt"
	"os"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

type task struct {
	host.Base
	env *host.Env
}

func (task) Accept(s *host.Stream)      { s.Pause(); fmt.Println("accepted") }
func (task) Closed(*host.Stream, error) { fmt.Println("closed") }

func (t task) Resume() {
	if os.Args[1] != "b" {
		return
	}
	if os.Getenv("CONTROL") != "" {
		os.Exit(1)
	}
	for s := range t.env.Streams() {
		s.Unpause()
	}
}

func (t task) Message(*host.Stream, []byte) {
	if fmt.Println("got epoch", t.env.Epoch(), "on", os.Args[1]); os.Args[1] == "b" {
		os.Exit(1)
	}
}

func build(env *host.Env, _ []byte) (host.Task, error) { return task{env: env}, nil }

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
