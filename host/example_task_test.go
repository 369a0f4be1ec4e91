package host_test

import (
	"fmt"
	"strconv"

	"perch.example/perch/host"
)

// counter answers each message with how many it has had.
type counter struct {
	host.Base
	count int
}

func (c *counter) Message(s *host.Stream, _ []byte) {
	c.count++
	if s.Send([]byte(strconv.Itoa(c.count))) == nil && s.Full() {
		s.Pause() // the peer is not reading its answers
	}
}

func (c *counter) Writable(s *host.Stream) { s.Unpause() }

func (c *counter) Checkpoint() ([]byte, error) { return []byte(strconv.Itoa(c.count)), nil }

var counterKind = host.Kind{
	New: func(*host.Env, []byte) (host.Task, error) { return new(counter), nil },
	Restore: func(_ *host.Env, state []byte) (host.Task, error) {
		count, err := strconv.Atoi(string(state))
		return &counter{count: count}, err
	},
	Inline: true,
}

// A task keeps its state and its open streams when it moves.
func ExampleKind() {
	c := startCluster()
	defer c.stop()
	kinds := map[string]host.Kind{"counter": counterKind}
	first, second := c.startHost(host.Config{Kinds: kinds}), c.startHost(host.Config{Kinds: kinds})
	task := c.create("counter", first)

	conn := must(c.startHost(host.Config{}).Dial(c.ctx, task))
	defer conn.Close()
	ask := func() {
		check(conn.Send(c.ctx, nil))
		fmt.Printf("%s\n", must(conn.Receive(c.ctx)))
	}
	ask()
	check(c.move(task, second))
	check(first.Close())
	ask()
	// Output:
	// 1
	// 2
}
