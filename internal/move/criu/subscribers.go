package criu

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A netlinkSocket is what /proc says of one.
type netlinkSocket struct {
	protocol           int
	subscribes, unread bool
}

// listNetlink returns the descriptors' names for those in a tree's network namespace for which wanted holds.
func listNetlink(tree Tree, wanted func(netlinkSocket) bool) (map[string]bool, error) {
	const protocol, groups, unread, inode = 1, 3, 4, 9 // columns
	table, err := readProc(procPath(tree.Root, "net/netlink"))
	names := map[string]bool{}
	for line := range strings.Lines(string(table)) {
		words := strings.Fields(line)
		if len(words) <= inode {
			continue
		}
		number, err := strconv.Atoi(words[protocol]) // The heading has none.
		if err == nil && wanted(netlinkSocket{number, words[groups] != "00000000", words[unread] != "0"}) {
			names["socket:["+words[inode]+"]"] = true
		}
	}
	return names, err
}

// dropNetworkNews takes from a restored tree's netlink sockets what the restore of its own routes and firewall has caused.
// They had nothing unread at the source, or CRIU would have refused them, as it would in the next move.
func dropNetworkNews(tree Tree) error {
	subscribers, err := listNetlink(tree, func(s netlinkSocket) bool {
		return s.subscribes && (s.protocol == unix.NETLINK_ROUTE || s.protocol == unix.NETLINK_NETFILTER)
	})
	if err != nil || len(subscribers) == 0 {
		return err
	}
	return eachDescriptor(tree, func(d descriptor) error {
		if !subscribers[d.name] {
			return nil
		}
		return d.borrow(func(fd int) error {
			for {
				if _, _, err := unix.Recvfrom(fd, make([]byte, 1), unix.MSG_DONTWAIT); errors.Is(err, unix.EAGAIN) {
					return nil
				} else if err != nil && !errors.Is(err, unix.ENOBUFS) {
					return os.NewSyscallError("recvfrom", err)
				}
			}
		})
	})
}
