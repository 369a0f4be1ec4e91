// Arguments: "serve" and IP:PORT, for an echo.
// Or "call", IP:PORT and the echo's address: a host of the kind "flush", with one stream to the echo. It prints when each slow echo was sent and came back.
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

// A flusher does some work after each change, but not within 10 ms of the last time.
type flusher struct {
	host.Base
	env   *host.Env
	timer *host.Timer
	last  time.Time
}

func (f *flusher) Resume() {
	f.timer = f.env.NewTimer(func() { f.last = f.env.Now() })
	f.last = f.env.Now()
	go func() {
		for f.env.Do(f.changed) == nil {
			time.Sleep(100 * time.Millisecond)
		}
	}()
}

func (f *flusher) Message(*host.Stream, []byte) {}

func (f *flusher) changed() {
	at := f.last.Add(10 * time.Millisecond)
	if os.Getenv("CONTROL") != "" && at.Before(f.env.Now()) {
		at = f.env.Now()
	}
	f.timer.Set(at)
}

func main() {
	ctx := context.Background()
	cfg := host.Config{Cluster: must(cluster.Load(os.Getenv("PERCH_CLUSTER"))), Listen: must(addr.ParseLocator(os.Args[2]))}
	if os.Args[1] == "call" {
		cfg.Name, cfg.Rack = "b", "b"
		cfg.Kinds = map[string]host.Kind{"flush": {
			New:     func(env *host.Env, _ []byte) (host.Task, error) { return &flusher{env: env}, nil },
			Restore: func(env *host.Env, _ []byte) (host.Task, error) { return &flusher{env: env}, nil },
		}}
	}
	a := must(host.Start(ctx, cfg))
	if os.Args[1] == "serve" {
		l := must(a.Listen(ctx))
		fmt.Println("listening", l.ID())
		for c := must(l.Accept(ctx)); ; {
			must(0, c.Send(ctx, must(c.Receive(ctx))))
		}
	}
	c := must(a.Dial(ctx, must(addr.ParseID(os.Args[3]))))
	fmt.Println("flowing")
	for ; ; time.Sleep(100 * time.Millisecond) {
		sent := time.Now()
		must(0, c.Send(ctx, []byte("hello")))
		must(c.Receive(ctx))
		if time.Since(sent) > time.Second {
			fmt.Println("slow", sent.UnixMilli(), time.Now().UnixMilli())
		}
	}
}
