package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testnet"
)

// A busySite has numbered streams running to its tasks, from a host in the test's process. That host and
// the Go client read the cluster directory once, as long-lived programs would.
type busySite struct {
	*site
	ctx    context.Context
	keys   *cluster.Cluster
	api    *client.Client
	sender *host.Agent

	mu       sync.Mutex
	versions map[addr.ID]addr.Revision
	echoed   []*atomic.Int64
	// restarted holds the nodes that the test has started itself, by locator.
	restarted map[string]*process
}

func upBusy(t *testing.T) *busySite { return makeBusy(up(t)) }

func makeBusy(idle *site) *busySite {
	s := &busySite{site: idle, versions: make(map[addr.ID]addr.Revision), restarted: make(map[string]*process)}
	ctx, cancel := context.WithTimeout(s.Context(), 2*hung)
	s.ctx, s.keys = ctx, must(cluster.Load(s.Cluster))
	s.api = must(client.New(client.Config{Cluster: s.keys, Role: cluster.Admin, Patience: client.Forever}))
	s.sender = must(host.Start(ctx, host.Config{Cluster: s.keys, Name: "sender", Rack: "senders", Listen: testnet.Locators(1)[0], Transient: true, Observer: s}))
	s.Cleanup(func() {
		cancel()
		s.api.Close()
		_ = s.sender.Close()
	})
	return s
}

// Installed implements host.Observer.
func (s *busySite) Installed(m addr.Mapping) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if m.Version < s.versions[m.ID] {
		s.Errorf("the sender's version of %v went back from %d to %d", m.ID, s.versions[m.ID], m.Version)
	}
	s.versions[m.ID] = m.Version
}

func (s *busySite) create(n int, on string) (ids []addr.ID) {
	first := must(s.api.CreateTasks(s.ctx, client.CreateRequest{Groups: []client.TaskGroup{{Kind: host.EchoKind, Count: n, Host: on}}})).First
	for i := range addr.ID(n) {
		ids = append(ids, first+i)
	}
	return ids
}

// talkTo keeps a stream to each task busy until the test ends, and fails it on any wrong or missing echo.
func (s *busySite) talkTo(ids ...addr.ID) {
	for _, id := range ids {
		conn, echoed, done := must(s.sender.Dial(s.ctx, id)), new(atomic.Int64), make(chan struct{})
		s.echoed = append(s.echoed, echoed)
		s.Cleanup(func() { <-done })
		go func() {
			defer close(done)
			for ; s.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				want := fmt.Sprint(id, " ", echoed.Load())
				err := conn.Send(s.ctx, []byte(want))
				var got []byte
				if err == nil {
					got, err = conn.Receive(s.ctx)
				}
				if s.ctx.Err() == nil && string(got) != want {
					s.Errorf("sent %q, and got %q, %v", want, got, err)
					return
				}
				echoed.Add(1)
			}
		}()
	}
}

// streamsFlow waits until each stream has carried a new message both ways.
func (s *busySite) streamsFlow() {
	s.Helper()
	for i, echoed := range s.echoed {
		goal := echoed.Load() + 2
		s.eventually(fmt.Sprint("stream ", i, " flows"), func() bool { return echoed.Load() >= goal || s.Failed() })
	}
	if s.Failed() {
		s.FailNow()
	}
}

func (s *busySite) tasks() map[addr.ID]client.Task {
	all := make(map[addr.ID]client.Task)
	for task, err := range s.api.ListTasks(s.ctx, client.TaskFilter{}) {
		all[task.ID] = must(task, err)
	}
	return all
}

func (s *busySite) move(to string, ids ...addr.ID) {
	var moving sync.WaitGroup
	for _, id := range ids {
		moving.Go(func() {
			if _, err := s.api.Move(s.ctx, client.MoveRequest{ID: id, To: to}); err != nil {
				s.Errorf("move %v: %v", id, err)
			}
		})
	}
	moving.Wait()
}

func (s *busySite) role(role string) []node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n node) bool { return n.Role != role })
}

// launch starts a node, whether or not `perch up` knew it.
func (s *busySite) launch(n node) {
	p := s.start(n.Command[1:]...)
	s.restarted[n.Locator], n.PID = p, p.Process.Pid
	s.Nodes = append(slices.DeleteFunc(s.Nodes, func(old node) bool { return old.Locator == n.Locator }), n)
}

// newNode launches a node at a fresh address.
func (s *busySite) newNode(name, role string, args ...string) node {
	at := testnet.Locators(1)[0].String()
	s.launch(node{Name: name, Role: role, Locator: at, Command: slices.Concat([]string{"perch"}, args, []string{"--listen", at})})
	return s.node(at)
}

func (s *busySite) end(n node, signal syscall.Signal) {
	if p := s.restarted[n.Locator]; p != nil {
		p.stop(signal)
		return
	}
	s.signal(n, signal)
	s.eventually(n.Name+" is gone", func() bool { return syscall.Kill(n.PID, 0) != nil })
}

func (s *busySite) nodeDir(n node) string {
	return filepath.Join(filepath.Dir(s.Cluster), "nodes", n.Name)
}

// log returns what a node that `perch up` started has logged.
func (s *busySite) log(n node) string {
	return string(must(os.ReadFile(filepath.Join(filepath.Dir(s.Cluster), "logs", n.Name+".log"))))
}

// copyDir returns a copy of some of a directory's files, or of all.
func (s *shell) copyDir(dir string, only ...string) string {
	to := s.TempDir()
	for _, f := range must(os.ReadDir(dir)) {
		if len(only) == 0 || slices.Contains(only, f.Name()) {
			s.check(os.WriteFile(filepath.Join(to, f.Name()), must(os.ReadFile(filepath.Join(dir, f.Name()))), 0o600))
		}
	}
	return to
}

func (s *shell) check(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func (s *shell) awaitStatus(part string) {
	s.Helper()
	s.eventually("status says "+part, func() bool { return strings.Contains(s.try("", "status").stdout, part) })
}
