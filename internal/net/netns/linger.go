package netns

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/ipv4"
)

// finPatience is how long to wait for connections that have nothing left to send but their end.
const finPatience = 5 * time.Second

// Linger waits for the namespace's closed TCP connections to finish sending. A program may exit with data still in the
// kernel, and removing its device then would cut that off. Data is waited for until the kernel itself gives up, which
// takes minutes. Linger fails if any may not have arrived.
func (a Attachment) Linger(ctx context.Context) error {
	var last closing
	var lost error
	for began := time.Now(); ; {
		now, err := a.closing()
		if last.unsent > 0 && now.aborts != last.aborts {
			lost = errors.New("a peer took no data for so long that the kernel gave its connection up")
		}
		switch waited := time.Since(began); {
		case errors.Is(err, ErrNotAttached) && last.unsent == 0:
			return lost
		case err != nil:
			return fmt.Errorf("wait for closed connections to send their data: %w", err)
		case now.sockets == 0 || now.unsent == 0 && (waited > finPatience || ctx.Err() != nil):
			return lost
		case ctx.Err() != nil:
			return fmt.Errorf("gave up on %d bytes that closed connections had yet to deliver", now.unsent)
		default:
			last = now
			wait.For(ctx, min(5*time.Millisecond+waited/10, 200*time.Millisecond))
		}
	}
}

// closing sums up the closed connections whose peers have yet to acknowledge everything.
type closing struct {
	sockets, unsent int
	aborts          string // changes when the kernel gives a connection up
}

func (a Attachment) closing() (c closing, err error) {
	err = a.withLink(func(netlink.Link) error {
		sockets, err := netlink.SocketDiagTCP(unix.AF_INET6)
		if err != nil {
			return err
		}
		short, err := netlink.SocketDiagTCP(unix.AF_INET)
		if err != nil {
			return err
		}
		sockets = append(sockets, slices.DeleteFunc(short, func(s *netlink.Socket) bool { return !s.ID.Source.Equal(ipv4.Own(a.ID).AsSlice()) })...)
		for _, s := range sockets {
			if s.State == netlink.TCP_FIN_WAIT1 || s.State == netlink.TCP_CLOSING || s.State == netlink.TCP_LAST_ACK {
				c.sockets++
				c.unsent += max(int(s.WQueue)-1, 0) // the end counts as a byte
			}
		}
		c.aborts, err = aborts()
		return err
	})
	return c, err
}

// aborts reads the counters of the calling thread's namespace. They come as a line of names, and a line of values.
func aborts() (string, error) {
	text, err := os.ReadFile("/proc/thread-self/net/netstat")
	if err != nil {
		return "", err
	}
	names, rest, _ := strings.Cut(string(text), "\n")
	counts := ""
	values := strings.Fields(rest)
	for i, name := range strings.Fields(names) {
		if (name == "TCPAbortOnTimeout" || name == "TCPAbortOnMemory") && i < len(values) {
			counts += values[i] + " "
		}
	}
	return counts, nil
}

// Abandon makes a namespace's closed TCP connections give up at their first timeout, once they can reach nobody.
// Otherwise each stays for minutes, and when the machine has too many the kernel resets those of other tasks.
func Abandon(namespace *os.File) error { return Inside(namespace, hurryOrphans) }

func hurryOrphans() error { return setSysctl("ipv4/tcp_orphan_retries", "1") }
