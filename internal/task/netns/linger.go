package netns

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const maxLinger = 5 * time.Second

// Linger waits a few seconds at most for the namespace's closed TCP connections to finish sending. A program
// may exit with data still in the kernel, and removing its device then would cut that off.
func (a Attachment) Linger(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxLinger)
	defer cancel()
	for closing := true; closing && ctx.Err() == nil; {
		closing = false
		_ = a.withLink(func(netlink.Link) error { // without an answer there is nothing to wait for
			sockets, err := netlink.SocketDiagTCP(unix.AF_INET6)
			closing = slices.ContainsFunc(sockets, func(s *netlink.Socket) bool {
				return s.State == netlink.TCP_FIN_WAIT1 || s.State == netlink.TCP_CLOSING || s.State == netlink.TCP_LAST_ACK
			})
			return err
		})
		if closing {
			time.Sleep(5 * time.Millisecond)
		}
	}
}

// Abandon makes a namespace's closed TCP connections give up at their first timeout, once they can reach nobody.
// Otherwise each stays for minutes, and when the machine has too many the kernel resets those of other tasks.
func Abandon(namespace *os.File) error { return Inside(namespace, hurryOrphans) }

func hurryOrphans() error { return setSysctl("ipv4/tcp_orphan_retries", "1") }
