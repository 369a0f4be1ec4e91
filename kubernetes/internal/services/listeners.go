package services

import (
	"encoding/binary"
	"errors"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/netns"
)

// maxListeners keeps one pod's ports from filling a detour's routes.
const maxListeners = 100

// listenersOf returns the TCP ports on which a pod listens, in either family.
func listenersOf(a netns.Attachment) (ports []uint16, err error) {
	namespace, err := a.OpenAt(a.Namespace)
	if namespace == nil {
		return nil, errors.Join(errors.New("the pod's network namespace is not at its path"), err)
	}
	defer func() { _ = namespace.Close() }()
	err = netns.Inside(namespace, func() (err error) {
		ports, err = ownListeners()
		return err
	})
	return ports, err
}

// ownListeners returns those of the calling thread's network namespace. /proc/net/tcp would walk the machine's connections too.
func ownListeners() (ports []uint16, err error) {
	// From linux/inet_diag.h: the size of inet_diag_sockid, and the place of its local port in inet_diag_msg.
	const idSize, localPortAt = 48, 4
	for _, family := range []byte{unix.AF_INET6, unix.AF_INET} {
		query := binary.NativeEndian.AppendUint32([]byte{family, unix.IPPROTO_TCP, 0, 0}, 1<<unix.BPF_TCP_LISTEN)
		request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
		request.AddRawData(append(query, make([]byte, idSize)...))
		sockets, err := request.Execute(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY)
		if err != nil {
			return nil, err
		}
		for _, socket := range sockets {
			ports = append(ports, binary.BigEndian.Uint16(socket[localPortAt:]))
		}
	}
	return ports, nil
}
