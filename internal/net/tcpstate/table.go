package tcpstate

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/ipv4"
	"perch.example/perch/internal/net/netrules"
)

const (
	stateEstablished = unix.BPF_TCP_ESTABLISHED
	stateSynSent     = unix.BPF_TCP_SYN_SENT
	stateSynReceived = unix.BPF_TCP_SYN_RECV
	stateFinWait1    = unix.BPF_TCP_FIN_WAIT1
	stateFinWait2    = unix.BPF_TCP_FIN_WAIT2
	stateTimeWait    = unix.BPF_TCP_TIME_WAIT
	stateClose       = unix.BPF_TCP_CLOSE
	stateCloseWait   = unix.BPF_TCP_CLOSE_WAIT
	stateLastAck     = unix.BPF_TCP_LAST_ACK
	stateListen      = unix.BPF_TCP_LISTEN
	stateClosing     = unix.BPF_TCP_CLOSING

	// From linux/inet_diag.h.
	findSize, listSize, messageSize, infoAttribute = 56, 60, 72, 2
	withInfo                                       = 1 << (infoAttribute - 1)
	// listBothFamilies is TCPDIAG_GETSOCK. The newer request would walk the machine's table once for each family.
	listBothFamilies = 18
)

// A socket is what the kernel says of one.
type socket struct {
	flow
	address netip.Addr // its own, which in a container may be another interface's
	four    bool
	state   uint8
	cookie  uint64
	owned   bool // a process has a descriptor for it, so a mover can carry it
	// queued is not yet acknowledged, FIN included. A listener has unread connections, of at most queued.
	unread, queued uint32
	timer          time.Duration // until its next one fires
	// Only a request withInfo, as find's is, sets these.
	scales uint8
	info   *unix.TCPInfo
}

func (s socket) exists() bool {
	return s.state != 0 && s.state != stateListen && s.state != stateTimeWait
}

func (s socket) unaccepted() bool {
	return !s.owned && (s.state == stateSynReceived || s.state == stateEstablished || s.state == stateCloseWait)
}

// fin is 1 if queued counts one, and otherwise 0.
func (s socket) fin() uint32 {
	if s.state == stateFinWait1 || s.state == stateClosing || s.state == stateLastAck {
		return 1
	}
	return 0
}

// inFlight is what a socket that find returned has sent, and is not acknowledged.
func (s socket) inFlight() uint32 { return s.queued - min(s.info.Notsent_bytes, s.queued) }

// A table asks one namespace's kernel about its TCP sockets. The netlink library can neither choose states nor look
// up one IPv6 socket, and a freeze has no time for the rest.
type table struct {
	fd     int
	device int // its index, without which no lookup finds a socket that is bound to it
	self   addr.ID
	stack  *ipv4.Stack
	buf    *[32 << 10]byte
}

var tableBuffers = sync.Pool{New: func() any { return new([32 << 10]byte) }}

func withTable(k Kernel, self addr.ID, f func(*table) error) error {
	t := &table{device: k.Index(), self: self, stack: k.IPv4(), buf: tableBuffers.Get().(*[32 << 10]byte)}
	defer tableBuffers.Put(t.buf)
	if err := k.Inside(func() (err error) {
		t.fd, err = unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
		return os.NewSyscallError("socket", err)
	}); err != nil {
		return err
	}
	defer func() { _ = unix.Close(t.fd) }()
	return f(t)
}

// findAll looks up a map's flows, for a caller that comes again. After a failure it returns those that it has.
func findAll[V any](k Kernel, self addr.ID, flows map[flow]V) (found []socket) {
	if len(flows) == 0 {
		return nil
	}
	_ = withTable(k, self, func(t *table) error {
		for f := range flows {
			s, err := t.find(f)
			if err != nil {
				return err
			}
			found = append(found, s)
		}
		if err := t.findTranslated(k, found); err != nil { // so a missing socket may exist
			found = slices.DeleteFunc(found, func(s socket) bool { return !s.exists() })
		}
		return nil
	})
	return found
}

// findTranslated looks again for the sockets that are missing, since the task's own NAT may have given them other ends.
func (t *table) findTranslated(k Kernel, sockets []socket) error {
	var missing []int
	var ends [][2]netip.AddrPort
	for i, s := range sockets {
		if !s.exists() {
			local, remote := s.ends(t.stack, t.self, false)
			missing, ends = append(missing, i), append(ends, [2]netip.AddrPort{local, remote})
		}
	}
	if len(missing) == 0 {
		return nil
	}
	var inner map[[2]netip.AddrPort][2]netip.AddrPort
	err := k.Inside(func() (err error) {
		inner, err = netrules.Translated(ends)
		return err
	})
	for n, i := range missing {
		if own, translated := inner[ends[n]]; translated && err == nil {
			sockets[i], err = t.findBetween(sockets[i].flow, own[0], own[1])
		}
	}
	return err
}

func newRequest(kind, flags uint16, size int) []byte {
	r := make([]byte, unix.NLMSG_HDRLEN+size)
	binary.NativeEndian.PutUint32(r, uint32(len(r)))
	binary.NativeEndian.PutUint16(r[4:], kind)
	binary.NativeEndian.PutUint16(r[6:], unix.NLM_F_REQUEST|flags)
	return r
}

// connections are the states of those that are not over.
const connections = 0xfff &^ (1<<stateListen | 1<<stateTimeWait | 1<<stateClose)

func (t *table) throughDevice(s socket) bool {
	return s.peer.IsValid() && s.peer != t.self.Addr() && s.address == t.self.Addr()
}

// unseen reports whether a socket may hold what neither a mover nor the device has seen.
func (t *table) unseen(s socket) bool {
	return !t.throughDevice(s) && (s.unaccepted() || !s.owned && s.queued > 0)
}

// checkUnseen fails if a move would lose such a connection or its data. Most only await a delayed acknowledgement.
func (t *table) checkUnseen() error {
	lost, err := t.listAny(connections, withInfo, func(s socket) bool {
		return t.unseen(s) && (s.unaccepted() || s.info.Notsent_bytes > 0 || s.info.Retransmits > 0)
	})
	if len(lost) > 0 {
		return fmt.Errorf("at port %d, %w", lost[0].local, errStranded)
	}
	return err
}

// list returns the connections through the device that are in some states, and for which wanted holds.
func (t *table) list(states uint32, wanted func(socket) bool) ([]socket, error) {
	return t.listAny(states, 0, func(s socket) bool { return t.throughDevice(s) && wanted(s) })
}

// listAny is list for all the namespace's sockets, listeners and those of IPv4 included.
func (t *table) listAny(states uint32, extensions byte, wanted func(socket) bool) (all []socket, err error) {
	r := newRequest(listBothFamilies, unix.NLM_F_DUMP, listSize)
	r[19] = extensions
	binary.NativeEndian.PutUint32(r[len(r)-8:], states)
	err = t.exchange(r, func(s socket) bool {
		if wanted(s) {
			all = append(all, s)
		}
		return true
	})
	if err != nil {
		return nil, fmt.Errorf("list the sockets: %w", err)
	}
	return all, nil
}

// request returns one that is about a single socket.
func (t *table) request(kind, flags uint16, f flow, cookie uint64) []byte {
	local, remote := f.ends(t.stack, t.self, false)
	return t.requestBetween(kind, flags, local, remote, cookie)
}

func (t *table) requestBetween(kind, flags uint16, local, remote netip.AddrPort, cookie uint64) []byte {
	r := newRequest(kind, flags, findSize)
	r[16], r[17], r[18] = unix.AF_INET6, unix.IPPROTO_TCP, withInfo
	id := binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint16(r[:24], local.Port()), remote.Port())
	id = append(append(id, local.Addr().AsSlice()...), remote.Addr().AsSlice()...)
	binary.NativeEndian.PutUint32(r[len(id):], uint32(t.device))
	binary.NativeEndian.PutUint64(r[len(id)+4:], cookie)
	return r
}

// find returns the socket that would get a flow's packets, which may be a listener, or else one without a state.
func (t *table) find(f flow) (socket, error) {
	local, remote := f.ends(t.stack, t.self, false)
	return t.findBetween(f, local, remote)
}

func (t *table) findBetween(f flow, local, remote netip.AddrPort) (found socket, err error) {
	const anyCookie = ^uint64(0)
	found.info = &noInfo
	err = t.exchange(t.requestBetween(unix.SOCK_DIAG_BY_FAMILY, 0, local, remote, anyCookie), func(s socket) bool {
		found = s
		return false
	})
	if found.flow = f; err != nil && !errors.Is(err, unix.ENOENT) {
		return found, fmt.Errorf("look up a socket: %w", err)
	}
	return found, nil
}

func (t *table) exchange(request []byte, take func(socket) (more bool)) error {
	native := binary.NativeEndian
	if _, err := unix.Write(t.fd, request); err != nil {
		return err
	}
	for {
		n, err := unix.Read(t.fd, t.buf[:])
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil {
			return err
		}
		for rest := t.buf[:n]; len(rest) > 0; {
			size, kind := int(native.Uint32(rest)), native.Uint16(rest[4:])
			body := rest[unix.NLMSG_HDRLEN:size]
			if rest = rest[min(len(rest), (size+3)&^3):]; kind < unix.NLMSG_MIN_TYPE { // the end, or an error
				if code := int32(native.Uint32(body)); code != 0 {
					return unix.Errno(-code)
				}
				return nil
			}
			if !take(t.parse(body)) {
				return nil
			}
		}
	}
}

func (t *table) parse(b []byte) socket {
	native := binary.NativeEndian
	address := func(at int) netip.Addr {
		if b[0] == unix.AF_INET {
			return meant(t.stack, mapped(netip.AddrFrom4([4]byte(b[at:]))))
		}
		return meant(t.stack, netip.AddrFrom16([16]byte(b[at:])))
	}
	local := netip.AddrPortFrom(address(8), binary.BigEndian.Uint16(b[4:]))
	remote := netip.AddrPortFrom(address(24), binary.BigEndian.Uint16(b[6:]))
	s := socket{flow: flowOf(local, remote), address: local.Addr(), state: b[1], unread: native.Uint32(b[56:]), queued: native.Uint32(b[60:]), owned: native.Uint32(b[68:]) != 0}
	s.timer, s.info = time.Duration(native.Uint32(b[52:]))*time.Millisecond, &noInfo
	s.local, s.cookie = local.Port(), native.Uint64(b[44:])
	s.four = b[0] == unix.AF_INET || netip.AddrFrom16([16]byte(b[8:])).Is4In6()
	if t.stack != nil && t.throughDevice(s) {
		s.local = t.stack.WirePort(s.four, s.local, remote)
	}
	for b = b[messageSize:]; len(b) > 4; b = b[min(len(b), max(4, int(native.Uint16(b)+3)&^3)):] {
		if native.Uint16(b[2:]) == infoAttribute {
			s.info, s.scales = new(unix.TCPInfo), b[4+6] // which unix.TCPInfo omits
			copy(unsafe.Slice((*byte)(unsafe.Pointer(s.info)), unix.SizeofTCPInfo), b[4:native.Uint16(b)])
		}
	}
	return s
}

var noInfo unix.TCPInfo
