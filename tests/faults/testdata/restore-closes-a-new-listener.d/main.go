// An echo server, which listens once the file "go" exists.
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

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Println("failed:", err)
		select {}
	}
	return v
}

func main() {
	ctx := context.Background()
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := must(host.Start(ctx, host.Config{Cluster: keys, Name: "server", Rack: "r", Listen: must(addr.ParseLocator(os.Args[1]))}))
	fmt.Println("started")
	for _, err := os.Stat("go"); err != nil; _, err = os.Stat("go") {
		time.Sleep(10 * time.Millisecond)
	}
	listener := must(agent.Listen(ctx))
	fmt.Println("listening", listener.ID())
	for {
		conn := must(listener.Accept(ctx))
		go func() {
			for msg, err := conn.Receive(ctx); err == nil; msg, err = conn.Receive(ctx) {
				_ = conn.Send(ctx, msg)
			}
			_ = conn.Close()
		}()
	}
}
