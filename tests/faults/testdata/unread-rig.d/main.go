// lab NAME LOCATOR: an agent whose tasks pause a stream until they resume. Restore waits for the file "go".
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

type task struct {
	host.Base
	env *host.Env
}

func (task) Accept(s *host.Stream) {
	if fmt.Println("accepted"); os.Args[1] == "a" {
		s.Pause()
	}
}

func (task) Message(_ *host.Stream, m []byte) { fmt.Println("got", string(m)) }

func (t task) Resume() {
	for s := range t.env.Streams() {
		if fmt.Println("resumed"); os.Getenv("STAY_PAUSED") == "" {
			s.Unpause()
		}
	}
}

func build(env *host.Env, _ []byte) (host.Task, error) { return task{env: env}, nil }

func restore(env *host.Env, _ []byte) (host.Task, error) {
	fmt.Println("restoring")
	for _, err := os.Stat("go"); err != nil; _, err = os.Stat("go") {
		time.Sleep(5 * time.Millisecond)
	}
	return task{env: env}, nil
}

// A caller tells its epoch to the task in the file "callee".
type caller struct{ task }

func (c caller) Resume() {
	s := must(c.env.Dial(must(addr.ParseID(string(must(os.ReadFile("callee")))))))
	must(0, s.Send(fmt.Append(nil, "epoch ", c.env.Epoch())))
}

func call(env *host.Env, _ []byte) (host.Task, error) { return caller{task{env: env}}, nil }

func main() {
	agent := must(host.Start(context.Background(), host.Config{
		Cluster: must(cluster.Load(os.Getenv("PERCH_CLUSTER"))), Name: os.Args[1], Listen: must(addr.ParseLocator(os.Args[2])),
		Kinds: map[string]host.Kind{"db": {New: build, Restore: restore}, "caller": {New: call, Restore: call}},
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
