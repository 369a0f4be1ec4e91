package client_test

import (
	"context"
	"fmt"

	"perch.example/perch/client"
)

func Example() {
	keys, stop := startCluster() // outside a test: cluster.Load(dir)
	defer stop()
	ctx := context.Background()

	c := must(client.New(client.Config{Cluster: keys, Patience: client.Forever}))
	defer c.Close()
	created := must(c.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo", Host: "a"}}}))
	moved := must(c.Move(ctx, client.MoveRequest{ID: created.First, To: "b"}))
	fmt.Println(moved.Task.ID, "moved from", moved.From, "to", moved.To)
	// Output: fd70:6572:6368::1 moved from a to b
}

// Two schedulers decide on the same version of a task. Only the first one's move happens.
func ExampleOutcomeOf() {
	keys, stop := startCluster()
	defer stop()
	ctx := context.Background()
	c := must(client.New(client.Config{Cluster: keys, Patience: client.Forever}))
	defer c.Close()
	created := must(c.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo"}}}))

	for range 2 {
		_, err := c.Move(ctx, client.MoveRequest{ID: created.First, ExpectedVersion: created.FirstVersion})
		switch client.OutcomeOf(err) {
		case client.Committed:
			fmt.Println("moved")
		case client.Unknown:
			fmt.Println("repeat it with the RequestID of the *client.Error")
		case client.Refused, client.Aborted, client.Lost:
			fmt.Println("not moved:", client.ReasonOf(err))
		}
	}
	// Output:
	// moved
	// not moved: version_mismatch
}

func ExampleClient_Drain() {
	keys, stop := startCluster()
	defer stop()
	ctx := context.Background()
	c := must(client.New(client.Config{Cluster: keys, Patience: client.Forever}))
	defer c.Close()
	must(c.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo", Host: "a", Count: 50}}}))

	drained := must(c.Drain(ctx, client.DrainRequest{Hosts: []string{"a"}}, func(event client.DrainEvent) {
		if safe, ok := event.(client.HostSafe); ok {
			fmt.Println("switch off", safe.Host)
		}
	}))
	fmt.Println(drained.Moved, "tasks moved")
	// Output:
	// switch off a
	// 50 tasks moved
}

func ExampleClient_Watch() {
	keys, stop := startCluster()
	defer stop()
	ctx := context.Background()
	c := must(client.New(client.Config{Cluster: keys, Patience: client.Forever}))
	defer c.Close()
	created := must(c.CreateTasks(ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: "echo"}}}))
	must(c.Move(ctx, client.MoveRequest{ID: created.First}))

	for event, err := range c.Watch(ctx, client.WatchRequest{After: &created.FirstVersion}) {
		fmt.Println(must(event, err).Type)
		if event.Type == client.EventTaskMoved {
			break
		}
	}
	// Output:
	// move_begun
	// task_moved
}
