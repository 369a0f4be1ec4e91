//go:build amd64

package standby

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/bits"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// Sockets are read by BPF, and not through a copy of their descriptors. That is faster, and a copy would keep a socket in its
// epoll sets after a running process had closed it.

type socketRecord struct {
	Use      uint64 `kernel:"private_data>socket:state"`
	Family   uint64 `kernel:"private_data>socket:sk.__sk_common.skc_family"`
	State    uint64 `kernel:"private_data>socket:sk.__sk_common.skc_state"`
	Type     uint64 `kernel:"private_data>socket:sk.sk_type"`
	Protocol uint64 `kernel:"private_data>socket:sk.sk_protocol"`
	Shutdown uint64 `kernel:"private_data>socket:sk.sk_shutdown"`
	Error    uint64 `kernel:"private_data>socket:sk.sk_err"`
	Queued   uint64 `kernel:"private_data>socket:sk.sk_receive_queue.qlen"`
	Backlog  uint64 `kernel:"private_data>socket:sk.sk_max_ack_backlog"`
	// PeekOffset is negative unless the program has set it, and a peek then moves it.
	PeekOffset uint64 `kernel:"private_data>socket:sk.sk_peek_off"`
	Filter     uint64 `kernel:"private_data>socket:sk.sk_filter"`

	Layer      uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_ulp_ops"`
	Signatures uint64 `kernel:"private_data>socket:sk>tcp_sock:md5sig_info|"`

	Ends       endsRecord
	Connection connectionRecord
	Options    optionRecord

	Steering      uint64 `kernel:"private_data>socket:sk.sk_reuseport_cb.prog"`
	SteeringName  uint64 `kernel:"private_data>socket:sk.sk_reuseport_cb.prog.aux.name"`
	UnixName      uint64 `kernel:"private_data>socket:sk>unix_sock:addr"`
	UnixPeerName  uint64 `kernel:"private_data>socket:sk>unix_sock:peer>unix_sock:addr"`
	UnixPeerMaker uint64 `kernel:"private_data>socket:sk.sk_peer_pid"`
	UnixPeer      uint64 `kernel:"private_data>socket:sk>unix_sock:peer"`
	UnixPeerFlags uint64 `kernel:"private_data>socket:sk>unix_sock:peer.__sk_common.skc_flags"`
	UnixPeerFile  uint64 `kernel:"private_data>socket:sk>unix_sock:peer.sk_socket.file"`
}

// An endsRecord is in the network's order of bytes.
type endsRecord struct {
	Local4     uint64    `kernel:"private_data>socket:sk.__sk_common.skc_rcv_saddr"`
	Remote4    uint64    `kernel:"private_data>socket:sk.__sk_common.skc_daddr"`
	Local6     [2]uint64 `kernel:"private_data>socket:sk.__sk_common.skc_v6_rcv_saddr"`
	Remote6    [2]uint64 `kernel:"private_data>socket:sk.__sk_common.skc_v6_daddr"`
	LocalPort  uint64    `kernel:"private_data>socket:sk>inet_sock:inet_sport"`
	RemotePort uint64    `kernel:"private_data>socket:sk.__sk_common.skc_dport"`
}

// ends gives addresses of either family as IPv6.
func (r *socketRecord) ends() (local, remote netip.AddrPort) {
	end := func(four uint64, six *[2]uint64, port uint64) netip.AddrPort {
		address := [16]byte(bytesOf(six))
		if r.Family == unix.AF_INET {
			address = [16]byte{10: 0xff, 11: 0xff}
			binary.NativeEndian.PutUint32(address[12:], uint32(four))
		}
		return netip.AddrPortFrom(netip.AddrFrom16(address), bits.ReverseBytes16(uint16(port)))
	}
	e := &r.Ends
	return end(e.Local4, &e.Local6, e.LocalPort), end(e.Remote4, &e.Remote6, e.RemotePort)
}

// isInternet is false of a socket with a program of BPF that the task has attached.
func isInternet(r *fileRecord) bool {
	socket := &r.Socket
	isSteered := socket.Steering != 0 && string(bytesOf(&socket.SteeringName)) != sockets.FlowProgram
	return r.Magic == unix.SOCKFS_MAGIC && (socket.Family == unix.AF_INET || socket.Family == unix.AF_INET6) && socket.Filter == 0 && !isSteered
}

func isTCP(r *fileRecord) bool {
	socket := &r.Socket
	return isInternet(r) && socket.Type == unix.SOCK_STREAM && socket.Protocol == unix.IPPROTO_TCP &&
		socket.Layer == 0 && socket.Signatures == 0 && int32(socket.PeekOffset) < 0
}

func socketAddress(family int, at netip.AddrPort) unix.Sockaddr {
	if family == unix.AF_INET {
		return &unix.SockaddrInet4{Addr: at.Addr().As4(), Port: int(at.Port())}
	}
	return &unix.SockaddrInet6{Addr: at.Addr().As16(), Port: int(at.Port())}
}

// A tcpPort is a TCP socket without a peer: a listener, or one that is bound or new. The connections that wait at a listener
// are the agents' to carry.
type tcpPort struct {
	Family     int
	Options    []socketOption
	Congestion string
	Local      netip.AddrPort
	Listening  bool
	Backlog    int
}

func claimsPort(r *fileRecord) bool { return isTCP(r) && r.Socket.Ends.RemotePort == 0 }

func (*tcpPort) canBeEarly(r *fileRecord) bool { return r.Socket.State == unix.BPF_TCP_LISTEN }

func (p *tcpPort) read(s *Source, r *fileRecord) error {
	socket := &r.Socket
	p.Family, p.Options, p.Congestion = int(socket.Family), socket.portOptions(s.engine.tick), socket.Options.congestion()
	p.Local, _ = socket.ends()
	p.Listening, p.Backlog = socket.State == unix.BPF_TCP_LISTEN, int(socket.Backlog)
	return nil
}

func (p *tcpPort) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_SOCKET, uint64(p.Family), unix.SOCK_STREAM, unix.IPPROTO_TCP)
}

func (p *tcpPort) fill(t *Standby, d *descriptor) error {
	return borrow(t.pidfd, d.FD, func(own int) error {
		if err := setCongestion(own, p.Congestion); err != nil {
			return err
		}
		if err := setOptions(own, p.Options); err != nil {
			return err
		}
		switch {
		case p.Listening:
			return p.start(t, d.FD, own)
		case p.Local.Port() != 0 || !p.Local.Addr().Unmap().IsUnspecified():
			return p.bind(own)
		}
		return nil
	})
}

// start has the standby's descriptor listen, of which own is a copy. Before the freeze it leaves a port that is taken for the next
// round: a running source may have been read with both the listener that had the port and the one that has it now.
func (p *tcpPort) start(t *Standby, fd, own int) error {
	err := p.listen(own)
	if errors.Is(err, unix.EADDRINUSE) { // Its connections were made in an earlier round.
		err = t.whileSharing(append(slices.Collect(maps.Keys(t.connections)), fd), func() error { return p.listen(own) })
	}
	if errors.Is(err, unix.EADDRINUSE) && !t.frozen {
		t.descriptors.unstarted[fd] = p
		return nil
	}
	return err
}

// startListeners tries those again that earlier rounds have left.
func (k *descriptorReceiver) startListeners(t *Standby) error {
	unstarted := k.unstarted
	k.unstarted = map[int]*tcpPort{}
	for fd, p := range unstarted {
		t.changed[fd] = true
		if err := borrow(t.pidfd, fd, func(own int) error { return p.start(t, fd, own) }); err != nil {
			return err
		}
	}
	return nil
}

func (p *tcpPort) bind(own int) error {
	return os.NewSyscallError("bind", unix.Bind(own, socketAddress(p.Family, p.Local)))
}

// listen may follow an earlier call that has failed, but has bound the socket.
func (p *tcpPort) listen(own int) error {
	if err := p.bind(own); err != nil && !errors.Is(err, unix.EINVAL) {
		return err
	}
	return os.NewSyscallError("listen", unix.Listen(own, p.Backlog))
}

// whileSharing gives SO_REUSEADDR to some of the standby's sockets while f runs.
func (t *Standby) whileSharing(all []int, f func() error) error {
	share := func(fd, value int) error {
		return borrow(t.pidfd, fd, func(own int) error {
			return os.NewSyscallError("setsockopt", unix.SetsockoptInt(own, unix.SOL_SOCKET, unix.SO_REUSEADDR, value))
		})
	}
	for _, fd := range all {
		var shares int
		err := borrow(t.pidfd, fd, func(own int) (err error) {
			shares, err = unix.GetsockoptInt(own, unix.SOL_SOCKET, unix.SO_REUSEADDR)
			return os.NewSyscallError("getsockopt", err)
		})
		if err != nil {
			return err
		}
		if shares != 0 {
			continue
		}
		if err := share(fd, 1); err != nil {
			return err
		}
		defer func() { _ = share(fd, 0) }() // The witness would find it still set.
	}
	return f()
}
