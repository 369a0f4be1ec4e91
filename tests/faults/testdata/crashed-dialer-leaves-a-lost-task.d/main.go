// lab NAME LOCATOR ADDRESS: dials once the file "dial" exists, and prints what came of it.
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

func main() {
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := must(host.Start(context.Background(), host.Config{Cluster: keys, Name: os.Args[1], Listen: must(addr.ParseLocator(os.Args[2]))}))
	fmt.Println("started")
	for _, err := os.Stat("dial"); err != nil; _, err = os.Stat("dial") {
		time.Sleep(10 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	_, err := agent.Dial(ctx, must(addr.ParseID(os.Args[3])))
	fmt.Println("result", err)
	<-agent.Done()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
