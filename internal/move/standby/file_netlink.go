//go:build amd64

package standby

import (
	"math/bits"
	"os"

	"golang.org/x/sys/unix"
)

// A netlinkSocket has nothing unread. Servers such as BIND keep one to hear of new addresses.
type netlinkSocket struct {
	Type, Protocol uint64
	// Port is zero if it is not bound. Groups has a bit for each of the first 32, and the witness refuses any other.
	Port, Groups uint32
	Options      []socketOption
}

var netlinkOptions = []knownOption{
	{unix.SOL_SOCKET, unix.SO_TIMESTAMP, 0}, {unix.SOL_SOCKET, unix.SO_PASSCRED, 0},
	{unix.SOL_NETLINK, unix.NETLINK_PKTINFO, 0}, {unix.SOL_NETLINK, unix.NETLINK_NO_ENOBUFS, 0}, {unix.SOL_NETLINK, unix.NETLINK_CAP_ACK, 0},
	{unix.SOL_NETLINK, unix.NETLINK_EXT_ACK, 0}, {unix.SOL_NETLINK, unix.NETLINK_GET_STRICT_CHK, 0},
}

// claimsNetlink leaves out the protocols that keep state for a socket elsewhere, or number their groups anew on each host.
func claimsNetlink(r *fileRecord) bool {
	socket := &r.Socket
	isCarried := socket.Protocol == unix.NETLINK_ROUTE || socket.Protocol == unix.NETLINK_KOBJECT_UEVENT || socket.Protocol == unix.NETLINK_SOCK_DIAG
	return r.Magic == unix.SOCKFS_MAGIC && socket.Family == unix.AF_NETLINK && isCarried && socket.Filter == 0
}

func (n *netlinkSocket) read(s *Source, r *fileRecord) error {
	socket := &r.Socket
	if socket.Queued != 0 || socket.Error != 0 {
		return refuse("descriptor %d is a netlink socket with unread messages", r.FD)
	}
	*n = netlinkSocket{Type: socket.Type, Protocol: socket.Protocol, Options: append(socket.commonOptions(s.engine.tick), socket.unconnectedOptions(true)...)}
	return borrow(s.pidfd, r.fd(), func(own int) error {
		n.Options = append(n.Options, askOptions(own, netlinkOptions)...)
		name, err := unix.Getsockname(own)
		if at, isNetlink := name.(*unix.SockaddrNetlink); isNetlink {
			n.Port, n.Groups = at.Pid, at.Groups
		}
		return os.NewSyscallError("getsockname", err)
	})
}

func (n *netlinkSocket) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_SOCKET, unix.AF_NETLINK, n.Type, n.Protocol)
}

func (n *netlinkSocket) fill(t *Standby, d *descriptor) error {
	options := n.Options
	for groups := n.Groups; groups != 0; groups &= groups - 1 {
		options = append(options, intOption(unix.SOL_NETLINK, unix.NETLINK_ADD_MEMBERSHIP, uint64(1+bits.TrailingZeros32(groups))))
		t.tree.subscribes.Store(true)
	}
	return borrow(t.pidfd, d.FD, func(own int) error {
		if n.Port != 0 {
			if err := unix.Bind(own, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Pid: n.Port}); err != nil {
				return refuse("descriptor %d cannot have its netlink port %d: %v", d.FD, n.Port, err)
			}
		}
		return setOptions(own, options)
	})
}

// Subscribes reports whether the tree has a netlink socket that would hear of what its caller still does to its network.
func (tree *StandbyTree) Subscribes() bool { return tree.subscribes.Load() }
