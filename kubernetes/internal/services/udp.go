package services

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// This file does for UDP what conntrack does under kube-proxy: a socket keeps its backend, until that leaves.

// A UDP frontend has fewSlots for up to 16 backends, and manySlots for more, so that each gets an even share.
const fewSlots, manySlots = 251, 4093

// slotLimit returns the most slots that each UDP frontend can have, if the whole table is to fit in room.
func (t table) slotLimit(room int) int {
	for _, limit := range []int{manySlots, fewSlots} {
		total := 0
		for f, backends := range t {
			total += f.slotCount(backends, limit)
		}
		if total <= room {
			return limit
		}
	}
	return 0
}

// slotCount returns among how many numbers a socket picks. It exceeds the limit only to give each backend one.
func (f frontend) slotCount(backends []netip.AddrPort, limit int) int {
	switch {
	case f.protocol != unix.IPPROTO_UDP || len(backends) < 2 || len(backends) > limit:
		return len(backends)
	case len(backends) <= 16:
		return fewSlots
	}
	return limit
}

// slots gives each number the backend that draws highest for it. So all nodes agree, and a backend that comes or goes
// takes or gives up only its own share.
func (f frontend) slots(backends []netip.AddrPort, limit int) []netip.AddrPort {
	if f.protocol != unix.IPPROTO_UDP || len(backends) > limit {
		return backends
	}
	slots := make([]netip.AddrPort, f.slotCount(backends, limit))
	highest := make([]uint64, len(slots))
	for _, b := range backends {
		seed := sha256.Sum256([]byte(b.String()))
		draws := rand.NewPCG(binary.BigEndian.Uint64(seed[:]), binary.BigEndian.Uint64(seed[8:]))
		for i := range slots {
			if draw := draws.Uint64(); draw >= highest[i] {
				slots[i], highest[i] = b, draw
			}
		}
	}
	return slots
}

// A connected socket's datagrams pass no hook, so it is looked for and connected anew. That is repeated, for the sockets
// that were between two nodes.
const searches, searchEvery = 15, 2 * time.Second

// departures has the searches that are left for each backend that has left its frontend.
type departures map[pairing]int

// maxDepartures bounds those that are kept for Services that have gone, and may be installed again.
const maxDepartures = 1 << 16

func (all departures) add(p pairing) {
	if p.from.protocol == unix.IPPROTO_UDP {
		all[p] = searches
	}
}

// due counts a search for those whose frontend has another backend to offer, and returns them.
func (all departures) due(t table) (due []pairing) {
	for d := range all {
		backends, exists := t[d.from]
		if len(backends) > 0 {
			due = append(due, d)
			all[d]--
		}
		if !exists && len(all) > maxDepartures || all[d] == 0 {
			delete(all, d)
		}
	}
	return due
}

// reconnect gives the sockets that some backends have left another. It returns the first failure.
func reconnect(due []pairing, list func() (procfs.Procs, error)) error {
	if len(due) == 0 {
		return nil
	}
	processes, failed := list()
	s := search{due, map[string]map[string]netip.AddrPort{}}
	for _, p := range processes {
		// A process may end, or close a socket, at any time.
		if err := s.visit(p); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.ESRCH) && !errors.Is(err, unix.EBADF) {
			failed = cmp.Or(failed, err)
		}
	}
	return failed
}

type search struct {
	due []pairing
	// stale has the peers that have left, by the links of /proc for a network namespace and a socket.
	stale map[string]map[string]netip.AddrPort
}

func (s search) visit(p procfs.Proc) error {
	dir := fmt.Sprintf("/proc/%d", p.PID)
	stale, err := s.inNamespace(dir)
	if len(stale) == 0 {
		return err
	}
	fds, err := p.FileDescriptors()
	for _, fd := range fds {
		link, _ := os.Readlink(fmt.Sprintf("%s/fd/%d", dir, fd)) // it may have been closed
		if peer, found := stale[link]; found {
			err = cmp.Or(err, s.connectAnew(p.PID, int(fd), link, peer))
		}
	}
	return err
}

func socketLink(inode uint64) string { return fmt.Sprintf("socket:[%d]", inode) }

func (s search) inNamespace(dir string) (map[string]netip.AddrPort, error) {
	namespace, err := os.Readlink(dir + "/ns/net")
	if stale, known := s.stale[namespace]; known || err != nil {
		return stale, err
	}
	view, err := procfs.NewFS(dir)
	if err != nil {
		return nil, err
	}
	sockets, err := view.NetUDP6()
	if err != nil {
		return nil, err
	}
	s.stale[namespace] = map[string]netip.AddrPort{}
	for _, socket := range sockets {
		ip, _ := netip.AddrFromSlice(socket.RemAddr)
		if peer := netip.AddrPortFrom(ip, uint16(socket.RemPort)); slices.ContainsFunc(s.due, func(d pairing) bool { return d.backend == peer }) {
			s.stale[namespace][socketLink(socket.Inode)] = peer
		}
	}
	return s.stale[namespace], nil
}

// connectAnew leaves alone a socket that named the backend itself, which has no frontend's mark.
func (s search) connectAnew(pid, theirs int, link string, peer netip.AddrPort) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer func() { _ = unix.Close(process) }()
	fd, err := unix.PidfdGetfd(process, theirs, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	defer func() { _ = unix.Close(fd) }()
	var file unix.Stat_t
	if err := unix.Fstat(fd, &file); err != nil || socketLink(file.Ino) != link { // its number has been reused
		return os.NewSyscallError("fstat", err)
	}
	mark, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_MARK)
	for _, d := range s.due {
		if d.backend == peer && d.from.mark() == uint32(mark) {
			return os.NewSyscallError("connect", unix.Connect(fd, &unix.SockaddrInet6{Addr: d.from.Addr().As16(), Port: int(d.from.Port())}))
		}
	}
	return os.NewSyscallError("getsockopt", err)
}
