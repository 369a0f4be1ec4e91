package host_test

import (
	"errors"
	"fmt"
	"io"

	"perch.example/perch/client"
	"perch.example/perch/host"
)

// A program becomes a host of the cluster, and the store can then place tasks on it.
func ExampleStart() {
	c := startCluster() // outside a test: cluster.Load(dir)
	defer c.stop()

	agent := must(host.Start(c.ctx, host.Config{Cluster: c.Cluster, Name: "web-1", Rack: "r1", Listen: c.address()}))
	defer agent.Close()

	for h, err := range c.scheduler.ListHosts(c.ctx, client.HostFilter{Rack: "r1"}) {
		check(err)
		fmt.Println(h.Name, h.State)
	}
	// Output: web-1 active
}

func ExampleAgent_Dial() {
	c := startCluster()
	defer c.stop()
	echo := c.create(host.EchoKind, c.startHost(host.Config{}))

	agent := must(host.Start(c.ctx, host.Config{Cluster: c.Cluster, Listen: c.address(), Transient: true}))
	defer agent.Close()
	conn := must(agent.Dial(c.ctx, echo))
	defer conn.Close()

	check(conn.Send(c.ctx, []byte("hello")))
	fmt.Printf("%s\n", must(conn.Receive(c.ctx)))
	// Output: hello
}

func ExampleAgent_Listen() {
	c := startCluster()
	defer c.stop()
	server, caller := c.startHost(host.Config{}), c.startHost(host.Config{})

	listener := must(server.Listen(c.ctx))
	defer listener.Close()

	out := must(caller.Dial(c.ctx, listener.ID()))
	check(out.Send(c.ctx, []byte("one")))
	check(out.Send(c.ctx, []byte("two")))
	check(out.Close())

	in := must(listener.Accept(c.ctx))
	defer in.Close()
	for {
		msg, err := in.Receive(c.ctx)
		if errors.Is(err, io.EOF) {
			break
		}
		check(err)
		fmt.Printf("%s\n", msg)
	}
	// Output:
	// one
	// two
}
