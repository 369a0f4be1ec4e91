//go:build amd64

package standby

import (
	"errors"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"perch.example/perch/mover/tcprepair"
)

type socketRecord struct {
	Family   uint64 `kernel:"private_data>socket:sk.__sk_common.skc_family"`
	State    uint64 `kernel:"private_data>socket:sk.__sk_common.skc_state"`
	Type     uint64 `kernel:"private_data>socket:sk.sk_type"`
	Protocol uint64 `kernel:"private_data>socket:sk.sk_protocol"`
	Shutdown uint64 `kernel:"private_data>socket:sk.sk_shutdown"`
	Error    uint64 `kernel:"private_data>socket:sk.sk_err"`
	Queued   uint64 `kernel:"private_data>socket:sk.sk_receive_queue.qlen"`
	Filter   uint64 `kernel:"private_data>socket:sk.sk_filter"`
	Steering uint64 `kernel:"private_data>socket:sk.sk_reuseport_cb.prog"`

	UnixName       uint64 `kernel:"private_data>socket:sk>unix_sock:addr"`
	UnixPeerName   uint64 `kernel:"private_data>socket:sk>unix_sock:peer>unix_sock:addr"`
	UnixPeerSocket uint64 `kernel:"private_data>socket:sk>unix_sock:peer.sk_socket"`

	Layer      uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_ulp_ops"`
	Signatures uint64 `kernel:"private_data>socket:sk>tcp_sock:md5sig_info|"`
	Urgent     uint64 `kernel:"private_data>socket:sk>tcp_sock:urg_data"`
	MSS        uint64 `kernel:"private_data>socket:sk>tcp_sock:rx_opt.mss_clamp"`
	Read       uint64 `kernel:"private_data>socket:sk>tcp_sock:copied_seq"`
	Received   uint64 `kernel:"private_data>socket:sk>tcp_sock:rcv_nxt"`
	Acked      uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_una"`
	Written    uint64 `kernel:"private_data>socket:sk>tcp_sock:write_seq"`
	UpdateSeq  uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_wl1"`
	SendWindow uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_wnd"`
	MaxWindow  uint64 `kernel:"private_data>socket:sk>tcp_sock:max_window"`
	OwnWindow  uint64 `kernel:"private_data>socket:sk>tcp_sock:rcv_wnd"`
	WindowFrom uint64 `kernel:"private_data>socket:sk>tcp_sock:rcv_wup"`
}

// A tcpSocket is a listener, an established connection, or a socket that is neither yet. The connections that wait at a
// listener are the agents' to carry.
type tcpSocket struct {
	Family  int
	Options []optionValue
	// Local is where it is bound, unless it is a connection.
	Local     netip.AddrPort
	Listening bool
	Backlog   int
	// Connection is the encoding of a [tcprepair.Socket].
	Connection []byte
}

func claimsTCP(r *fileRecord) bool {
	socket := &r.Socket
	isInternet := socket.Family == unix.AF_INET || socket.Family == unix.AF_INET6
	return r.Magic == unix.SOCKFS_MAGIC && isInternet && socket.Type == unix.SOCK_STREAM && socket.Protocol == unix.IPPROTO_TCP &&
		socket.Filter == 0 && socket.Steering == 0 && socket.Layer == 0 && socket.Signatures == 0
}

func (c *tcpSocket) read(s *Source, r *fileRecord) error {
	c.Family = int(r.Socket.Family)
	if r.Socket.Shutdown != 0 || r.Socket.Error != 0 || r.Socket.Urgent != 0 {
		return refuse("descriptor %d is a connection that is ending, or has urgent data", r.FD)
	}
	return borrow(s.pidfd, r.fd(), func(own int) (err error) {
		if c.Options, err = readOptions(own, c.Family); err != nil {
			return err
		}
		local, err := socketAddress(unix.Getsockname(own))
		if err != nil {
			return err
		}
		info, err := unix.GetsockoptTCPInfo(own, unix.SOL_TCP, unix.TCP_INFO)
		if err != nil {
			return os.NewSyscallError("getsockopt", err)
		}
		switch r.Socket.State {
		case unix.BPF_TCP_CLOSE:
			c.Local = local
		case unix.BPF_TCP_LISTEN:
			c.Local, c.Listening, c.Backlog = local, true, int(info.Sacked) // A listener shows its backlog there.
		case unix.BPF_TCP_ESTABLISHED:
			return c.readConnection(s, r, own, local, info)
		default:
			return refuse("descriptor %d is a connection that is opening or closing", r.FD)
		}
		return nil
	})
}

func (c *tcpSocket) readConnection(s *Source, r *fileRecord, own int, local netip.AddrPort, info *unix.TCPInfo) (err error) {
	var connection tcprepair.Socket
	if r.Socket.Acked == r.Socket.Written {
		connection, err = describeConnection(&r.Socket, own, local, info)
	} else {
		connection, err = dumpConnection(s, r.fd(), own)
	}
	c.Connection = connection.Append(nil)
	return err
}

func dumpConnection(s *Source, fd, own int) (tcprepair.Socket, error) {
	if s.options.BeforeRepair == nil {
		return tcprepair.Socket{}, refuse("descriptor %d is a connection with unacknowledged data", fd)
	}
	if err := s.options.BeforeRepair(); err != nil {
		return tcprepair.Socket{}, err
	}
	return tcprepair.Dump(own)
}

// describeConnection is [tcprepair.Dump] for a connection with nothing to send. It does without repair mode, which would
// outlast a mover that is killed.
func describeConnection(r *socketRecord, own int, local netip.AddrPort, info *unix.TCPInfo) (c tcprepair.Socket, err error) {
	const hasTimestamps, hasSACK, hasScale, hasMicroseconds = 1, 2, 4, 64
	const scalesAt = 6 // unix.TCPInfo omits them.
	c = tcprepair.Socket{
		Local: local, SendSeq: uint32(r.Acked), ReceiveSeq: uint32(r.Read), MSS: uint16(r.MSS),
		SACK: info.Options&hasSACK != 0, Timestamps: info.Options&hasTimestamps != 0,
		Window: tcprepair.Window{
			UpdateSeq: uint32(r.UpdateSeq), Send: uint32(r.SendWindow), MaxSend: uint32(r.MaxWindow),
			Receive: uint32(r.OwnWindow), ReceiveFrom: uint32(r.WindowFrom),
		},
	}
	if scales := bytesOf(info)[scalesAt]; info.Options&hasScale != 0 {
		c.SendScale, c.ReceiveScale = scales&15, scales>>4
	}
	if c.Remote, err = socketAddress(unix.Getpeername(own)); err != nil {
		return c, err
	}
	if c.Options, c.Interactive, err = tcprepair.ReadOptions(own); err != nil {
		return c, err
	}
	clock, err := unix.GetsockoptInt(own, unix.SOL_TCP, unix.TCP_TIMESTAMP)
	if err != nil {
		return c, os.NewSyscallError("getsockopt", err)
	}
	c.Clock = uint32(clock)&^1 | uint32(number(info.Options&hasMicroseconds != 0))
	c.Unread = make([]byte, uint32(r.Received-r.Read))
	if len(c.Unread) == 0 {
		return c, nil
	}
	n, _, err := unix.Recvfrom(own, c.Unread, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	if err == nil && n != len(c.Unread) {
		return c, refuse("only %d of a connection's %d bytes can be read", n, len(c.Unread))
	}
	return c, os.NewSyscallError("recvfrom", err)
}

// socketAddress gives an address of either family as IPv6.
func socketAddress(name unix.Sockaddr, err error) (netip.AddrPort, error) {
	switch a := name.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom16(netip.AddrFrom4(a.Addr).As16()), uint16(a.Port)), nil
	case *unix.SockaddrInet6:
		if a.ZoneId != 0 {
			return netip.AddrPort{}, refuse("a socket has a link-local address")
		}
		return netip.AddrPortFrom(netip.AddrFrom16(a.Addr), uint16(a.Port)), nil
	}
	return netip.AddrPort{}, errors.Join(errors.New("read a socket's address"), err)
}

func (c *tcpSocket) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_SOCKET, uint64(c.Family), unix.SOCK_STREAM, unix.IPPROTO_TCP)
}

func (c *tcpSocket) fill(t *Standby, d *descriptor) error {
	return borrow(t.pidfd, d.FD, func(own int) error {
		if c.Connection != nil {
			t.connections = append(t.connections, d.FD)
			if err := c.connect(own); err != nil {
				return err
			}
		}
		if err := setOptions(own, c.Family, c.Options, c.Connection != nil); err != nil {
			return err
		}
		if c.Connection != nil || c.Local.Port() == 0 && c.Local.Addr().Unmap().IsUnspecified() {
			return nil
		}
		var name unix.Sockaddr = &unix.SockaddrInet6{Addr: c.Local.Addr().As16(), Port: int(c.Local.Port())}
		if c.Family == unix.AF_INET {
			name = &unix.SockaddrInet4{Addr: c.Local.Addr().As4(), Port: int(c.Local.Port())}
		}
		if err := unix.Bind(own, name); err != nil || !c.Listening {
			return os.NewSyscallError("bind", err)
		}
		return os.NewSyscallError("listen", unix.Listen(own, c.Backlog))
	})
}

// connect gives tcprepair a descriptor of its own, since that closes one which it fails for.
func (c *tcpSocket) connect(own int) error {
	connection, _, err := tcprepair.Parse(c.Connection)
	if err != nil {
		return err
	}
	duplicate, err := unix.FcntlInt(uintptr(own), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return os.NewSyscallError("fcntl", err)
	}
	blank, err := tcprepair.BlankOf(duplicate)
	if err != nil {
		return err
	}
	if err := connection.RestoreInto(blank); err != nil {
		return err
	}
	closeDescriptor(duplicate)
	return nil
}
