// Arguments: "server" and its IP, or "client", its IP and the server's address. They signal through files in the current folder.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

const messages = 20

var ctx = context.Background()

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println("set-up:", err)
		os.Exit(2)
	}
	return v
}

func await(file string) {
	for _, err := os.Stat(file); err != nil; _, err = os.Stat(file) {
		time.Sleep(20 * time.Millisecond)
	}
}

func main() {
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := must(host.Start(ctx, host.Config{Cluster: keys, Name: os.Args[1], Kinds: kinds, Listen: must(addr.ParseLocator(os.Args[2] + ":7501"))}))
	if os.Args[1] == "server" {
		serve(agent)
	} else {
		group := client.TaskGroup{Kind: "reader", Host: "client"}
		must(must(client.New(client.Config{Cluster: keys})).CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{group}}))
		select {}
	}
}

func serve(agent *host.Agent) {
	l := must(agent.Listen(ctx))
	must(0, os.WriteFile("address", []byte(l.ID().String()), 0o600))
	fmt.Println("listening")
	c := must(l.Accept(ctx))
	for range messages {
		must(0, c.Send(ctx, make([]byte, 10_000)))
	}
	must(0, c.CloseSend())
	fmt.Println("sent")
	if _, err := c.Receive(ctx); !errors.Is(err, io.EOF) {
		must(0, fmt.Errorf("no EOF: %w", err))
	}
	fmt.Println("confirmed")
	fmt.Println("closed:", l.Close())
	select {}
}

var kinds = map[string]host.Kind{"reader": {New: newReader, Restore: newReader}}

func newReader(env *host.Env, _ []byte) (host.Task, error) { return &reader{env: env}, nil }

type reader struct {
	host.Base
	env *host.Env
	n   int
}

func (t *reader) Resume() {
	s := must(t.env.Dial(must(addr.ParseID(os.Args[3]))))
	s.Pause()
	go func() {
		await("close")
		must(0, t.env.Do(s.Close))
		await("read")
		must(0, t.env.Do(s.Unpause))
	}()
}
func (t *reader) Message(*host.Stream, []byte) { t.n++ }
func (t *reader) Closed(_ *host.Stream, err error) {
	fmt.Printf("%d messages, and then: %v\n", t.n, err)
}
