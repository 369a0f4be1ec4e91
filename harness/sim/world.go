package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

const ms = time.Millisecond

// epoch is the zero of simulated time.
var epoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

var fleetKey = []wire.Key{{ID: 1, Secret: [32]byte{1}}}

// A shape is the size of a cluster, and the limits that its nodes run with. Zero limits are the product's.
type shape struct {
	replicas, routers, hosts int
	cacheEntries, lanes      int
	zones                    int   // none, if zero
	feedLog                  int   // changes that a router keeps for others
	snapshotBytes            int64 // of log between a replica's snapshots
	diskTime                 time.Duration
}

// A world is one cluster, everything around it, and the record against which it is checked.
type world struct {
	shape
	network
	ledger
	sizes
	history
	operator

	zoned bool
	rand  *rand.Rand
	queue queue
	now   time.Duration

	stores    []*storeNode
	routers   []*routerNode
	hosts     []*hostNode
	scheduler *node
	calls     []*call
	drains    []*drain

	packets packetCounts
	tenancy *tenancy // nil if all tasks are of the default tenant

	sized    bool     // tasks have sizes and obstacles
	bulky    bool     // see FirstBulky
	biased   bool     // toward the faults that stall streams
	outlive  bool     // tasks outlive their agents
	badDisks bool     // random crashes may spoil replicas' disks
	undo     []func() // each ends a fault
	healed   bool
	// A fault lasts from shortestFault to 4 s, and for siege on top.
	shortestFault, siege time.Duration
	batchFor             time.Duration // if set, nodes read for up to this long before they act on timers and flush, as busy ones do

	trace       *tracer // nil unless one was asked for
	fingerprint uint64
	stats       Stats
	failure     *Violation
}

// halted is the panic that unwinds a run after a violation.
type halted struct{}

func newWorld(seed uint64, trace io.Writer) *world {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0x7065726368)), ledger: newLedger(), history: newHistory()}
	w.biased, w.packets = seed >= FirstBiased, packetCounts{map[content]int{}, map[delivery]int{}}
	w.zoned = seed >= FirstZoned && seed < FirstSized
	w.sized = seed >= FirstSized && !w.biased
	w.bulky = w.sized && seed >= FirstBulky
	w.byPlace = map[addr.Locator]*node{}
	w.weather = weather{delay: 100 * time.Microsecond, jitter: 50 * time.Microsecond}
	if trace != nil {
		w.trace = &tracer{w: w, out: trace}
	}
	return w
}

// build makes the machines. None is running yet.
func (w *world) build(s shape) {
	if w.zoned {
		s.zones = pick(w, 2, 3)
	}
	w.shape = s
	w.note(nil, "SHAPE %+v", s)
	for i := range s.replicas {
		w.stores = append(w.stores, &storeNode{node: w.addNode("store", 1, i)})
	}
	for i := range s.routers {
		w.routers = append(w.routers, &routerNode{node: w.addNode("router", 2, i)})
	}
	for i := range s.hosts {
		w.hosts = append(w.hosts, newHostNode(w.addNode("host", 3, i), fmt.Sprint("rack", i/2)))
	}
	if w.sized {
		w.randomSizes()
	}
	w.scheduler = w.addNode("scheduler", 4, 0)
	w.scheduler.up = true
	w.every(auditEvery, w.auditFlows)
}

// FirstZoned is the first seed whose hosts and routers are in zones.
const FirstZoned = FirstSized / 2

// zone returns the one that a host or a router names.
func (n *node) zone() string {
	if n.w.zones == 0 {
		return ""
	}
	return fmt.Sprint("zone", n.index%n.w.zones)
}

// addNode returns a machine at 10.0.subnet.i.
func (w *world) addNode(role string, subnet, i int) *node {
	n := &node{
		w: w, index: len(w.nodes), name: fmt.Sprint(role, i), settled: func() {},
		locator: addr.Locator(10<<24|subnet<<8|i)<<16 | 7400,
		skew:    w.upTo(24 * time.Hour), // nothing may compare one machine's clock with another's
	}
	n.newCodec()
	w.nodes, w.byPlace[n.locator] = append(w.nodes, n), n
	return n
}

// boot creates the cluster and starts every node, as an operator would: hosts last.
func (w *world) boot() {
	for _, s := range w.stores {
		s.format()
		s.start()
	}
	for _, r := range w.routers {
		r.start()
	}
	w.demand(10*time.Second, "the routers to register", func() bool { return len(w.truth.Routers()) == len(w.routers) })
	for _, h := range w.hosts {
		h.start()
	}
	w.demand(10*time.Second, "the hosts to register", func() bool {
		return !slices.ContainsFunc(w.hosts, func(h *hostNode) bool { return h.agent == nil })
	})
	w.peerTenants()
}

func (w *world) after(d time.Duration, f func()) { w.queue.push(event{at: w.now + d, run: f}) }

func (w *world) every(d time.Duration, f func()) {
	var again func()
	again = func() { f(); w.after(d, again) }
	w.after(d, again)
}

// step runs the next event, unless it is later than limit.
func (w *world) step(limit time.Duration) bool {
	e, ok := w.queue.pop(limit)
	switch w.now = limit; {
	case !ok:
	case e.packet != nil:
		w.now = e.at
		w.deliver(e.packet)
	case e.alarm != nil:
		w.now = e.at
		e.alarm.ring()
	default:
		w.now = e.at
		e.run()
	}
	w.stats.Events++
	if w.failure != nil {
		panic(halted{})
	}
	return ok
}

// run lets time pass.
func (w *world) run(d time.Duration) {
	for limit := w.now + d; w.step(limit); {
	}
}

// runUntil stops right after the event that makes done true, and reports whether one did within d.
func (w *world) runUntil(d time.Duration, done func() bool) bool {
	for limit := w.now + d; !done(); {
		if !w.step(limit) {
			return false
		}
	}
	return true
}

// demand is runUntil for what must happen.
func (w *world) demand(d time.Duration, what string, done func() bool) {
	if !w.runUntil(d, done) {
		w.fail(Progress, "waited %v for %s; %s", d, what, w.unrest())
		panic(halted{})
	}
}

// fail records the first violation. The run stops after the present event: a panic would not get out of a
// task's callback.
func (w *world) fail(rule Rule, format string, args ...any) {
	if w.failure == nil {
		w.failure = &Violation{Rule: rule, At: w.now, Detail: fmt.Sprintf(format, args...)}
		w.note(nil, "VIOLATION %v", w.failure)
	}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	if d == 0 {
		return 0
	}
	return time.Duration(w.rand.Int64N(int64(d)))
}

// spread draws a time whose order of magnitude is uniform, since races live at every scale.
func (w *world) spread(from, to time.Duration) time.Duration {
	// Whole numbers only: floating point may round differently on another processor.
	doublings := 0
	for from<<(doublings+1) < to {
		doublings++
	}
	low := from << w.rand.IntN(doublings+1)
	return low + w.upTo(min(low, to-low))
}

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }

// some returns n of a list, or all if it is shorter.
func some[T any](w *world, from []T, n int) []T {
	all := slices.Clone(from)
	w.rand.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all[:min(n, len(all))]
}

// machine is a storeNode, routerNode or hostNode.
type machine interface{ base() *node }

func (n *node) base() *node { return n }

func nodesOf[M machine](machines ...M) []*node {
	nodes := make([]*node, len(machines))
	for i, m := range machines {
		nodes[i] = m.base()
	}
	return nodes
}

func locatorsOf[M machine](machines []M) []addr.Locator {
	places := make([]addr.Locator, len(machines))
	for i, m := range machines {
		places[i] = m.base().locator
	}
	return places
}

// others returns every node but the given ones.
func (w *world) others(nodes ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return slices.Contains(nodes, n) })
}

const forever = time.Duration(math.MaxInt64 / 2)
