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

var ctx = context.Background()
var cl = must(cluster.Load(os.Getenv("PERCH_CLUSTER")))

func num(i int) int { return must(strconv.Atoi(os.Args[i])) }
func agent(port int) *host.Agent {
	return must(host.Start(ctx, host.Config{Cluster: cl, Listen: must(addr.ParseLocator(fmt.Sprint(os.Args[2], ":", port)))}))
}

// stalled IP STREAMS SIZE: so many streams are not read; one more is.
func stalled() {
	s, c, d := agent(7501), agent(7502), agent(7503)
	l := must(s.Listen(ctx))
	var wg sync.WaitGroup
	for range num(3) {
		conn := must(c.Dial(ctx, l.ID()))
		must(l.Accept(ctx))
		wg.Go(func() {
			for b := make([]byte, 16<<10); ; {
				t, cancel := context.WithTimeout(ctx, 2*time.Second)
				err := conn.Send(t, b)
				cancel()
				if err != nil {
					return
				}
			}
		})
	}
	wg.Wait()
	conn := must(d.Dial(ctx, l.ID()))
	in := must(l.Accept(ctx))
	go func() {
		for b := make([]byte, num(4)); conn.Send(ctx, b) == nil; {
		}
	}()
	n, worst := 0, time.Duration(0)
	t, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	for {
		at := time.Now()
		m, err := in.Receive(t)
		worst = max(worst, time.Since(at))
		if err != nil {
			break
		}
		n += len(m)
	}
	fmt.Println("KiB/s", n/4/1024, "worst", worst)
}

func main() { stalled() }
