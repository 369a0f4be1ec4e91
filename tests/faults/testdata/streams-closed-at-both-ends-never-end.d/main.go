// Arguments: "serve" and IP:PORT, or "call", IP:PORT, the server's address and a number of calls.
// The server greets each caller and closes. Each caller says a word and closes, with CONTROL=1 after reading the greeting.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"perch.example/perch/addr"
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

var ctx = context.Background()

func start(listen string) *host.Agent {
	return must(host.Start(ctx, host.Config{Cluster: must(cluster.Load(os.Getenv("PERCH_CLUSTER"))), Listen: must(addr.ParseLocator(listen))}))
}

func main() {
	a := start(os.Args[2])
	if os.Args[1] == "serve" {
		l := must(a.Listen(ctx))
		fmt.Println("listening", l.ID())
		for {
			c := must(l.Accept(ctx))
			_ = c.Send(ctx, []byte("busy, try later"))
			must(0, c.Close())
		}
	}
	for range must(strconv.Atoi(os.Args[4])) {
		c := must(a.Dial(ctx, must(addr.ParseID(os.Args[3]))))
		_ = c.Send(ctx, []byte("hello"))
		if os.Getenv("CONTROL") != "" {
			_, _ = c.Receive(ctx)
		}
		must(0, c.Close())
	}
	time.Sleep(20 * time.Second)
	before := a.Stats().Streams
	time.Sleep(5 * time.Second)
	after := a.Stats().Streams
	fmt.Printf("%d retransmissions from 20 s to 25 s after the last Close: %+v\n", after.Retransmitted-before.Retransmitted, after)
}
