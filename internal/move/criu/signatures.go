package criu

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"unsafe"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/net/netns"
)

// The keys with which TCP signs segments (RFC 2385, RFC 5925) are in no image, so a restored listener would let anyone in.

// Package unix lacks these.
const (
	tcpAOInfo, tcpAOInfoSize      = 40, 48
	diagRequestSize, diagHeadSize = 56, 72 // of inet_diag_req_v2 and inet_diag_msg
	diagMD5Keys                   = 18
	diagWithInfo                  = 2 // without which no keys come
)

var errSigned = errors.New("a TCP socket has keys to sign its segments with, which cannot be carried")

func getsockopt(fd, level, name int, value []byte) unix.Errno {
	size := uint32(len(value))
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), uintptr(level), uintptr(name), uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0)
	return errno
}

// checkUnsigned looks at a TCP socket. Only a list of the whole namespace's shows MD5 keys, so it takes that once, and
// only if a socket has memory for options, as keys need.
func (s *descriptors) checkUnsigned(fd int) error {
	if held, err := sockets.Memory(fd, unix.SK_MEMINFO_OPTMEM); err != nil || held == 0 {
		return err
	}
	switch errno := getsockopt(fd, unix.IPPROTO_TCP, tcpAOInfo, make([]byte, tcpAOInfoSize)); {
	case errno == 0:
		return errSigned
	case errno != unix.ENOENT && errno != unix.ENOPROTOOPT:
		return os.NewSyscallError("getsockopt", errno)
	case s.listed:
		return nil
	}
	s.listed = true
	return besideSocket(fd, checkNoMD5)
}

// besideSocket runs f in a socket's network namespace.
func besideSocket(fd int, f func() error) error {
	at, err := unix.IoctlRetInt(fd, unix.SIOCGSKNS)
	if err != nil {
		return os.NewSyscallError("ioctl", err)
	}
	namespace := os.NewFile(uintptr(at), "namespace")
	defer func() { _ = namespace.Close() }()
	return netns.Inside(namespace, f)
}

func checkNoMD5() error {
	return eachTCPSocket(math.MaxUint32, diagWithInfo, func(socket []byte) error {
		attributes, err := nl.ParseRouteAttrAsMap(socket[diagHeadSize:])
		if _, signed := attributes[diagMD5Keys]; signed {
			return errSigned
		}
		return err
	})
}

// eachTCPSocket visits the inet_diag_msg of each in the calling thread's namespace that is in one of some states.
func eachTCPSocket(states uint32, extensions byte, visit func([]byte) error) (failure error) {
	for _, family := range []byte{unix.AF_INET, unix.AF_INET6} {
		query := make([]byte, diagRequestSize)
		copy(query, binary.NativeEndian.AppendUint32([]byte{family, unix.IPPROTO_TCP, extensions, 0}, states))
		request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, unix.NLM_F_DUMP)
		request.AddRawData(query)
		if err := request.ExecuteIter(unix.NETLINK_INET_DIAG, nl.SOCK_DIAG_BY_FAMILY, func(socket []byte) bool {
			failure = visit(socket)
			return failure == nil
		}); err != nil || failure != nil {
			return cmp.Or(failure, err)
		}
	}
	return nil
}
