// Arguments: an IP and CONTROL. A task sends one-byte messages on 40 streams to a listener that is not reading, and is deleted.
// It prints the live heap in MiB before and after, and the longest that the listener's agent took to answer, in ms.
package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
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

type producer struct{ host.Base }

func (producer) Accept(s *host.Stream) {
	for range 600_000 {
		must(0, s.Send([]byte{1}))
	}
}
func (producer) Message(*host.Stream, []byte) {}

func heap() uint64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return m.HeapAlloc >> 20
}

func main() {
	ctx := context.Background()
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	agent := func(port string, kinds map[string]host.Kind) *host.Agent {
		return must(host.Start(ctx, host.Config{Cluster: keys, Listen: must(addr.ParseLocator(os.Args[1] + port)), Kinds: kinds}))
	}
	build := func(*host.Env, []byte) (host.Task, error) { return producer{}, nil }
	agent(":7501", map[string]host.Kind{"producer": {New: build, Restore: build}})
	store := must(client.New(client.Config{Cluster: keys}))
	id := must(store.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "producer"}}})).First
	reader := agent(":7502", nil)
	l := must(reader.Listen(ctx))
	other := must(reader.Dial(ctx, l.ID()))
	far := must(l.Accept(ctx))
	var conns []*host.Conn
	for range 40 {
		conns = append(conns, must(reader.Dial(ctx, id)))
	}
	time.Sleep(4 * time.Second)
	before := heap()
	if os.Args[2] == "0" {
		must(store.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{id}}))
	}
	var worst time.Duration
	for end := time.Now().Add(4 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		began := time.Now()
		_ = conns[0].Send(ctx, nil)
		must(0, other.Send(ctx, nil))
		must(far.Receive(ctx))
		worst = max(worst, time.Since(began))
	}
	fmt.Println(before, heap(), worst.Milliseconds())
	runtime.KeepAlive(conns)
}
