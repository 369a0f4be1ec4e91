// Arguments: "serve" and IP:PORT, or "call", IP:PORT, the servers' addresses with commas, streams, milliseconds between echoes, bytes and seconds.
// The caller checks each echo, and prints when each that took over 1.5 s was sent and came back.
package main

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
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

func number(i int) int { return must(strconv.Atoi(os.Args[i])) }

func main() {
	a := start(os.Args[2])
	if os.Args[1] == "serve" {
		l := must(a.Listen(ctx))
		fmt.Println("listening", l.ID())
		for {
			c := must(l.Accept(ctx))
			go func() {
				for m, err := c.Receive(ctx); err == nil; m, err = c.Receive(ctx) {
					_ = c.Send(ctx, m)
				}
			}()
		}
	}
	peers := strings.Split(os.Args[3], ",")
	var conns []*host.Conn
	for i := range number(4) {
		conns = append(conns, must(a.Dial(ctx, must(addr.ParseID(peers[i%len(peers)])))))
	}
	fmt.Println("flowing")
	var wg sync.WaitGroup
	var echoes atomic.Int64
	gap, end := time.Duration(number(5))*time.Millisecond, time.Now().Add(time.Duration(number(7))*time.Second)
	for i, c := range conns {
		wg.Go(func() {
			time.Sleep(rand.N(gap))
			for n := 0; time.Now().Before(end); n++ {
				sent, m := time.Now(), fmt.Appendf(nil, "%d %*d", i, number(6), n)
				must(0, c.Send(ctx, m))
				if !bytes.Equal(m, must(c.Receive(ctx))) {
					fmt.Println("WRONG")
				}
				if echoes.Add(1); time.Since(sent) > 1500*time.Millisecond {
					fmt.Println("slow", sent.UnixMilli(), time.Now().UnixMilli())
				}
				time.Sleep(gap)
			}
		})
	}
	wg.Wait()
	fmt.Printf("done %d %+v\n", echoes.Load(), a.Stats().Streams)
}
