// lab NAME LOCATOR: an agent whose tasks pause their streams. On any but "a" they read one message, and crash.
package main

import (
	"bytes"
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

func (t task) Accept(s *host.Stream)      { s.Pause(); fmt.Println("accepted", t.env.ID()) }
func (t task) Closed(*host.Stream, error) { fmt.Println("closed", t.env.ID()) }

func (t task) Resume() {
	if os.Args[1] == "a" {
		return
	}
	for fmt.Println("resuming"); ; time.Sleep(10 * time.Millisecond) {
		if _, err := os.Stat("resume-" + os.Args[1]); err == nil {
			break
		}
	}
	if os.Getenv("CONTROL") != "" {
		os.Exit(1)
	}
	if os.Args[1] == "b" { // which may rightly be given nothing
		time.AfterFunc(time.Second, func() { os.Exit(1) })
	}
	for s := range t.env.Streams() {
		s.Unpause()
	}
}

func (t task) Message(_ *host.Stream, msg []byte) {
	if fmt.Printf("got %s at epoch %d on %s\n", bytes.TrimSpace(msg), t.env.Epoch(), os.Args[1]); os.Args[1] != "a" {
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
