// Arguments: IP, the number of streams whose client has stopped reading. It prints the ms that 300 small replies take on another.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync"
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
	server, slow, healthy := agent(":7501"), agent(":7502"), agent(":7503")
	l := must(server.Listen(ctx))
	var filling sync.WaitGroup
	for range must(strconv.Atoi(os.Args[2])) {
		must(slow.Dial(ctx, l.ID()))
		conn := must(l.Accept(ctx))
		filling.Go(func() {
			for err := error(nil); err == nil; {
				t, cancel := context.WithTimeout(ctx, 2*time.Second)
				err = conn.Send(t, make([]byte, 16<<10))
				cancel()
			}
		})
	}
	filling.Wait()
	in := must(healthy.Dial(ctx, l.ID()))
	out := must(l.Accept(ctx))
	began := time.Now()
	go func() {
		for range 300 {
			must(0, out.Send(ctx, make([]byte, 100)))
		}
	}()
	for range 300 {
		must(in.Receive(ctx))
	}
	fmt.Println(time.Since(began).Milliseconds())
}
