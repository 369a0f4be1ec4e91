package supervisor

import (
	"encoding/binary"
	"errors"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// destroyConnections ends every TCP socket of this network namespace. Closed ones linger for a minute, in which a server
// that lacks SO_REUSEADDR could not have its port again.
func destroyConnections() error {
	// From linux/inet_diag.h: the size of inet_diag_sockid, and its place in inet_diag_req_v2 and in inet_diag_msg.
	const idSize, inRequest, inReply = 48, 8, 4
	conn, err := netlink.Dial(unix.NETLINK_SOCK_DIAG, nil)
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close() }()
	for _, family := range []byte{unix.AF_INET6, unix.AF_INET} {
		request := binary.NativeEndian.AppendUint32([]byte{family, unix.IPPROTO_TCP, 0, 0}, ^uint32(0)) // in any state
		request = append(request, make([]byte, idSize)...)
		sockets, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DIAG_BY_FAMILY, Flags: netlink.Request | netlink.Dump}, Data: request})
		if err != nil {
			return err
		}
		for _, socket := range sockets {
			copy(request[inRequest:], socket.Data[inReply:])
			_, err := conn.Execute(netlink.Message{Header: netlink.Header{Type: unix.SOCK_DESTROY, Flags: netlink.Request | netlink.Acknowledge}, Data: request})
			if err != nil && !errors.Is(err, unix.ENOENT) {
				return err
			}
		}
	}
	return nil
}
