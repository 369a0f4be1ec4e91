// lab NAME LOCATOR: an agent whose tasks echo, and keep pausing their streams. Some restores fail.
package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand"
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

func (t task) Message(s *host.Stream, m []byte) {
	if err := s.Send(m); err != nil {
		fmt.Println("BAD", err)
	}
	if rand.Intn(4) == 0 {
		s.Pause()
		time.AfterFunc(time.Duration(rand.Intn(30))*time.Millisecond, func() { t.env.Do(s.Unpause) })
	}
}

func (t task) Closed(s *host.Stream, err error) {
	if s.Close(); err != nil {
		fmt.Println("BAD", err)
	}
}

func (t task) Resume() {
	for s := range t.env.Streams() {
		s.Unpause()
	}
}

func build(env *host.Env, _ []byte) (host.Task, error) { return task{env: env}, nil }

func restore(env *host.Env, _ []byte) (host.Task, error) {
	if time.Sleep(time.Duration(rand.Intn(40)) * time.Millisecond); rand.Intn(5) == 0 {
		return nil, errors.New("not now")
	}
	return build(env, nil)
}

func main() {
	agent := must(host.Start(context.Background(), host.Config{
		Cluster: must(cluster.Load(os.Getenv("PERCH_CLUSTER"))), Name: os.Args[1], Listen: must(addr.ParseLocator(os.Args[2])),
		Kinds: map[string]host.Kind{"db": {New: build, Restore: restore, Parallel: true}},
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
