// A server that closes its listener once the file "go" exists, and runs on.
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
		os.Exit(1)
	}
	return v
}

func main() {
	ctx := context.Background()
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := must(host.Start(ctx, host.Config{Cluster: keys, Name: "server", Rack: "r", Listen: must(addr.ParseLocator(os.Args[1]))}))
	listener := must(agent.Listen(ctx))
	fmt.Println("listening")
	for _, err := os.Stat("go"); err != nil; _, err = os.Stat("go") {
		time.Sleep(50 * time.Millisecond)
	}
	for ; ; time.Sleep(time.Second) {
		fmt.Println("Close:", listener.Close())
	}
}
