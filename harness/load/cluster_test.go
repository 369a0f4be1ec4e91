package load

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/history"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testcluster"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// fleet is a real cluster in this process, with the plan's tasks created and their streams open.
type fleet struct {
	script   *Script
	store    *client.Client
	hosts    []*Host
	journals string
}

func startFleet(ctx context.Context, t *testing.T, plan *scenario.Plan) *fleet {
	f := &fleet{script: NewScript(plan), journals: t.TempDir()}
	c := testcluster.Start(ctx, testcluster.Config{})
	t.Cleanup(c.Close)
	f.store = c.Scheduler
	var groups []client.TaskGroup
	for index := range plan.Fleet.Hosts {
		journal, err := history.Open(f.journals, scenario.Node{Role: scenario.Host, Index: index})
		check(t, err)
		h := f.script.NewHost(journal)
		agent := c.StartHost(host.Config{Name: hostName(index), Rack: "r", Kinds: map[string]host.Kind{KindName: h.Kind()}, Observer: h})
		t.Cleanup(func() { _, _ = agent.Close(), journal.Close() })
		h.Attach(agent)
		f.hosts = append(f.hosts, h)
		first, end := plan.Fleet.HostTasks(index)
		groups = append(groups, client.TaskGroup{Kind: KindName, Host: hostName(index), Count: end - first})
	}
	created, err := f.store.CreateTasks(ctx, client.CreateRequest{Groups: groups})
	check(t, err)
	f.script.SetTasks(func(task int) addr.ID { return created.First + addr.ID(task) })
	check(t, poll(ctx, func() bool { return c.Routers[0].Stats().Mappings == plan.Fleet.Tasks }))
	for index, h := range f.hosts {
		check(t, h.Open(ctx, index))
	}
	return f
}

func hostName(index int) string { return fmt.Sprint("host-", index) }

// Every task moves twice, while small streams open and close and large messages fill the streams' buffers.
func TestTheScheduleIsPlayedOnceThroughMoves(t *testing.T) {
	plan := planOf(t, `
duration: 1s
fleet: {hosts: 3, tasks: 6}
traffic:
  streams:
    - {name: small, count: 8, rate: 100, size: 1..2000}
    - {name: new, count: 4, rate: 30, lifetime: 100ms}
    - {name: burst, count: 1, rate: 2000, size: 1048576, active: [10ms..16ms]}
moves: {freeze: 0ms..20ms, state: 0..100000}`)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	f := startFleet(ctx, t, plan)
	start := history.Now()
	f.script.SetStart(start)
	for _, h := range f.hosts {
		check(t, h.Start())
	}
	for hop := range 2 {
		for task := range plan.Fleet.Tasks {
			time.Sleep(20 * time.Millisecond)
			_, err := f.store.Move(ctx, client.MoveRequest{ID: f.script.ID(task), To: hostName((plan.Fleet.HostOf(task) + hop + 1) % 3)})
			check(t, err)
		}
	}
	check(t, poll(ctx, func() bool { return !slices.ContainsFunc(f.hosts, func(h *Host) bool { return h.Outstanding() > 0 }) }))

	journals, err := history.ReadDir(f.journals, 0)
	check(t, err)
	type key struct {
		kind      history.Kind
		task      addr.ID
		slot, seq uint32
	}
	kinds, times := map[history.Kind]int{}, map[key][]history.Time{}
	for _, j := range journals {
		for _, r := range j.Records {
			k := key{r.Kind, r.Task, r.Slot, r.Seq}
			kinds[r.Kind]++
			times[k] = append(times[k], r.At)
		}
	}
	messages, streams := 0, 0
	for index := range plan.Slots() {
		slot, generations := plan.Slot(index), map[int]bool{0: true}
		for m, more := plan.Next(slot, scenario.Message{}); more; m, more = plan.Next(slot, m) {
			generation := plan.Generation(slot, m.At)
			messages, generations[generation] = messages+1, true
			from, to := f.script.ID(slot.Sender), f.script.ID(plan.Receiver(slot, generation))
			steps := slices.Concat([]history.Time{start.Add(m.At)},
				times[key{history.Sent, from, uint32(index), m.Seq}],
				times[key{history.Delivered, to, uint32(index), m.Seq}],
				times[key{history.Echoed, from, uint32(index), m.Seq}])
			if len(steps) != 4 || !slices.IsSorted(steps) {
				t.Fatalf("message %d of slot %d was due, sent, delivered and echoed at %v", m.Seq, index, steps)
			}
		}
		streams += len(generations)
	}
	for kind, want := range map[history.Kind]int{
		history.Sent: messages, history.Delivered: messages, history.Echoed: messages, history.Opened: streams,
		history.Reset: 0, history.Garbled: 0, history.BadState: 0, history.Frozen: 12, history.Restored: 12, history.Resumed: 18,
	} {
		if kinds[kind] != want {
			t.Errorf("%d records of kind %d, want %d", kinds[kind], kind, want)
		}
	}
}
