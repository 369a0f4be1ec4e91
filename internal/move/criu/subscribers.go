package criu

import (
	"errors"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// dropNetworkNews takes from a restored tree's netlink sockets what the restore of its own routes and firewall has caused.
// They had nothing unread at the source, or CRIU would have refused them, as it would in the next move.
func dropNetworkNews(tree Tree) error {
	const protocol, groups, inode = 1, 3, 9 // columns
	table, err := readProc(procPath(tree.Root, "net/netlink"))
	subscribers := map[string]bool{}
	for line := range strings.Lines(string(table)) {
		words := strings.Fields(line)
		if len(words) > inode && words[groups] != "00000000" &&
			(words[protocol] == strconv.Itoa(unix.NETLINK_ROUTE) || words[protocol] == strconv.Itoa(unix.NETLINK_NETFILTER)) {
			subscribers["socket:["+words[inode]+"]"] = true
		}
	}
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
