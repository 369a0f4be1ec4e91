package store_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"perch.example/perch/addr"
	"perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/node/rpc"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/transport"
)

func errorOf[T any](_ T, err error) error { return err }

func TestAHostActsOnlyOnItselfAndItsTasks(t *testing.T) {
	c := newCluster(t, 3, 2)
	own, other := c.hosts[0].Locator(), c.hosts[1].Locator()
	theirs := c.create(1, "h1")
	for _, replica := range c.cluster.Replicas { // each of which passes registrations on
		h0 := must(client.New(client.Config{Cluster: c.cluster.WithReplicas([]addr.Locator{replica}), Role: cluster.Host, From: own, Patience: time.Minute}))
		if err := errorOf(h0.RegisterHost(c.ctx, client.RegisterHostRequest{Name: "h1", Locator: other})); client.ReasonOf(err) != client.Denied {
			t.Errorf("registering another host through %v: %v", replica, err)
		}
		h0.Close()
	}
	h0 := must(client.New(client.Config{Cluster: c.cluster, Role: cluster.Host, From: own, Patience: time.Minute}))
	defer h0.Close()
	ours := must(h0.CreateTasks(c.ctx, echoes(2, "h0"))).First
	for what, err := range map[string]error{
		"create there":    errorOf(h0.CreateTasks(c.ctx, echoes(1, "h1"))),
		"create anywhere": errorOf(h0.CreateTasks(c.ctx, echoes(1, ""))),
		"delete":          errorOf(h0.DeleteTasks(c.ctx, client.DeleteRequest{IDs: []addr.ID{ours, theirs}})),
		"switch off":      errorOf(h0.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "h1"})),
		"move":            errorOf(h0.Move(c.ctx, client.MoveRequest{ID: theirs, To: "h0"})),
	} {
		if client.ReasonOf(err) != client.Denied {
			t.Errorf("%s: %v", what, err)
		}
	}
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: cluster.Host, To: cluster.Replica, Server: must(c.Leader(c.ctx)), From: own}))
	defer conn.Close()
	batch := must(perchv1.NewStoreServiceClient(conn, conn.URL()).Batch(c.ctx, connect.NewRequest(&perchv1.BatchRequest{
		Writes: []*perchv1.BatchWrite{{Request: &perchv1.BatchWrite_Move{Move: &perchv1.MoveRequest{Address: theirs.String(), To: "h0"}}}},
	})))
	if !batch.Receive() || batch.Msg().Answers[0].GetError().GetCode() != uint32(connect.CodePermissionDenied) {
		t.Errorf("a move in a batch: %v, %v", batch.Msg(), batch.Err())
	}
	if task := must(h0.GetTask(c.ctx, theirs)); task.State != client.TaskRunning || task.Host != "h1" {
		t.Fatalf("the other host's task is %+v", task)
	}
	for range 2 { // the repeat of a write gives the first answer, though the task is no longer the host's
		must(h0.DeleteTasks(c.ctx, client.DeleteRequest{RequestID: "delete", IDs: []addr.ID{ours}}))
	}
	if lost := must(h0.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "h0"})); lost != 1 {
		t.Errorf("%d tasks were lost with the host", lost)
	}
}

// A cuttable network makes no more connections once it is cut.
type cuttable struct {
	transport.Network
	cut atomic.Bool
}

func (n *cuttable) Dial(ctx context.Context, to addr.Locator) (net.Conn, error) {
	if n.cut.Load() {
		return nil, net.ErrClosed
	}
	return n.Network.Dial(ctx, to)
}

func TestOnlyItsOwnMachineTakesTheNameOfASilentHost(t *testing.T) {
	c := newCluster(t, 1, 1)
	places := testnet.Locators(3) // where nothing answers
	register := func(at addr.Locator, machine string) error {
		h := must(client.New(client.Config{Cluster: c.cluster, Role: cluster.Host, From: at, Patience: time.Minute}))
		defer h.Close()
		return errorOf(h.RegisterHost(c.ctx, client.RegisterHostRequest{Name: "silent", Locator: at, Machine: []byte(machine)}))
	}
	check(t, register(places[0], "its own"))
	for _, machine := range []string{"another", ""} {
		if err := register(places[1], machine); client.ReasonOf(err) != client.Conflict {
			t.Fatalf("from the machine %q: %v", machine, err)
		}
	}
	check(t, register(places[2], "its own"))
	must(c.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "silent"}))
	check(t, register(places[1], "another"))

	if c.cluster.MachineSecret() != nil { // which an agent then registers with
		link := &cuttable{Network: transport.OS}
		agent := must(host.Start(c.ctx, host.Config{Cluster: c.cluster, Name: "crashed", Listen: places[2], Network: link}))
		link.cut.Store(true) // or it would say that it is off
		check(t, agent.Close())
		h0 := client.RegisterHostRequest{Name: "crashed", Locator: places[0], Machine: []byte("another")}
		if err := errorOf(c.RegisterHost(c.ctx, h0)); client.ReasonOf(err) != client.Conflict {
			t.Errorf("in place of an agent: %v", err)
		}
	}
}

func TestANameWithAStraySpaceIsRefused(t *testing.T) {
	c := newCluster(t, 3, 1)
	at := testnet.Locators(1)[0]
	for _, replica := range c.cluster.Replicas {
		for _, cfg := range []host.Config{{Name: "h0 "}, {Name: "h9", Rack: " r0"}} {
			cfg.Cluster, cfg.Listen = c.cluster.WithReplicas([]addr.Locator{replica}), at
			if _, err := host.Start(c.ctx, cfg); client.ReasonOf(err) != client.Invalid || !strings.Contains(err.Error(), "space") {
				t.Fatalf("%q in %q: %v", cfg.Name, cfg.Rack, err)
			}
		}
	}
}

func TestAListAndAWatchMirrorTheHosts(t *testing.T) {
	c := newCluster(t, 1, 4)
	list := func() map[uint32]client.Host {
		all := make(map[uint32]client.Host)
		for h, err := range c.ListHosts(c.ctx, client.HostFilter{}) {
			check(t, err)
			all[h.ID] = h
		}
		return all
	}
	var mu sync.Mutex
	mirror, from := list(), c.stores[0].Stats().Revision
	go func() {
		for e, err := range c.Watch(c.ctx, client.WatchRequest{After: &from}) {
			if err != nil {
				return
			}
			mu.Lock()
			if e.Host != nil {
				mirror[e.Host.ID] = *e.Host
			}
			maps.DeleteFunc(mirror, func(_ uint32, h client.Host) bool { return h.State == client.HostRetired })
			mu.Unlock()
		}
	}()
	named := func(name string) client.CordonRequest { return client.CordonRequest{Hosts: []string{name}} }
	for i, change := range []func() error{
		func() error { return c.Cordon(c.ctx, client.CordonRequest{Rack: "r0"}) },
		func() error { return c.Uncordon(c.ctx, client.CordonRequest{Rack: "r0"}) },
		func() error { return errorOf(c.Drain(c.ctx, client.DrainRequest{Hosts: []string{"h1"}}, nil)) },
		func() error { return errorOf(c.SwitchOff(c.ctx, client.SwitchOffRequest{Host: "h2"})) },
		func() error { return c.RetireHosts(c.ctx, named("h2")) },
		func() error { return c.RetireHosts(c.ctx, named("h3")) },
		func() error {
			a, err := host.Start(c.ctx, host.Config{Cluster: c.cluster, Listen: testnet.Locators(1)[0], Name: "h2", Rack: "r9"})
			if err == nil {
				t.Cleanup(func() { _ = a.Close() })
			}
			return err
		},
	} {
		check(t, change())
		for end := time.Now().Add(10 * time.Second); ; time.Sleep(5 * time.Millisecond) {
			want := list()
			mu.Lock()
			got := maps.Clone(mirror)
			mu.Unlock()
			if reflect.DeepEqual(got, want) {
				break
			} else if time.Now().After(end) {
				t.Fatalf("after change %d the mirror is %+v, and the list %+v", i, got, want)
			}
		}
	}
}

func TestAQuietWatchIsToldHowFarItIs(t *testing.T) {
	c := newCluster(t, 1, 1)
	task := c.create(1, "h0")
	conn := must(rpc.NewClient(rpc.ClientConfig{Cluster: c.cluster, As: cluster.Reader, To: cluster.Replica, Server: c.cluster.Replicas[0]}))
	defer conn.Close()
	watch := must(perchv1.NewStoreServiceClient(conn, conn.URL()).Watch(c.ctx, connect.NewRequest(&perchv1.WatchRequest{Addresses: []string{task.String()}})))
	defer time.AfterFunc(30*time.Second, conn.Close).Stop()
	watch.Receive()
	last := uint64(must(c.GetTask(c.ctx, c.create(3, "h0")+2)).Version)
	var told []uint64
	for len(told) < 2 || slices.Min(told[len(told)-2:]) < last { // the second has nothing new, and is a heartbeat
		if !watch.Receive() {
			t.Fatalf("told of %v, and never twice of %d: %v", told, last, errors.Unwrap(watch.Err()))
		}
		told = append(told, watch.Msg().Revision)
	}
}
