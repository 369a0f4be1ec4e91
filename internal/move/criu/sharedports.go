package criu

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"

	"github.com/checkpoint-restore/go-criu/v8/crit/images/fdinfo"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/move/part/udpports"
)

// CRIU binds the UDP sockets of a port in any order. So those that share one are restored without it, and bound afterwards as
// package udpports says.

// A sharingSocket is a UDP socket whose port has several that are not connected.
type sharingSocket struct {
	heldFD
	udpports.Place
	// Inode is its source's, by which CRIU's image knows it.
	Inode uint64
	Local netip.AddrPort
	// Remote is set if it is connected. Bound before the others, it would join their group.
	Remote netip.AddrPort `json:",omitzero"`
}

// sharingOf returns the ends of a UDP socket that lets others share its port, and otherwise none.
func sharingOf(fd int) (local, remote netip.AddrPort, isInGroup bool, _ error) {
	option := func(name int) int {
		value, _ := unix.GetsockoptInt(fd, unix.SOL_SOCKET, name) // Every socket has these.
		return value
	}
	if option(unix.SO_PROTOCOL) != unix.IPPROTO_UDP || option(unix.SO_TYPE) != unix.SOCK_DGRAM {
		return local, remote, false, nil
	}
	reusesPort := option(unix.SO_REUSEPORT) != 0
	if !reusesPort && option(unix.SO_REUSEADDR) == 0 {
		return local, remote, false, nil
	}
	peer, err := truePeer(fd)
	name, unnamed := unix.Getsockname(fd)
	if hasZone(name) || hasZone(peer) { // Only CRIU finds its interface at the target.
		return local, remote, false, err
	}
	return sockets.AddressOf(name), sockets.AddressOf(peer), reusesPort && peer == nil, errors.Join(err, os.NewSyscallError("getsockname", unnamed))
}

// truePeer returns nil for a socket that is not connected, which it leaves as it was.
func truePeer(fd int) (peer unix.Sockaddr, _ error) {
	if _, unconnected := unix.Getpeername(fd); unconnected != nil {
		return nil, nil
	}
	err := sockets.Untranslated(fd, func() (err error) {
		peer, err = unix.Getpeername(fd)
		return os.NewSyscallError("getpeername", err)
	})
	return peer, err
}

func hasZone(name unix.Sockaddr) bool {
	six, is := name.(*unix.SockaddrInet6)
	return is && six.ZoneId != 0
}

// prepareSharing spares the freeze the search for this host's keys.
func prepareSharing(fd int) error {
	if _, err := unix.Getpeername(fd); err == nil { // To read a running socket's true peer would change its mark.
		return nil
	}
	_, _, isInGroup, err := sharingOf(fd)
	if isInGroup {
		udpports.Prepare()
	}
	return err
}

// addSharing notes a socket that may share its port. fd is a copy of d.
func (s *descriptors) addSharing(d descriptor, fd int) error {
	local, remote, _, err := sharingOf(fd)
	if err != nil || local.Port() == 0 {
		return err
	}
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil {
		return os.NewSyscallError("fstat", err)
	}
	place := udpports.Connected
	if !remote.IsValid() {
		socket := s.view.of(d.pid).File(d.number)
		if s.view.err != nil {
			return s.view.err
		}
		place, err = s.survey.Place(socket, !s.view.tree.targetOf07)
	}
	s.Sharing = append(s.Sharing, sharingSocket{heldFD{Process: d.process.ownID, FD: d.number}, place, file.Ino, local, remote})
	return err
}

// sortSharing keeps those that do share their ports, in the order in which they must be bound.
func (s *descriptors) sortSharing() {
	counts := map[uint16]int{}
	for _, socket := range s.Sharing {
		if !socket.Remote.IsValid() {
			counts[socket.Local.Port()]++
		}
	}
	s.Sharing = slices.DeleteFunc(s.Sharing, func(socket sharingSocket) bool { return counts[socket.Local.Port()] <= 1 })
	slices.SortStableFunc(s.Sharing, func(a, b sharingSocket) int { return udpports.Compare(a.Place, b.Place) })
}

// withholdPorts keeps CRIU from binding them.
func (s descriptors) withholdPorts(images Images) error {
	if len(s.Sharing) == 0 {
		return nil
	}
	withheld := map[uint32]bool{}
	for _, socket := range s.Sharing {
		withheld[uint32(socket.Inode)] = true
	}
	return editEntries(images.path("files.img"), func(e *fdinfo.FileEntry) error {
		if socket := e.GetIsk(); socket != nil && withheld[socket.GetIno()] {
			*socket.SrcPort, *socket.DstPort = 0, 0
		}
		return nil
	})
}

// bindSharing follows the sockets' owners and options, which decide whether they may share.
func (s descriptors) bindSharing(pids map[int]int) error {
	for _, socket := range s.Sharing {
		if err := socket.in(pids).borrow(socket.bind); err != nil {
			return fmt.Errorf("bind a UDP socket to %v: %w", socket.Local, err)
		}
	}
	return nil
}

// bind takes any address, as CRIU does, and connects the socket if its source was.
func (s sharingSocket) bind(fd int) error {
	name := func(end netip.AddrPort) unix.Sockaddr {
		if end.Addr().Is4() {
			return &unix.SockaddrInet4{Addr: end.Addr().As4(), Port: int(end.Port())}
		}
		return &unix.SockaddrInet6{Addr: end.Addr().As16(), Port: int(end.Port())}
	}
	err := sockets.WithOption(fd, unix.SOL_IP, unix.IP_FREEBIND, 1, func() error { return unix.Bind(fd, name(s.Local)) })
	if err != nil || !s.Remote.IsValid() {
		return err
	}
	return os.NewSyscallError("connect", sockets.Untranslated(fd, func() error { return unix.Connect(fd, name(s.Remote)) }))
}

// steerSharing follows their queues, which are filled by the kernel's own choice.
func (s descriptors) steerSharing(tree Tree, pids map[int]int) error {
	view, bound := &hiddenView{tree: tree}, udpports.Tally{}
	for _, socket := range s.Sharing {
		if !bound.Completes(socket.Place) {
			continue
		}
		d := socket.in(pids)
		file := view.of(d.pid).File(d.number)
		if view.err != nil {
			return view.err
		}
		if err := d.borrow(func(fd int) error { return udpports.Steer(fd, file, *socket.Keys) }); err != nil {
			return fmt.Errorf("keep the flows of UDP port %d with their sockets: %w", socket.Local.Port(), err)
		}
	}
	return nil
}
