package containers

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/harness/sandbox"
	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/task/records"
)

// A container is one that runs, and what it must hold.
type container struct {
	scenario.Container
	*program
	seed     uint64
	id       addr.ID
	versions []uint32      // by key. Each belongs to one stream.
	logged   atomic.Uint64 // the sum of the checksums that its log must have
	streams  []*stream
	// memory and disk are the bytes that it took before the drain.
	memory, disk uint64
	moves        []*move
	history      client.History
	died         bool // with a host that the scenario killed
}

// start runs the container, and gives every key its first value.
func (c *container) start(ctx context.Context, s *site) (err error) {
	m := s.hosts[c.Host]
	if err := c.makeVolume(m.Path(c.volumePath())); err != nil {
		return err
	} else if c.id, err = m.Attach(ctx, s.keys, c.Name); err != nil {
		return err
	}
	command := strings.Fields(fmt.Sprintf(`ctr run --detach --runc-binary perch-runc --seccomp --rlimit-nofile 4096 --log-uri file:///var/log/%[1]s
		--with-ns network:/run/netns/%[1]s --mount type=bind,src=%s,dst=/data,options=rbind:rw %s %[1]s`, c.Name, c.volumePath(), imageOf(c.Group.Program)))
	if _, err := m.Run(ctx, append(command, c.command(c.Data)...)...); err != nil {
		return err
	}
	var conn net.Conn
	_ = sandbox.Until(ctx, "it listens, or has ended", func() bool {
		conn, err = c.dialInside(ctx, m)
		return err == nil || !m.populated(c.cgroup())
	})
	if err != nil {
		return fmt.Errorf("%s does not listen: %w", c.Name, err)
	}
	return c.sweep(ctx, conn, c.put, c.stored)
}

func (c *container) attachmentOn(m *machine) (netns.Attachment, error) {
	return records.At(m.Inside(sandbox.NamespaceDir)).Find(c.id)
}

// dialInside connects over the container's own loopback device, which is faster than any link.
func (c *container) dialInside(ctx context.Context, m *machine) (net.Conn, error) {
	a, err := c.attachmentOn(m)
	if err != nil {
		return nil, err
	}
	return dialFrom(ctx, m.Inside(a.Namespace), netip.AddrPortFrom(netip.IPv6Loopback(), port))
}

func dialFrom(ctx context.Context, namespace string, to netip.AddrPort) (conn net.Conn, err error) {
	err = netns.InsidePath(namespace, func() (err error) {
		conn, err = new(net.Dialer).DialContext(ctx, "tcp", to.String())
		return err
	})
	return conn, err
}

// sweep makes one request for each key, checks the answers, and closes the connection.
func (c *container) sweep(ctx context.Context, conn net.Conn, ask, answer string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	const batch = 256
	window := make(chan struct{}, 4) // or redis would keep every answer in its memory
	go func() {
		var requests []byte
		for key, version := range c.versions {
			before := len(requests)
			if requests = (value{c.seed, key, version}).in(requests, ask); ask == c.put && c.logsFill {
				c.logged.Add(checksum(requests[before:]))
			}
			if key%batch < batch-1 && key < len(c.versions)-1 {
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
	var want []byte
	answers := bufio.NewReaderSize(conn, 256<<10)
	for key, version := range c.versions {
		want = value{c.seed, key, version}.in(want[:0], answer)
		if err := expect(answers, want); err != nil {
			return errors.Join(fmt.Errorf("%s, key %d: %w", c.Name, key, err), ctx.Err())
		} else if key%batch == 0 {
			<-window
		}
	}
	return nil
}
