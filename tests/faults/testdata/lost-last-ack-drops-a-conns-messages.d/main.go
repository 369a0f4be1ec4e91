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
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

const messages = 200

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
	agent := must(host.Start(ctx, host.Config{Cluster: keys, Listen: must(addr.ParseLocator(os.Args[2] + ":7501"))}))
	if os.Args[1] == "server" {
		serve(agent)
	} else {
		fetch(agent, must(addr.ParseID(os.Args[3])))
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

func fetch(agent *host.Agent, server addr.ID) {
	c := must(agent.Dial(ctx, server))
	await("close")
	must(0, c.CloseSend())
	await("read")
	for n := 0; ; n++ {
		if _, err := c.Receive(ctx); err != nil {
			fmt.Printf("%d messages, and then: %v\n", n, err)
			return
		}
	}
}
