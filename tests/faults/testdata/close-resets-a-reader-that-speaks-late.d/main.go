// Arguments: IP, and whether the client reports its progress. It prints how many of 200 messages it got, and how the stream ended.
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
		fmt.Println("set-up:", err)
		os.Exit(2)
	}
	return v
}

func main() {
	ctx := context.Background()
	cl := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := func(port string) *host.Agent {
		return must(host.Start(ctx, host.Config{Cluster: cl, Listen: must(addr.ParseLocator(os.Args[1] + port))}))
	}
	server, client := agent(":7501"), agent(":7502")
	l := must(server.Listen(ctx))
	in := must(client.Dial(ctx, l.ID()))
	out := must(l.Accept(ctx))
	for range 200 {
		must(0, out.Send(ctx, make([]byte, 10_000)))
	}
	must(0, out.Close())
	began := time.Now()
	for n := 0; ; n++ {
		if _, err := in.Receive(ctx); err != nil {
			fmt.Printf("%d messages in %.1f s, and then: %v\n", n, time.Since(began).Seconds(), err)
			return
		}
		if n < 50 {
			time.Sleep(300 * time.Millisecond)
		}
		if os.Args[2] == "reports" && n == 40 {
			_ = in.Send(ctx, []byte("working"))
		}
	}
}
