// Arguments: IP, and "delete" or "keep". It prints how many of a producer's 200 messages a slow reader got, and how the stream ended.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println("set-up:", err)
		os.Exit(2)
	}
	return v
}

var delivered = make(chan struct{})

type producer struct{ host.Base }

func (producer) Accept(s *host.Stream) {
	for range 200 {
		must(0, s.Send(make([]byte, 10_000)))
	}
	s.Close()
}

func (producer) Message(*host.Stream, []byte) {}
func (producer) Delivered(*host.Stream)       { close(delivered) }

func main() {
	ctx := context.Background()
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := func(port string, kinds map[string]host.Kind) *host.Agent {
		return must(host.Start(ctx, host.Config{Cluster: keys, Listen: must(addr.ParseLocator(os.Args[1] + port)), Kinds: kinds}))
	}
	build := func(*host.Env, []byte) (host.Task, error) { return producer{}, nil }
	agent(":7501", map[string]host.Kind{"producer": {New: build, Restore: build}})
	store := must(client.New(client.Config{Cluster: keys}))
	id := must(store.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "producer"}}})).First
	c := must(agent(":7502", nil).Dial(ctx, id))
	<-delivered
	if os.Args[2] == "delete" {
		must(store.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{id}}))
	}
	for n := 0; ; n++ {
		time.Sleep(10 * time.Millisecond)
		if _, err := c.Receive(ctx); err != nil {
			fmt.Printf("%d messages, and then: %v\n", n, err)
			return
		}
	}
}
