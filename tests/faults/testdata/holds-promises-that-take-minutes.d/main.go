// lab IP PID: three agents and a client. PID is that of the agent of the host "dead". A panic exits 2.
package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
)

var (
	ctx, began      = context.Background(), time.Now()
	checks, broken  atomic.Int64
	sent, received  atomic.Uint64
	reading, failed atomic.Bool
)

func want(promise string, ok bool, evidence ...any) {
	if checks.Add(1); !ok {
		broken.Add(1)
	}
	fmt.Println(time.Since(began).Round(time.Second), promise, ok, evidence)
}

// A task with a peer sends it 5,000 messages. One without pauses its streams until it resumes with reading set.
type task struct {
	host.Base
	env  *host.Env
	peer addr.ID
	hang time.Duration
}

func (t *task) Resume() {
	if t.peer != 0 {
		t.Writable(must(t.env.Dial(t.peer)))
		t.peer = 0
	}
	for s := range t.env.Streams() {
		if reading.Load() {
			s.Unpause()
		}
	}
}

func (t *task) Writable(s *host.Stream) {
	for sent.Load() < 5000 && s.Send(binary.BigEndian.AppendUint64(make([]byte, 992), sent.Load()+1)) == nil {
		sent.Add(1)
	}
}

func (t *task) Message(_ *host.Stream, msg []byte) {
	if binary.BigEndian.Uint64(msg[992:]) != received.Add(1) {
		failed.Store(true)
	}
}

func (t *task) Accept(s *host.Stream)       { s.Pause() }
func (t *task) Closed(*host.Stream, error)  { failed.Store(true) }
func (t *task) Checkpoint() ([]byte, error) { time.Sleep(t.hang); return nil, nil }

func build(env *host.Env, args []byte) (host.Task, error) {
	peer, _ := addr.ParseID(string(args))
	hang, _ := time.ParseDuration(string(args))
	return &task{env: env, peer: peer, hang: hang}, nil
}

func until(d time.Duration) { time.Sleep(d - time.Since(began)) }

func main() {
	keys, agents := must(cluster.Load(os.Getenv("PERCH_CLUSTER"))), map[string]*host.Agent{}
	start := func(name string) {
		at := must(addr.ParseLocator(fmt.Sprint(os.Args[1], ":", 7400+int(name[0]))))
		agents[name] = must(host.Start(ctx, host.Config{Cluster: keys, Name: name, Listen: at, Kinds: map[string]host.Kind{"k": {New: build, Restore: build}}}))
	}
	start("a")
	start("b")
	start("c")
	c := must(client.New(client.Config{Cluster: keys, Patience: 20 * time.Second}))
	request := func(id, kind, on, args string) (client.Created, error) {
		return c.CreateTasks(ctx, client.CreateRequest{RequestID: id, Groups: []client.TaskGroup{{Kind: kind, Host: on, Args: []byte(args)}}})
	}
	create := func(kind, on, args string) addr.ID { return must(request("", kind, on, args)).First }
	move := func(id addr.ID, to string) error {
		_, err := c.Move(ctx, client.MoveRequest{ID: id, To: to})
		return err
	}
	go func() { // the store's clock runs only with its log
		for range time.Tick(time.Second) {
			_ = c.SetPlacement(ctx, client.PlacementRequest{})
		}
	}()
	echo := create("echo", "b", "")
	idle, doomed := must(agents["a"].Dial(ctx, echo)), must(agents["a"].Dial(ctx, create("echo", "dead", "")))
	must(0, syscall.Kill(must(strconv.Atoi(os.Args[2])), syscall.SIGKILL))
	var all sync.WaitGroup
	all.Go(func() {
		long, cancel := context.WithTimeout(ctx, 18*time.Minute)
		defer cancel()
		must(0, doomed.Send(long, nil))
		_, err := doomed.Receive(long)
		want("E9: a dead host times out", errors.Is(err, host.ErrTimeout) && time.Since(began) > 14*time.Minute, err)
		want("G21: its task is not lost", must(c.GetTask(ctx, doomed.Peer())).State == client.TaskRunning)
	})
	all.Go(func() {
		err := move(create("k", "a", "50s"), "b")
		want("E6: a hung checkpoint aborts", client.OutcomeOf(err) == client.Aborted && (time.Since(began)-35*time.Second).Abs() < 6*time.Second, err)
	})
	all.Go(func() {
		id := must(c.NewRequestID(ctx))
		first := must(request(id, "echo", "c", ""))
		drain := must(c.StartDrain(ctx, client.DrainRequest{Hosts: []string{"c"}}))
		must(c.WatchDrain(ctx, drain, nil))
		must(0, c.RetireHosts(ctx, client.CordonRequest{Hosts: []string{"c"}}))
		_ = agents["c"].Close()
		until(595 * time.Second)
		again, err := request(id, "echo", "c", "")
		want("S4: a repeat gets the first answer", err == nil && again.First == first.First, err)
		info, err := c.GetDrain(ctx, drain)
		want("S19: a drain is kept", info.State == client.DrainSafe, err)
		until(850 * time.Second)
		start("c")
		_, err = request(id, "echo", "c", "")
		want("S5: a late repeat is forgotten", client.OutcomeOf(err) == client.Unknown && client.ReasonOf(err) == client.Forgotten, err)
	})
	all.Go(func() {
		want("E11: a message is too large", errors.Is(idle.Send(ctx, make([]byte, host.MaxMessage+1)), host.ErrTooLarge))
		receiver := create("k", "b", "")
		sender := create("k", "a", receiver.String())
		until(17 * time.Minute)
		want("E12: a sender waits", sent.Load() > 2000 && sent.Load() < 3500 && !failed.Load(), sent.Load())
		reading.Store(true)
		err := errors.Join(move(sender, "b"), move(receiver, "a"), move(echo, "a"))
		time.Sleep(3 * time.Second)
		want("G1: all then arrives", err == nil && received.Load() == 5000 && !failed.Load(), err, received.Load())
		brief, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_ = idle.Send(brief, nil)
		_, err = idle.Receive(brief)
		want("B3: an idle stream works", err == nil, err)
	})
	all.Wait()
	if broken.Load() > 0 {
		fmt.Println("FAILS:", broken.Load(), "of", checks.Load(), "checks")
		os.Exit(1)
	}
	fmt.Println("HOLDS: all", checks.Load(), "checks")
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
