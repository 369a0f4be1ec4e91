// A client that dials its peer again and again, once the file "go" exists, and gives each call 2 s.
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
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := must(host.Start(context.Background(), host.Config{Cluster: keys, Name: "client", Transient: true, Listen: must(addr.ParseLocator(os.Args[1]))}))
	fmt.Println("started")
	for ; ; time.Sleep(100 * time.Millisecond) {
		if _, err := os.Stat("go"); err != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		_, err := agent.Dial(ctx, must(addr.ParseID(os.Args[2])))
		if cancel(); err == nil {
			fmt.Println("connected")
			return
		}
		fmt.Println(err)
	}
}
