//go:build amd64

package standby

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
	"perch.example/perch/internal/linux/peek"
)

var randomMoves = flag.Int("moves", 10, "how many moves the random test commits; its long form has 1000")

// seedOf returns the one in $SEED, or else a new one. It decides all choices, but not the timing.
func seedOf(t *testing.T) uint64 {
	seed := uint64(rand.Uint32())
	if given, err := strconv.ParseUint(os.Getenv("SEED"), 10, 32); err == nil {
		seed = given
	}
	t.Logf("SEED=%d", seed)
	return seed
}

// testdata/random.c checks its own state, and the clients check every byte. A third of the attempts have a mover killed.
func TestRandomMovesUnderRandomKillsLoseNothing(t *testing.T) { moveAtRandom(t, "random", 7001) }

// testdata/family.c also has children that begin, run other programs and end all the time.
func TestRandomMovesOfATreeUnderRandomKillsLoseNothing(t *testing.T) {
	moveAtRandom(t, "family", 7001, 7002)
}

// moveAtRandom takes the ports at which a program echoes.
func moveAtRandom(t *testing.T, program string, ports ...uint16) {
	seed := seedOf(t)
	r := newRandomMover(t, program, seed)
	clients := r.startClients(seed, ports)
	defer clients.stop()
	for attempts, lastCommit := 1, 0; r.outcomes[committed] < *randomMoves && !t.Failed(); attempts++ {
		if attempts > lastCommit+30 {
			t.Fatalf("no attempt commits any more: %v", r.outcomes)
		}
		outcome := r.attempt(&clients.opening)
		r.outcomes[outcome]++
		if outcome == committed {
			lastCommit = attempts
		}
		r.ask()
		if attempts%8 == 0 {
			clients.awaitProgress()
		}
	}
	clients.awaitProgress()
	t.Logf("%d connections carried %d MiB; %d kills; %v", clients.opened.Load(), clients.echoed.Load()>>20, r.kills, r.outcomes)
}

const committed, interrupted = "committed", "aborted by a kill"

// A randomMover takes the part of the agents and the store.
type randomMover struct {
	*task
	random *rand.Rand
	// cgroups has one for each copy, and cgroup is that of the copy that runs.
	cgroups, cgroup string
	movers          [2]*moverProcess
	// took has the last duration of each step.
	took     [4]time.Duration
	kills    int
	outcomes map[string]int
}

const ofSource, ofTarget = 0, 1

func newRandomMover(t *testing.T, name string, seed uint64) *randomMover {
	program := compile(t, name)
	own := must(cgroup.Of(os.Getpid())).Mounted()
	at := slices.IndexFunc(own, func(c cgroup.Cgroup) bool { return len(c.Controllers) == 0 })
	if at < 0 {
		t.Skip("needs version 2 of cgroups")
	}
	r := &randomMover{random: rand.New(rand.NewPCG(seed, 0)), cgroups: must(os.MkdirTemp(own[at].Dir(), "standby")), outcomes: map[string]int{}}
	r.cgroup = must(os.MkdirTemp(r.cgroups, ""))
	t.Cleanup(func() {
		for _, m := range r.movers {
			if m != nil {
				_ = m.end() // That is its kill.
			}
		}
		for _, entry := range must(os.ReadDir(r.cgroups)) {
			if entry.IsDir() {
				removeCgroup(t, r.cgroups+"/"+entry.Name())
			}
		}
		removeCgroup(t, r.cgroups)
	})
	first := must(os.Open(r.cgroup))
	defer first.Close()
	r.task = startUnder(t, inCgroup(first), program, fmt.Sprint(seed))
	r.ask()
	return r
}

// removeCgroup kills what is in it.
func removeCgroup(t testing.TB, dir string) {
	check(os.WriteFile(dir+"/cgroup.kill", []byte("1"), 0))
	eventually(t, "the copy has ended", func() bool { return os.Remove(dir) == nil })
}

// An attempt is one move, which may be aborted.
type attempt struct {
	*randomMover
	// killStep is the step in which the victims are killed, or is none. Each of those has ended once killed is done.
	killStep int
	victims  []int
	killed   sync.WaitGroup
	// isOver says which movers have given their last report, or have been found dead.
	isOver   [2]bool
	failures []report
}

// attempt returns its outcome. It keeps new connections from opening in the freeze.
func (r *randomMover) attempt(opening *sync.RWMutex) string {
	for part, name := range []string{ofSource: "source", ofTarget: "target"} {
		if r.movers[part] == nil {
			r.movers[part] = startMover(name)
		}
	}
	for _, m := range r.movers {
		must(m.get(new(report)))
	}
	a := &attempt{randomMover: r, killStep: r.random.IntN(3 * len(r.took))}
	if a.killStep < len(r.took) {
		a.victims = [][]int{{ofSource}, {ofTarget}, {ofSource, ofTarget}}[r.random.IntN(3)]
		r.kills++
	}
	host, cgroup := r.network.newHost(), must(os.MkdirTemp(r.cgroups, ""))
	from, to := filePair(unix.SOCK_STREAM)
	check(r.movers[ofTarget].put(order{Cgroup: cgroup, Namespace: procPath(os.Getpid(), "fd/%d", int(host.namespace))}, from))
	check(r.movers[ofSource].put(order{PID: r.pid, Cgroup: r.cgroup}, to))
	check(errors.Join(from.Close(), to.Close()))

	_, goesOn := a.step(0, ofSource, nil)
	opening.Lock()
	defer opening.Unlock()
	var standby report
	if goesOn {
		r.network.holdInbound()
		_, goesOn = a.step(1, ofSource, &order{})
	}
	if goesOn {
		r.network.hold()
		_, goesOn = a.step(2, ofSource, &order{})
	}
	if goesOn {
		standby, goesOn = a.step(3, ofTarget, nil)
		a.isOver[ofTarget] = true
	}
	if goesOn && a.victims == nil {
		r.compareMemory(standby.PID)
	}
	if goesOn { // This is the commit. The old copy is killed before its tracer lets go.
		check(os.WriteFile(r.cgroup+"/cgroup.kill", []byte("1"), 0))
		r.pid, r.host, r.cgroup, host, cgroup = standby.PID, host, cgroup, r.host, r.cgroup
	}
	a.end()
	removeCgroup(r, cgroup)
	host.close()
	if !goesOn && slices.Contains(a.victims, ofSource) {
		r.endRepairs()
	}
	check(setFreezer(r.cgroup, "0"))
	r.network.connect(r.host)
	if goesOn {
		return committed
	}
	return a.whyAborted()
}

// step gives a mover an order, unless that is nil, and reports whether it has then succeeded.
func (a *attempt) step(number, part int, o *order) (report, bool) {
	began := time.Now()
	if number == a.killStep {
		delay := time.Duration(a.random.Float64() * float64(a.took[number]))
		a.killed.Go(func() {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil) // The runtime's sleeps last a millisecond.
			for _, victim := range a.victims {
				check(a.movers[victim].Process.Kill())
			}
		})
	}
	if o != nil {
		_ = a.movers[part].put(o) // If it is dead, it gives no report.
	}
	r, succeeded := a.awaitReport(part)
	if succeeded {
		a.took[number] = time.Since(began)
	}
	return r, succeeded
}

func (a *attempt) awaitReport(part int) (r report, succeeded bool) {
	check(a.movers[part].SetReadDeadline(time.Now().Add(eventTimeout)))
	_, err := a.movers[part].get(&r)
	check(a.movers[part].SetReadDeadline(time.Time{}))
	if err != nil && (errors.Is(err, os.ErrDeadlineExceeded) || !slices.Contains(a.victims, part)) {
		a.Fatalf("mover %d gave no report: %v", part, err)
	}
	if r.Failure != "" {
		a.failures = append(a.failures, r)
	}
	succeeded = err == nil && r.Failure == ""
	a.isOver[part] = !succeeded
	return r, succeeded
}

// end returns once each mover is dead, or has left the move.
func (a *attempt) end() {
	a.killed.Wait()
	for _, victim := range a.victims {
		_ = a.movers[victim].end() // That is its kill, if the move has not come so far.
		a.movers[victim], a.isOver[victim] = nil, true
	}
	if !a.isOver[ofSource] {
		check(a.movers[ofSource].put(order{Ends: true}))
		a.awaitReport(ofSource)
	}
	if !a.isOver[ofTarget] {
		a.awaitReport(ofTarget)
	}
}

var numbers = regexp.MustCompile(`(0x|\b)[0-9a-f]*[0-9][0-9a-f]*\b`)

// whyAborted allows a refusal, since the program may be caught with something that is not carried.
func (a *attempt) whyAborted() string {
	for _, f := range a.failures {
		if f.IsRefusal {
			return fmt.Sprintf("\n%.250s", numbers.ReplaceAllString(f.Failure, "N"))
		}
	}
	if a.victims == nil {
		a.Errorf("the move failed with no kill and no refusal: %+v", a.failures)
	}
	return interrupted
}

// endRepairs does what the caller of BeforeRepair owes.
func (r *randomMover) endRepairs() {
	if string(must(os.ReadFile(r.cgroup+"/cgroup.freeze"))) == "0\n" { // No socket is put into that mode before.
		return
	}
	eventually(r, "the task is frozen", func() bool { return bytes.Contains(must(os.ReadFile(r.cgroup+"/cgroup.events")), []byte("frozen 1")) })
	for _, pid := range r.processesOf(r.pid) {
		r.endRepairsOf(pid)
	}
}

func (r *randomMover) endRepairsOf(pid int) {
	pidfd := must(unix.PidfdOpen(pid, 0))
	defer closeDescriptor(pidfd)
	for _, record := range must(peek.OfProcess[fileRecord](r.engine.files, pid)) {
		const forced = 2 // This is SK_FORCE_REUSE, which only repair mode sets.
		if claimsConnection(&record) && record.Socket.Options.ReuseAddress == forced {
			check(borrow(pidfd, record.fd(), func(own int) error {
				return setOptions(own, []socketOption{intOption(unix.SOL_TCP, unix.TCP_REPAIR, 0), intOption(unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)})
			}))
		}
	}
}

// echoClients each open one connection after another, and check that all which they send comes back.
type echoClients struct {
	testing.TB
	network *network
	ports   []uint16
	// opening is held while a connection may wait at the listener, where a move would lose it.
	opening sync.RWMutex
	// progress counts each client's reads.
	progress       [8]atomic.Int64
	opened, echoed atomic.Int64
	stop           func()
}

func (r *randomMover) startClients(seed uint64, ports []uint16) *echoClients {
	c := &echoClients{TB: r.TB, network: r.network, ports: ports}
	for _, port := range ports {
		eventually(r, "the task echoes", func() bool {
			client, err := c.network.dial(netip.AddrPortFrom(task6, port))
			return err == nil && c.greet(client) == nil && client.Close() == nil
		})
	}
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	for i := range c.progress {
		random := rand.New(rand.NewPCG(seed, uint64(1+i)))
		running.Go(func() {
			for ctx.Err() == nil && !c.Failed() {
				if err := c.converse(ctx, random, &c.progress[i]); err != nil && ctx.Err() == nil {
					c.Errorf("client %d: %v", i, err)
				}
			}
		})
	}
	c.stop = func() {
		cancel()
		running.Wait()
	}
	return c
}

func (c *echoClients) awaitProgress() {
	for i := range c.progress {
		had := c.progress[i].Load()
		eventually(c, fmt.Sprint("client ", i, " has an answer"), func() bool { return c.Failed() || c.progress[i].Load() > had })
	}
}

// greet returns once the task has accepted a connection.
func (*echoClients) greet(client *os.File) error {
	check(client.SetDeadline(time.Now().Add(eventTimeout)))
	if _, err := client.WriteString("?"); err != nil {
		return err
	}
	_, err := io.ReadFull(client, []byte{0})
	return errors.Join(err, client.SetDeadline(time.Time{}))
}

func (c *echoClients) open(to netip.AddrPort) (*os.File, error) {
	c.opening.RLock()
	defer c.opening.RUnlock()
	client, err := c.network.dial(to)
	if err != nil {
		return nil, err
	}
	c.opened.Add(1)
	return client, c.greet(client)
}

// converse sends bursts of any size, with rests between them that leave the connection idle, or its buffers full.
func (c *echoClients) converse(ctx context.Context, random *rand.Rand, progress *atomic.Int64) error {
	client, err := c.open(netip.AddrPortFrom([]netip.Addr{task6, task4}[random.IntN(2)], c.ports[random.IntN(len(c.ports))]))
	if err != nil {
		return err
	}
	defer client.Close()
	defer context.AfterFunc(ctx, func() { _ = client.SetDeadline(time.Now()) })()
	fd := descriptorOf(client)
	check(unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: random.Int32N(2)})) // The close may be a reset.
	rest := func() { time.Sleep(time.Duration(random.IntN(1<<random.IntN(9))) * time.Millisecond) }
	for bursts := 1 + random.IntN(1<<random.IntN(8)); bursts > 0; bursts-- {
		sent := make([]byte, 1+random.IntN(1<<random.IntN(20)))
		_, _ = rand.NewChaCha8([32]byte{byte(random.Int()), byte(random.Int()), byte(bursts)}).Read(sent) // It never fails.
		closes, wrote := bursts == 1 && random.IntN(2) == 0, make(chan error, 1)
		go func() {
			_, err := client.Write(sent)
			if err == nil && closes {
				err = unix.Shutdown(fd, unix.SHUT_WR)
			}
			wrote <- err
		}()
		rest()
		got := make([]byte, len(sent))
		_, err := io.ReadFull(client, got)
		if err := errors.Join(err, <-wrote); err != nil {
			return err
		}
		if !bytes.Equal(got, sent) {
			return errors.New("the echo differs")
		}
		progress.Add(1)
		c.echoed.Add(int64(len(got)))
		rest()
	}
	return nil
}
