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

func listeners() {
	a := agent(7504)
	var wg sync.WaitGroup
	at := time.Now()
	for range 20 {
		wg.Go(func() {
			for range num(3) / 20 {
				must(a.Listen(ctx))
			}
		})
	}
	wg.Wait()
	fmt.Println("listen", time.Since(at))
	at = time.Now()
	err := a.Close()
	fmt.Printf("close %v %.300v\n", time.Since(at), fmt.Sprint(err))
}

func main() { listeners() }
