package namespaces

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/move/criu"
)

// A criuSite has the CRIU mover on every host, and its machines have their own disks.
type criuSite struct {
	*site
	logs string
}

func newCRIUSite(t *testing.T, layout ...int) criuSite {
	need(t)
	if _, err := criu.Check(t.Context()); err != nil {
		t.Skip(err)
	}
	s := criuSite{newSite(t, "", layout...), t.TempDir()}
	s.giveDisks()
	for i, h := range s.Hosts {
		h.Stop()
		h.Command = s.withDisks(i, append(h.Command, "--mover", "criu", "--task-log-dir", s.logs, "--task-data-dir", "/srv/perch-tasks")...)
		s.startHost(i)
	}
	t.Cleanup(func() { // restored programs are nobody's children
		for _, m := range s.machines {
			for _, a := range must(m.Attachments()) {
				if a.Disposable {
					s.killSupervisor(a.Namespace)
				}
			}
		}
	})
	return s
}

// killSupervisor ends the process that keeps a restored task's namespace.
func (s criuSite) killSupervisor(namespace string) {
	if pid, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(namespace, "/proc/"), "/ns/net")); err == nil {
		_ = syscall.Kill(pid, syscall.SIGKILL)
	}
}

func (s criuSite) redis(host int) *task {
	server := s.run(host, "redis-server", "--protected-mode", "no", "--save", "", "--dir", os.TempDir())
	server.awaitListening(6379)
	return server
}

func (s criuSite) output(id addr.ID) string {
	text, _ := os.ReadFile(filepath.Join(s.logs, id.String()+".log"))
	return string(text)
}

func (s criuSite) awaitState(id addr.ID, want client.TaskState) {
	s.Helper()
	s.eventually(fmt.Sprint("the task is ", want), func() bool { return must(s.store.GetTask(s.ctx, id)).State == want })
}

// A counter increments a key of its own over one connection, and checks every answer.
type counter struct {
	stop    atomic.Bool
	answers atomic.Int64
	done    sync.WaitGroup
	longest time.Duration
	err     error
}

func count(conn net.Conn, pause time.Duration) *counter {
	c := new(counter)
	c.done.Go(func() {
		in := bufio.NewReader(conn)
		for n := 1; !c.stop.Load() && c.err == nil; n++ {
			sent := time.Now()
			_ = conn.SetDeadline(sent.Add(hung))
			_, _ = fmt.Fprintf(conn, "INCR %v\r\n", conn.LocalAddr()) // the read fails too
			if line, err := in.ReadString('\n'); err != nil || line != fmt.Sprintf(":%d\r\n", n) {
				c.err = fmt.Errorf("increment %d gave %q: %w", n, line, err)
			}
			c.longest = max(c.longest, time.Since(sent))
			c.answers.Add(1)
			time.Sleep(pause)
		}
	})
	return c
}

// finish waits for one more answer on each counter, and returns their longest waits in order.
func (s criuSite) finish(counters []*counter) (longest []time.Duration) {
	s.Helper()
	for _, c := range counters {
		for had, deadline := c.answers.Load(), time.Now().Add(5*time.Second); c.answers.Load() < had+2 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
		c.stop.Store(true)
		if c.done.Wait(); c.err != nil {
			s.Error(c.err)
		}
		longest = append(longest, c.longest)
	}
	slices.Sort(longest)
	return longest
}

func TestCRIUMovesRedisThroughFaults(t *testing.T) {
	need(t, "redis-server")
	s := newCRIUSite(t, 0, 1, 2, 3)
	server, peer := s.redis(0), s.run(3)
	var counters []*counter
	for range 8 {
		counters = append(counters, count(peer.dial(server.at(6379)), time.Millisecond))
	}
	s.move(server.id, 1)
	s.exits(server.process, 0)

	random := rand.New(rand.NewPCG(1, 2))
	for n := range 18 {
		from := s.hostOf(server.id)
		to := (from + 1 + random.IntN(2)) % 3
		victim := []int{from, to, -1}[n%3]
		if victim < 0 {
			s.move(server.id, to)
			s.Hosts[from].Kill() // at the commit
			s.startHost(from)
			continue
		}
		ended := make(chan error)
		go func() { ended <- s.tryMove(server.id, to) }()
		time.Sleep(time.Duration(random.IntN(300)) * time.Millisecond)
		s.Hosts[victim].Kill()
		s.startHost(victim)
		if err := <-ended; err != nil && client.OutcomeOf(err) != client.Aborted {
			t.Fatalf("move %d, with host %d killed: %v", n, victim, err)
		}
	}
	t.Log("the longest stalls:", s.finish(counters))
}

func TestCRIUMovesADownloadAtBothEnds(t *testing.T) {
	need(t, "bash", "sha256sum", "busybox")
	s := newCRIUSite(t, 0, 1, 2)
	dir, content := t.TempDir(), make([]byte, 24<<20)
	must(rand.NewChaCha8([32]byte{}).Read(content))
	s.check(os.WriteFile(filepath.Join(dir, "file"), content, 0o600))
	server := s.run(0, "busybox", "httpd", "-f", "-p", "[::]:80", "-h", dir)
	server.awaitListening(80)
	// It reads 4 MiB at a time, as the test lets it.
	reader := s.run(1, "bash", "-c", fmt.Sprintf(`busybox wget -q -O - http://[%v]/file |
		for i in 0 1 2 3 4 5; do until [ -e %s/$i ]; do sleep 0.01; done; head -c 4194304; done | sha256sum; sleep 3600`, server.id, dir))
	for i := range 6 {
		s.check(os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), nil, 0o600))
		s.move(server.id, (i+1)%3)
		s.move(reader.id, (i+2)%3)
	}
	all := func() string { return reader.stdout.String() + s.output(reader.id) }
	s.eventually("the download ends", func() bool { return strings.Contains(all(), "\n") })
	if want := fmt.Sprintf("%x", sha256.Sum256(content)); !strings.HasPrefix(all(), want) {
		t.Errorf("the download's hash is %s, want %s", all(), want)
	}
}

func TestCRIUReportsARestoredProgramsDeath(t *testing.T) {
	need(t, "redis-server")
	s := newCRIUSite(t, 0, 1, 2)
	peer := s.run(2)

	exits := s.redis(0)
	s.move(exits.id, 1)
	must(io.WriteString(peer.dial(exits.at(6379)), "SHUTDOWN NOSAVE\r\n"))
	s.awaitState(exits.id, client.TaskLost)
	if !strings.Contains(s.output(exits.id), "bye bye") {
		t.Errorf("its last output is missing: %q", s.output(exits.id))
	}

	for _, agentDown := range []bool{false, true} {
		killed := s.redis(0)
		s.move(killed.id, 1)
		if agentDown {
			s.Hosts[1].Kill()
		}
		s.killSupervisor(must(s.machines[1].Find(killed.id)).Namespace)
		if agentDown {
			s.startHost(1)
		}
		s.awaitState(killed.id, client.TaskLost)
	}
}

func TestCRIURestoresSocketsWithTheUsualTimeout(t *testing.T) {
	need(t, "redis-server")
	s := newCRIUSite(t, 0, 1, 2)
	server := s.redis(0)
	idle := s.run(2).dial(server.at(6379))
	must(io.WriteString(idle, "PING\r\n"))
	must(bufio.NewReader(idle).ReadString('\n'))
	s.move(server.id, 1)
	namespace := must(s.machines[1].Find(server.id)).Namespace
	if timeout := longestTimeout(namespace); timeout == 0 || timeout >= 3*time.Second {
		t.Errorf("the restored socket's timeout is %v", timeout)
	}
}

func TestCRIULeavesWhatItCannotMoveRunning(t *testing.T) {
	need(t, "redis-server", "bash")
	s := newCRIUSite(t, 0, 1)
	peer, file := s.run(1), filepath.Join(t.TempDir(), "file")
	const redis = "exec redis-server --protected-mode no --save ''"
	for script, cause := range map[string]string{
		"(sleep 3600 &); " + redis:                "detached itself",
		"exec 9>" + file + "; " + redis + " 8<&9": "bad size",
	} {
		server := s.run(0, "bash", "-c", script)
		server.awaitListening(6379)
		counters := []*counter{count(peer.dial(server.at(6379)), time.Millisecond)}
		// The file grows between the dump and the restore, as if the target had another.
		var moved atomic.Bool
		var growing sync.WaitGroup
		growing.Go(func() {
			for size := int64(1); !moved.Load(); size++ {
				_ = os.Truncate(file, size)
				time.Sleep(time.Millisecond)
			}
		})
		err := s.tryMove(server.id, 1)
		moved.Store(true)
		growing.Wait()
		if client.OutcomeOf(err) != client.Aborted || !strings.Contains(err.Error(), cause) {
			t.Errorf("want the move aborted for %q: %v", cause, err)
		}
		s.finish(counters)
	}
}

// TestRedisDrainSpeed is a measurement, which runs only if PERCH_MEASURE gives a number of servers.
func TestRedisDrainSpeed(t *testing.T) {
	servers, _ := strconv.Atoi(os.Getenv("PERCH_MEASURE"))
	if servers == 0 {
		t.Skip("set PERCH_MEASURE to a number of servers")
	}
	need(t, "redis-server")
	s := newCRIUSite(t, 0, 1, 2, 3, 4, 5)
	peer := s.run(5)
	var counters []*counter
	for range servers {
		server := s.redis(0)
		for range 4 {
			counters = append(counters, count(peer.dial(server.at(6379)), 5*time.Millisecond))
		}
	}
	time.Sleep(time.Second)
	began, aborted := time.Now(), 0
	drained, err := s.store.Drain(s.ctx, client.DrainRequest{
		Hosts: []string{s.Hosts[0].Name}, Targets: []string{s.Hosts[1].Name, s.Hosts[2].Name, s.Hosts[3].Name, s.Hosts[4].Name},
	}, func(e client.DrainEvent) {
		if ended, ok := e.(client.MoveEnded); ok && ended.Outcome != client.Committed {
			aborted++
			t.Log(ended.Detail)
		}
	})
	took := time.Since(began)
	if s.check(err); drained.Moved != servers {
		t.Errorf("%+v", drained)
	}
	s.Hosts[0].Kill()
	time.Sleep(time.Second)
	stalls := s.finish(counters)
	t.Logf("drained in %.2f s with %d aborts; stall p50 %d ms, p99 %d ms, max %d ms", took.Seconds(), aborted,
		stalls[len(stalls)/2].Milliseconds(), stalls[len(stalls)*99/100].Milliseconds(), stalls[len(stalls)-1].Milliseconds())
}

// CRIU would leave the queue behind without a word, and at the target its id might be another's.
func TestCRIUDoesNotLeaveSystemVObjectsBehind(t *testing.T) {
	need(t, "redis-server", "ipcmk")
	s := newCRIUSite(t, 0, 1)
	server := s.run(0, "sh", "-c", "ipcmk --queue && exec redis-server --protected-mode no --save ''")
	server.awaitListening(6379)
	counters := []*counter{count(s.run(1).dial(server.at(6379)), time.Millisecond)}
	if err := s.tryMove(server.id, 1); client.OutcomeOf(err) != client.Aborted || !strings.Contains(err.Error(), "System V") {
		t.Errorf("want the move aborted for its queue: %v", err)
	}
	s.finish(counters)
}
