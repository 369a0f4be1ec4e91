package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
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

// watch IP SLOW EVENTS_PER_S TASKS
func watch() {
	open := func() *client.Client { return must(client.New(client.Config{Cluster: cl})) }
	var slowErrs atomic.Int64
	for range num(3) {
		go func() {
			n := 0
			for _, err := range open().Watch(ctx, client.WatchRequest{}) {
				if err != nil {
					slowErrs.Add(1)
					return
				}
				if n++; n%20 == 0 {
					time.Sleep(20 * time.Second / time.Duration(num(4)))
				}
			}
		}()
	}
	var seen atomic.Int64
	go func() {
		for _, err := range open().Watch(ctx, client.WatchRequest{}) {
			if err != nil {
				fmt.Println("fast watcher:", err)
				return
			}
			seen.Add(1)
		}
	}()
	time.Sleep(time.Second)
	c, made := open(), 0
	for i := range 20 {
		at := time.Now()
		r := must(c.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo", Count: num(5)}}}))
		var ids []addr.ID
		for t := range r.Tasks() {
			ids = append(ids, t.ID)
		}
		must(c.DeleteTasks(ctx, client.DeleteRequest{IDs: ids}))
		made += 2 * num(5)
		time.Sleep(time.Until(at.Add(time.Second)))
		if i%4 == 3 {
			fmt.Println("made", made, "seen", seen.Load(), "slow ended", slowErrs.Load())
		}
	}
	fmt.Println("behind", made-int(seen.Load()))
}

func main() { watch() }
