package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/wire"
)

// shuttle moves a task to and fro through the Go client until stop is called, which fails the test if it
// never moved.
func (s *busySite) shuttle(id addr.ID, hosts ...string) (stop func()) {
	quit, moves := make(chan struct{}), make(chan int)
	go func() {
		for n := 0; ; n++ {
			select {
			case <-quit:
				moves <- n
				return
			default:
				s.move(hosts[n%len(hosts)], id)
			}
		}
	}()
	stopped := false
	stop = func() {
		if !stopped {
			stopped = true
			if close(quit); <-moves == 0 {
				s.Error("the task never moved")
			}
		}
	}
	s.Cleanup(stop)
	return stop
}

func (s *busySite) newReplica(name string) node {
	n := s.newNode(name, "replica", "store", "--join", "--data-dir", s.TempDir(), "--runtime-dir", s.TempDir())
	s.eventually(name+" has met the members", func() bool {
		status, _ := s.api.Status(s.ctx, must(addr.ParseLocator(n.Locator)))
		return strings.Contains(status.Replica.WaitingFor, "not a member")
	})
	return n
}

func TestEveryReplicaIsReplacedUnderLoad(t *testing.T) {
	s := upBusy(t)
	tasks := s.create(5, "host-0")
	s.talkTo(tasks...)
	stop := s.shuttle(tasks[0], "host-1", "host-0")
	old, fourth := s.role("replica"), s.newReplica("fourth")

	s.contains(s.exits(exitRefused, "replica", "add", old[0].Locator).stderr, "a member already")
	s.contains(s.exits(exitRefused, "replica", "remove", fourth.Locator).stderr, "not a member")
	s.end(old[2], syscall.SIGKILL)
	s.contains(s.exits(exitRefused, "replica", "remove", old[0].Locator, "--patience", "1m").stderr, "no majority")

	s.contains(s.run("replica", "add", fourth.Locator), fourth.Locator, "--save")
	s.run("replica", "remove", old[2].Locator)
	s.awaitHealth() // although cluster.yaml still lists the dead one
	for _, n := range old[:2] {
		successor := s.newReplica("for-" + n.Name)
		s.run("replica", "replace", n.Locator, successor.Locator, "--save", "--patience", "1m")
		s.run("replica", "replace", n.Locator, successor.Locator, "--patience", "1m") // as after an unknown outcome
		s.contains(s.exits(exitRefused, "replica", "replace", old[2].Locator, successor.Locator).stderr, "no record", fourth.Locator)
		s.awaitHealth()
		s.streamsFlow()
		s.end(n, syscall.SIGKILL)
	}
	s.contains(s.run("replica", "list"), fourth.Locator)

	// The client, the routers and the hosts were configured with none of these.
	s.end(s.leader(), syscall.SIGKILL)
	stop()
	s.move("host-2", tasks...)
	s.talkTo(s.create(1, "host-3")...)
	s.streamsFlow()
	s.eventually("the embedded host calls the new members", func() bool {
		ctx, cancel := context.WithTimeout(s.ctx, time.Second)
		defer cancel()
		_, err := s.sender.Listen(ctx)
		return err == nil
	})
}

func TestEveryRouterIsReplacedWithoutRestartingHosts(t *testing.T) {
	s := upBusy(t)
	tasks := s.create(5, "host-0")
	s.talkTo(tasks...)
	stop := s.shuttle(tasks[0], "host-1", "host-0")
	old, added := s.role("router"), s.newNode("added", "router", "router")
	s.awaitStatus(added.Locator)
	for _, n := range old {
		s.run("router", "remove", n.Locator)
		s.streamsFlow()
		s.end(n, syscall.SIGTERM)
	}
	s.exits(exitRefused, "router", "remove", old[0].Locator)
	s.talkTo(s.create(1, "host-3")...) // a miss, which only the new router can answer
	stop()
	s.streamsFlow()
	s.awaitHealth()
}

func TestHostsAreCordonedAndRetired(t *testing.T) {
	s := upBusy(t)
	s.talkTo(s.create(5, "host-0")...)
	s.run("cordon", "--rack", "rack-0")
	s.exits(exitRefused, "task", "create", "--host", "host-1")
	s.contains(s.exits(exitRefused, "host", "retire", "--rack", "rack-0").stderr, `"host-0" still has tasks`)
	s.run("uncordon", "host-1")
	s.talkTo(s.create(1, "host-1")...)

	s.run("drain", "--rack", "rack-0")
	s.run("host", "retire", "--rack", "rack-0")
	s.eventually("its agent stops", func() bool { return !s.node("host-0").alive() })
	if list := s.run("host", "list"); strings.Contains(list, "host-0") || strings.Contains(list, "host-1") {
		t.Errorf("retired hosts are listed:\n%s", list)
	}
	s.contains(s.run("status"), "3 hosts (0 cordoned, 0 off)")
	s.exits(exitRefused, "uncordon", "host-0")
	s.streamsFlow()

	s.launch(s.node("host-0")) // the name can come back, and takes tasks
	s.awaitStatus("4 hosts (0 cordoned, 0 off)")
	s.talkTo(s.create(1, "host-0")...)
	s.streamsFlow()
}

func TestKeysAndAuthorityAreReplacedWithNoLostPacket(t *testing.T) {
	s := upBusy(t)
	tasks := s.create(10, "host-0")
	s.talkTo(tasks...)
	stop := s.shuttle(tasks[0], "host-1", "host-2")
	before := s.copyDir(s.Cluster)
	thief := must(client.New(client.Config{Cluster: must(cluster.Load(before)), Patience: 300 * time.Millisecond}))
	defer thief.Close()
	s.eventually("the thief is connected", func() bool { return second(thief.Leader(s.ctx)) == nil }) // and it stays so

	s.exits(exitFailed, "keys", "promote")
	for round, stage := range []string{"add", "promote", "retire", "renew"} {
		s.run("keys", stage)
		if round == 0 {
			s.exits(exitFailed, "keys", "retire")
			s.contains(s.exits(exitFailed, "keys", "check", "--wait", "300ms").stdout, "differs")
		}
		for _, n := range s.Nodes { // one at a time, so that every pair meets at different stages
			s.signal(n, syscall.SIGHUP)
			s.eventually(n.Name+" reloads", func() bool { return strings.Count(s.log(n), "reloaded the keys") == round+1 })
			s.streamsFlow()
		}
		s.check(s.keys.Reload())
		s.contains(s.run("keys", "check", "--wait", "1m"), fmt.Sprint("All ", len(s.Nodes)+1, " nodes"))
	}
	stop()
	for _, n := range s.Nodes {
		if strings.Contains(s.log(n), "no key here opens") {
			t.Errorf("%s dropped a datagram:\n%s", n.Name, s.log(n))
		}
	}
	if dropped := s.sender.Stats().Drops["unauthenticated"]; dropped != 0 {
		t.Errorf("the sender dropped %d datagrams", dropped)
	}
	if _, err := thief.Leader(s.ctx); err == nil {
		t.Error("a certificate of the old authority still works")
	}
	router := s.role("router")[0]
	codec := must(wire.NewCodec(1, must(must(cluster.Load(before)).DatagramKeys()), strings.NewReader(strings.Repeat("x", 12))))
	s.sendUntil(router, codec.Seal(nil, must(addr.ParseLocator(router.Locator)), new(wire.Ping)), "no key here opens")

	// The cluster is the same one to a node that restarts.
	s.end(router, syscall.SIGTERM)
	s.launch(router)
	s.awaitHealth()
	s.streamsFlow()
	if old := must(cluster.Load(before)).ID(); old != must(cluster.Load(s.Cluster)).ID() {
		t.Errorf("the cluster is no longer %s", old)
	}
}

// sendUntil sends a node a datagram until it logs some words.
func (s *busySite) sendUntil(n node, datagram []byte, words string) {
	s.Helper()
	conn := must(net.Dial("udp4", n.Locator))
	defer func() { _ = conn.Close() }()
	s.eventually(n.Name+" logs "+words, func() bool {
		must(conn.Write(datagram))
		return strings.Contains(s.log(n), words)
	})
}

func TestEachRoleIsHeldToItsCalls(t *testing.T) {
	s := upBusy(t)
	task := s.create(1, "host-0")[0]
	nowhere := must(addr.ParseLocator(s.node("host-3").Locator)) // no replica or router is there
	const reading, scheduling = "admin scheduler reader", "admin scheduler"
	calls := []struct {
		name, roles string
		call        func(*client.Client) error
	}{
		{"get", reading + " host", func(c *client.Client) error { return second(c.GetTask(s.ctx, task)) }},
		{"move", scheduling, func(c *client.Client) error { return second(c.Move(s.ctx, client.MoveRequest{ID: task})) }},
		{"drain", scheduling, func(c *client.Client) error {
			return second(c.Drain(s.ctx, client.DrainRequest{Rack: "no-such-rack"}, nil))
		}},
		{"switch off", scheduling, func(c *client.Client) error { return second(c.SwitchOff(s.ctx, client.SwitchOffRequest{Host: "none"})) }},
		{"retire", scheduling, func(c *client.Client) error { return c.RetireHosts(s.ctx, client.CordonRequest{Rack: "none"}) }},
		{"register a host", "admin host", func(c *client.Client) error {
			return second(c.RegisterHost(s.ctx, client.RegisterHostRequest{Name: "twin", Locator: nowhere}))
		}},
		{"register a router", "admin router", func(c *client.Client) error { return second(c.RegisterRouter(s.ctx, nowhere)) }},
		{"remove a router", "admin", func(c *client.Client) error { return c.RemoveRouter(s.ctx, nowhere) }},
		{"change replicas", "admin", func(c *client.Client) error {
			return second(c.ChangeReplicas(s.ctx, client.ReplicaChange{Remove: nowhere}))
		}},
		{"back up", "admin", func(c *client.Client) error { return second(c.Backup(s.ctx)) }},
		{"reconcile", "admin", func(c *client.Client) error { return second(c.Reconcile(s.ctx, client.ReconcileRequest{})) }},
		{"vouch", "admin", func(c *client.Client) error { return second(c.Vouch(s.ctx, s.keys.Replicas[0])) }},
	}
	for _, role := range cluster.Roles() {
		keys := must(cluster.Load(s.copyDir(s.Cluster, "cluster.yaml", "ca.crt", string(role)+".pem")))
		c := must(client.New(client.Config{Cluster: keys, Role: role, From: nowhere, Patience: time.Minute}))
		for _, k := range calls {
			err := k.call(c)
			if denied := client.ReasonOf(err) == client.Denied; denied == slices.Contains(strings.Fields(k.roles), string(role)) {
				t.Errorf("%s as %s: %v", k.name, role, err)
			}
		}
		c.Close()
	}
}

func second[T any](_ T, err error) error { return err }

func TestEveryRoleIsRestartedInMidDrain(t *testing.T) {
	s := upBusy(t)
	draining, staying := s.create(400, "host-0"), s.create(4, "host-2")
	s.talkTo(slices.Concat(draining[:4], draining[200:204], draining[396:], staying)...)
	// Two tasks a second outlast the restarts, and the rest then go at full speed.
	drain := s.start("drain", "host-0", "--over", "200s", "--request-id", "slow", "--json", "--patience", "1m")
	progress := func() {
		left := len(s.records(0, "task", "list", "--host", "host-0", "--patience", "1m"))
		s.eventually("the drain goes on", func() bool { return len(s.records(0, "task", "list", "--host", "host-0", "--patience", "1m")) < left })
		s.streamsFlow()
	}
	for _, n := range slices.Concat(s.role("replica"), s.role("router")) {
		s.end(s.node(n.Locator), syscall.SIGTERM)
		s.launch(n)
		s.awaitHealth()
		progress()
	}
	for _, name := range []string{"host-1", "host-2", "host-3"} {
		s.run("drain", name)
		s.restartHost(name)
		s.run("uncordon", name)
		progress()
	}
	s.run("drains", "update", "slow", "--over", "0")
	s.run("drain", "host-0")
	moved := make(map[string]bool)
	for line := drain.line(); !strings.Contains(line, `"moved":`); line = drain.line() {
		if r := parseRecord(s.shell, line); r.Outcome == "committed" {
			if moved[r.Address] {
				t.Errorf("reported twice: %s", line)
			}
			moved[r.Address] = true
		}
	}
	if code := drain.wait(); code != 0 || len(moved) != len(draining) {
		t.Errorf("the first drain reported %d of %d tasks, and exited %d: %s", len(moved), len(draining), code, &drain.stderr)
	}
	s.restartHost("host-0")
	s.streamsFlow()
	s.awaitHealth()
}

func TestAnotherWireVersionIsNamed(t *testing.T) {
	s := upBusy(t)
	datagram := make([]byte, 100)
	datagram[0] = wire.Version + 1
	for _, role := range []string{"replica", "router", "host"} {
		s.sendUntil(s.role(role)[0], datagram, fmt.Sprintf("theirs=%d ours=%d", wire.Version+1, wire.Version))
	}

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(s.keys.ClientTLS(cluster.Host, cluster.Replica))}}
	defer web.CloseIdleConnections()
	request := must(http.NewRequest(http.MethodPost, "https://"+s.leader().Locator+"/perch.v1.StoreService/RegisterHost",
		strings.NewReader(`{"name": "future", "locator": "`+s.node("host-0").Locator+`"}`)))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Perch-Wire": {fmt.Sprint(wire.Version + 1)}}
	response, err := web.Do(request)
	s.check(err)
	defer func() { _ = response.Body.Close() }()
	s.contains(string(must(io.ReadAll(response.Body))), "failed_precondition", "wire format mismatch")
}
