package containers

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/task/records"
)

// A container is one of the plan's, as every site knows it. All that it must hold follows from its seed.
type container struct {
	scenario.Container
	*program
	plan *scenario.Plan
	seed uint64
}

func newContainer(plan *scenario.Plan, planned scenario.Container) *container {
	return &container{planned, programs[planned.Group.Program], plan, plan.Rand("values", planned.Index).Uint64()}
}

func (c *container) keys() int      { return c.Data / valueSize }
func (c *container) cgroup() string { return cgroupParent + "/" + c.Name }

// cgroupParent is containerd's default namespace, in which each container has a cgroup of its name.
const cgroupParent = "default"

// writes yields those of a connection without end: when each is due, and the value that it replaces. A connection's keys
// are those that leave its number as the remainder, so no two write to one.
func (c *container) writes(connection int) iter.Seq2[time.Duration, value] {
	return func(yield func(time.Duration, value) bool) {
		connections := c.Group.Connections
		versions := make([]uint32, c.keys()/connections)
		for n, due := 0, time.Duration(0); ; n++ {
			gap, own := c.plan.Write(c.Container, connection, len(versions), n)
			due += gap
			if !yield(due, value{c.seed, own*connections + connection, versions[own]}) {
				return
			}
			versions[own]++
		}
	}
}

// A writeCount says how far a connection got. The writes between the two numbers may or may not have been applied.
type writeCount struct{ Answered, Scheduled int }

// contents are what a container must hold.
type contents struct {
	versions []uint32 // by key, after the answered writes
	logged   uint64   // the sum of the checksums that its log must have for them
	// unanswered has the number of further writes to a key. The key may hold the value of any of them.
	unanswered map[int]uint32
	// mayBeLogged has the checksums of the unanswered writes. The log may have each once.
	mayBeLogged map[uint64]bool
}

// firstContents are those before any write.
func (c *container) firstContents() contents { return contents{versions: make([]uint32, c.keys())} }

// contentsAfter returns them for when each connection has made so many writes.
func (c *container) contentsAfter(counts []writeCount) contents {
	want := c.firstContents()
	want.unanswered, want.mayBeLogged = map[int]uint32{}, map[uint64]bool{}
	var request []byte
	logEntry := func(v value) uint64 {
		if c.log == "" {
			return 0
		}
		request = v.in(request[:0], c.put)
		return checksum(request)
	}
	if c.logsFill {
		for key := range want.versions {
			want.logged += logEntry(value{c.seed, key, 0})
		}
	}
	for connection, count := range counts {
		n := 0
		for _, old := range c.writes(connection) {
			if n >= count.Scheduled {
				break
			}
			if n < count.Answered {
				want.versions[old.key] = old.next().version
				want.logged += logEntry(old.next())
			} else {
				want.unanswered[old.key]++
				want.mayBeLogged[logEntry(old.next())] = true
			}
			n++
		}
	}
	return want
}

// startingHere returns the containers whose sources the site has.
func (s *site) startingHere() []*container {
	return slices.DeleteFunc(slices.Clone(s.containers), func(c *container) bool { return s.layout.hosts[c.Host].site != s.Site })
}

func (s *site) sourceOf(c *container) *machine { return s.machineOf(s.layout.hosts[c.Host]) }

// fill starts the site's containers, gives every key its first value, and returns their addresses by their numbers.
func (s *site) fill(ctx context.Context, _ none) (map[int]addr.ID, error) {
	var mu sync.Mutex
	ids := map[int]addr.ID{}
	err := each(ctx, runtime.NumCPU(), s.startingHere(), func(ctx context.Context, c *container) error {
		m := s.sourceOf(c)
		id, err := s.startContainer(ctx, m, c)
		if err != nil {
			return fmt.Errorf("%w; its output ends: %s", err, m.lastWords("var/log/"+c.Name))
		}
		mu.Lock()
		defer mu.Unlock()
		ids[c.Index] = id
		return nil
	})
	return ids, err
}

func (s *site) startContainer(ctx context.Context, m *machine, c *container) (addr.ID, error) {
	if err := c.makeVolume(m.Path(c.volumePath())); err != nil {
		return 0, err
	}
	id, err := m.Attach(ctx, s.keys, c.Name)
	if err != nil {
		return 0, err
	}
	command := words(`ctr run --detach --runc-binary perch-runc --seccomp --rlimit-nofile 4096 --log-uri file:///var/log/%[1]s
		--with-ns network:/run/netns/%[1]s --mount type=bind,src=%s,dst=/data,options=rbind:rw %s %[1]s`, c.Name, c.volumePath(), imageName(c.Group.Program))
	if _, err := m.Run(ctx, slices.Concat(command, []string{s.images[c.Group.Program].Executable}, c.arguments(c.Data))...); err != nil {
		return 0, err
	}
	var conn net.Conn
	_ = sandbox.Until(ctx, "it listens, or has ended", func() bool {
		conn, err = m.dialInside(ctx, id)
		return err == nil || !m.populated(c.cgroup())
	})
	if err != nil {
		return 0, fmt.Errorf("%s does not listen: %w", c.Name, err)
	}
	return id, c.sweep(ctx, conn, c.firstContents(), c.put, c.stored)
}

// dialInside connects over a container's own loopback device, which is faster than any link.
func (m *machine) dialInside(ctx context.Context, id addr.ID) (net.Conn, error) {
	a, err := records.At(m.Inside(sandbox.NamespaceDir)).Find(id)
	if err != nil {
		return nil, err
	}
	return dialFrom(ctx, m.Inside(a.Namespace), netip.AddrPortFrom(netip.IPv6Loopback(), port))
}

// sweep makes one request for each key, checks the answers, and closes the connection.
func (c *container) sweep(ctx context.Context, conn net.Conn, want contents, ask, answer string) error {
	versions := want.versions
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	const batch = 256
	window := make(chan struct{}, 4) // or redis would keep every answer in its memory
	go func() {
		var requests []byte
		for key, version := range versions {
			requests = value{c.seed, key, version}.in(requests, ask)
			if key%batch < batch-1 && key < len(versions)-1 {
				continue
			}
			select {
			case window <- struct{}{}:
				_, _ = conn.Write(requests) // the reader meets any failure
				requests = requests[:0]
			case <-ctx.Done():
				return
			}
		}
	}()
	var certain []byte
	answers := bufio.NewReaderSize(conn, 256<<10)
	for key, version := range versions {
		certain = value{c.seed, key, version}.in(certain[:0], answer)
		allowed := [][]byte{certain}
		for later := range want.unanswered[key] {
			allowed = append(allowed, value{c.seed, key, version + later + 1}.in(nil, answer))
		}
		if err := expect(answers, allowed...); err != nil {
			return errors.Join(fmt.Errorf("%s, key %d: %w", c.Name, key, err), ctx.Err())
		}
		if key%batch == 0 {
			<-window
		}
	}
	return nil
}
