// Arguments: an IP, a case ("full", "move", "timeout" or "wait"), and CONTROL. A Go task pauses its stream, whose sender then goes.
// It prints how many of the sender's 5 messages the task read, and how the stream ended.
package main

import (
	"context"
	"fmt"
	"os"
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

var (
	senderEnv, readerEnv atomic.Pointer[host.Env]
	read                 atomic.Int32
	accepted             = make(chan struct{}, 2)
	ended                = make(chan error, 2)
)

type sender struct {
	host.Base
	env *host.Env
	to  addr.ID
}

func (t sender) Resume() {
	senderEnv.Store(t.env)
	s := must(t.env.Dial(t.to))
	if s.Pause(); t.env.Epoch() == 1 {
		for range 5 {
			must(0, s.Send([]byte("order")))
		}
		if os.Args[2] == "full" || os.Args[2] == "timeout" {
			s.Close()
		}
	}
}
func (sender) Message(*host.Stream, []byte) {}

type reader struct {
	host.Base
	env *host.Env
}

func (t reader) Resume()                    { readerEnv.Store(t.env) }
func (reader) Accept(s *host.Stream)        { s.Pause(); accepted <- struct{}{} }
func (reader) Message(*host.Stream, []byte) { read.Add(1) }
func (reader) Checkpoint() ([]byte, error)  { return nil, nil }
func (reader) Closed(s *host.Stream, err error) {
	if s.ID() == 1 {
		ended <- err
	}
}

func onStream(f func(*host.Stream)) {
	env := readerEnv.Load()
	must(0, env.Do(func() {
		if s := env.Stream(1); s != nil {
			f(s)
		}
	}))
}

func main() {
	ctx, control := context.Background(), os.Args[3] != "0"
	keys := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	newReader := func(env *host.Env, _ []byte) (host.Task, error) { return reader{env: env}, nil }
	newSender := func(env *host.Env, to []byte) (host.Task, error) {
		return sender{env: env, to: must(addr.ParseID(string(to)))}, nil
	}
	kinds := map[string]host.Kind{"reader": {New: newReader, Restore: newReader}, "sender": {New: newSender, Restore: newSender}}
	for i, name := range []string{"a", "b", "c"} {
		must(host.Start(ctx, host.Config{Cluster: keys, Name: name, Listen: must(addr.ParseLocator(fmt.Sprint(os.Args[1], ":750", i))), Kinds: kinds}))
	}
	store := must(client.New(client.Config{Cluster: keys}))
	create := func(g client.TaskGroup) addr.ID {
		return must(store.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{g}})).First
	}
	r := create(client.TaskGroup{Kind: "reader", Host: "a"})
	s := create(client.TaskGroup{Kind: "sender", Host: "c", Args: []byte(r.String())})
	<-accepted
	time.Sleep(time.Second)
	env := senderEnv.Load()
	must(0, env.Do(func() {
		for s := range env.Streams() {
			if s.Buffered() > 0 {
				must(0, fmt.Errorf("not acknowledged"))
			}
		}
	}))
	if os.Args[2] == "full" {
		onStream(func(s *host.Stream) {
			for i := 0; !s.Full() && (!control || i == 0); i++ {
				must(0, s.Send(make([]byte, 100_000)))
			}
		})
		time.Sleep(time.Second)
		onStream(func(s *host.Stream) {
			for !control && !s.Full() {
				must(0, s.Send(make([]byte, 100_000)))
			}
		})
		must(store.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{s}}))
		time.Sleep(time.Second)
		onStream(func(s *host.Stream) { _ = s.Send([]byte("more")) })
		time.Sleep(6 * time.Second)
	} else if os.Args[2] == "timeout" {
		must(0, os.WriteFile("acknowledged", nil, 0o600))
		for _, err := os.Stat("cut"); err != nil; _, err = os.Stat("cut") {
			time.Sleep(20 * time.Millisecond)
		}
		if !control {
			onStream(func(s *host.Stream) { must(0, s.Send([]byte("answer"))) })
			err := <-ended
			for err == nil { // the sender's Close comes first
				err = <-ended
			}
			ended <- err
		}
	} else if os.Args[2] == "wait" {
		if control {
			onStream((*host.Stream).Unpause)
			onStream((*host.Stream).Pause)
		}
		must(store.DeleteTasks(ctx, client.DeleteRequest{IDs: []addr.ID{s}}))
		time.Sleep(time.Second)
		onStream(func(s *host.Stream) { must(0, s.Send([]byte("answer"))); s.Close() })
	} else {
		_ = env.Do(func() { env.Fail(fmt.Errorf("crashed")) })
		for must(store.GetTask(ctx, s)).State != client.TaskLost {
			time.Sleep(20 * time.Millisecond)
		}
		must(store.RestartTask(ctx, client.RestartRequest{ID: s, Host: "c", Args: []byte(r.String())}))
		<-accepted // so the reader's agent knows of the restart
		if !control {
			must(store.Move(ctx, client.MoveRequest{ID: r, To: "b"}))
		}
		time.Sleep(time.Second)
	}
	if os.Args[2] != "wait" {
		onStream((*host.Stream).Unpause)
	}
	select {
	case err := <-ended:
		fmt.Printf("%d messages, and then: %v\n", read.Load(), err)
	case <-time.After(20 * time.Second):
		fmt.Printf("%d messages, and no end in 20 s\n", read.Load())
	}
}
