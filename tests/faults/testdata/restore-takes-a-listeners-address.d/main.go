// A server as docs/reference/embedding.md describes it: it keeps its address in a file, and asks for it again at each start.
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
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	c := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := must(host.Start(ctx, host.Config{Cluster: c, Name: "server", Rack: "r", Listen: must(addr.ParseLocator(os.Args[1]))}))
	var id addr.ID
	if text, err := os.ReadFile("address"); err == nil {
		id = must(addr.ParseID(string(text)))
	}
	listener := must(agent.ListenAgain(ctx, id))
	must(0, os.WriteFile("address", []byte(listener.ID().String()), 0o600))
	fmt.Println("listening")
	<-agent.Done()
}
