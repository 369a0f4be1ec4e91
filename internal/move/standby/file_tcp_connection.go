//go:build amd64

package standby

import (
	"errors"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/mover/tcprepair"
)

type connectionRecord struct {
	Interactive  uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_ack.pingpong"`
	Timestamps   uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:rx_opt.tstamp_ok"`
	SACK         uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:rx_opt.sack_ok"`
	SendScale    uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:rx_opt.snd_wscale"`
	ReceiveScale uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:rx_opt.rcv_wscale"`
	Microseconds uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:tcp_usec_ts"`
	ClockOffset  uint64 `kernel:"private_data>socket:sk>tcp_sock:tsoffset"`
	MSS          uint64 `kernel:"private_data>socket:sk>tcp_sock:rx_opt.mss_clamp"`
	Urgent       uint64 `kernel:"private_data>socket:sk>tcp_sock:urg_data"`
	UrgentEnd    uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_up"`
	Read         uint64 `kernel:"private_data>socket:sk>tcp_sock:copied_seq"`
	Received     uint64 `kernel:"private_data>socket:sk>tcp_sock:rcv_nxt"`
	Acked        uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_una"`
	Written      uint64 `kernel:"private_data>socket:sk>tcp_sock:write_seq"`
	UpdateSeq    uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_wl1"`
	SendWindow   uint64 `kernel:"private_data>socket:sk>tcp_sock:snd_wnd"`
	MaxWindow    uint64 `kernel:"private_data>socket:sk>tcp_sock:max_window"`
	OwnWindow    uint64 `kernel:"private_data>socket:sk>tcp_sock:rcv_wnd"`
	WindowFrom   uint64 `kernel:"private_data>socket:sk>tcp_sock:rcv_wup"`
	// PortReuse is -1 while only connect has given the port out.
	PortReuse uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_bind_hash.fastreuse"`
}

// isPlain reports whether the record says all about a connection but its unread data.
func (r *socketRecord) isPlain() bool {
	return r.State == unix.BPF_TCP_ESTABLISHED && r.Connection.Acked == r.Connection.Written && r.Connection.Microseconds == 0
}

// isQuiet reports whether it says all, and the connection owes its peer nothing.
func (r *socketRecord) isQuiet() bool {
	c := &r.Connection
	return r.isPlain() && r.Shutdown == 0 && c.Read == c.Received && c.WindowFrom == c.Received
}

// A connection is a TCP socket that has a peer, or has had one, in any state.
type connection struct {
	Family int
	// State is the encoding of a [tcprepair.Socket].
	State   []byte
	Options []socketOption
	// ShutForReading says that the program has done that itself, and EndWasRead that it has been told of the peer's close.
	ShutForReading, EndWasRead bool
	// ResetWasRead says that the program has been told of a reset.
	ResetWasRead bool
	// SharesPort is that of a [tcprepair.Blank]. A target of 0.7 passes over it, and binds the port.
	SharesPort bool
	// PeerHasGone is that of a [tcprepair.Blank].
	PeerHasGone bool

	// isPlain is known only at the source.
	isPlain bool
}

func claimsConnection(r *fileRecord) bool { return isTCP(r) && r.Socket.Ends.RemotePort != 0 }

// canBeEarly is false over loopback, where a copy's keep-alive would be answered.
func (*connection) canBeEarly(r *fileRecord) bool {
	return r.Socket.State == unix.BPF_TCP_ESTABLISHED && !r.Socket.isLoop()
}

// hasSameEvents is false if there is data to send, since the copy's queue may leave more room than the source's.
func (c *connection) hasSameEvents() bool { return c.isPlain }

func (c *connection) read(s *Source, r *fileRecord) error {
	c.Options = r.Socket.lastingOptions(s.engine.tick)
	if !r.Socket.isLoop() {
		return c.readState(s, r)
	}
	if r.Socket.hasOutlivedLoop() && s.hasTargetOf08() { // A target of 0.7 would have it reset.
		c.PeerHasGone = true
		return c.readState(s, r)
	}
	if r.Socket.State != unix.BPF_TCP_ESTABLISHED {
		return refuse("descriptor %d is a connection to the task itself that is opening or closing", r.FD)
	}
	if err := checkConnection(r); err != nil {
		return err
	}
	wasPlain := r.Socket.isPlain()
	r.Socket.settleLoop(s.tree.company())
	err := c.readState(s, r)
	c.isPlain = wasPlain
	return err
}

// readState reads all that packets and data change. While the source runs, it leaves out the queues.
func (c *connection) readState(s *Source, r *fileRecord) (err error) {
	const shutForReading = 1
	socket := &r.Socket
	c.Family, c.Options, c.isPlain = int(socket.Family), append(c.Options, socket.passingOptions()...), socket.isPlain()
	c.SharesPort = int8(socket.Connection.PortReuse) < 0
	state := describeConnection(socket, s.packetClock)
	switch {
	case !s.frozen:
		state.ReceiveSeq, state.Window.ReceiveFrom = uint32(socket.Connection.Received), uint32(socket.Connection.Received)
		mendWindow(&state)
	case socket.isPlain():
		state.Unread, err = peekUnread(s, r)
	default:
		state, err = dumpConnection(s, r)
	}
	if err == nil && s.frozen {
		err = checkConnection(r)
		c.ShutForReading = socket.Shutdown&shutForReading != 0 && !state.PeerClosed && !state.Reset
		c.ResetWasRead = state.Reset && socket.Error == 0
		c.EndWasRead = state.PeerClosed && !state.Reset && socket.Connection.Read == socket.Connection.Received
	}
	c.State = state.Append(make([]byte, 0, 128))
	return err
}

// mendWindow makes the kernel take the windows of a connection whose packets came between the reads of its members. The freeze
// renews such a connection.
func mendWindow(state *tcprepair.Socket) {
	w := &state.Window
	w.MaxSend = max(w.MaxSend, w.Send)
	if int32(w.UpdateSeq-(state.ReceiveSeq+w.Receive)) > 0 {
		w.UpdateSeq = state.ReceiveSeq
	}
}

// checkConnection refuses what neither tcprepair nor the witness would notice.
func checkConnection(r *fileRecord) error {
	socket, c := &r.Socket, &r.Socket.Connection
	if c.Urgent != 0 || c.Acked != c.Written && int32(c.UrgentEnd-c.Acked) > 0 && socket.State != unix.BPF_TCP_SYN_SENT {
		return refuse("descriptor %d is a connection with urgent data", r.FD)
	}
	return nil
}

// finishConnect ends the call of a stopped thread whose handshake has ended since. The copy's socket would answer a repeat
// with EISCONN.
func (s *Source) finishConnect(regs *unix.PtraceRegs) error {
	const connecting = 2 // This is SS_CONNECTING.
	isInterrupted := regs.Orig_rax == unix.SYS_CONNECT && regs.Rax == restartAsHandlerSays
	mayRepeat := regs.Rax == unix.SYS_CONNECT // An earlier stop may have left it just before its call.
	if !isInterrupted && !mayRepeat {
		return nil
	}
	files := s.observation.snapshot.Files()
	at := slices.IndexFunc(files, func(f kernelstate.File) bool { return f.FD == int(int32(regs.Rdi)) })
	if at < 0 {
		return nil
	}
	r := &fileRecord{FD: uint64(files[at].FD), Address: files[at].Address}
	if err := peek.Call(s.engine.oneFile, r); err != nil {
		return err
	}
	switch state := r.Socket.State; {
	case !isTCP(r) || r.Socket.Use != connecting || state == unix.BPF_TCP_SYN_SENT:
		return nil
	case !isInterrupted || state != unix.BPF_TCP_ESTABLISHED:
		return refuse("descriptor %d has just connected or failed to, and its copy would not tell the call that waits for that", r.FD)
	}
	regs.Orig_rax, regs.Rax = math.MaxUint64, 0
	return nil
}

// describeConnection returns a connection without its queues. clock is what timestamps count from.
func describeConnection(r *socketRecord, clock uint32) tcprepair.Socket {
	c, o := &r.Connection, &r.Options
	state := tcprepair.Socket{
		SendSeq: uint32(c.Acked), ReceiveSeq: uint32(c.Read), MSS: uint16(c.MSS), SendScale: uint8(c.SendScale), ReceiveScale: uint8(c.ReceiveScale),
		SACK: c.SACK != 0, Timestamps: c.Timestamps != 0, Interactive: c.Interactive != 0,
		Clock: (clock + uint32(c.ClockOffset)) &^ 1, // The lowest bit would ask for microseconds.
		Window: tcprepair.Window{
			UpdateSeq: uint32(c.UpdateSeq), Send: uint32(c.SendWindow), MaxSend: uint32(c.MaxWindow),
			Receive: uint32(c.OwnWindow), ReceiveFrom: uint32(c.WindowFrom),
		},
		Options: o.forRepair(),
	}
	state.Local, state.Remote = r.ends()
	return state
}

// forRepair returns the options that must be set as a connection is made.
func (o *optionRecord) forRepair() *tcprepair.Options {
	return &tcprepair.Options{
		Congestion: o.congestion(), ReuseAddress: o.ReuseAddress != 0,
		SendBuffer: int(o.SendBuffer), ReceiveBuffer: int(o.ReceiveBuffer), BufferLocks: int(o.Locks & (sendBufferLock | receiveBufferLock)),
	}
}

func peekUnread(s *Source, r *fileRecord) ([]byte, error) {
	size := uint32(r.Socket.Connection.Received - r.Socket.Connection.Read)
	if size == 0 {
		return nil, nil
	}
	return s.peekAt(r, int(size))
}

// dumpConnection puts the socket into repair mode for a moment, which is the only way to read the data that it has to send.
func dumpConnection(s *Source, r *fileRecord) (state tcprepair.Socket, err error) {
	if s.options.BeforeRepair == nil {
		return state, refuse("descriptor %d is a connection with unacknowledged data, or that is opening or closing", r.FD)
	}
	if err := s.options.BeforeRepair(); err != nil {
		return state, err
	}
	err = borrow(s.pidfd, r.fd(), func(own int) (err error) {
		state, err = tcprepair.Dump(own)
		return err
	})
	if err != nil {
		return state, refuse("descriptor %d: %v", r.FD, err)
	}
	state.Options = r.Socket.Options.forRepair()
	const peerHasClosed = 1 << 1 // This is SOCK_DONE. No call shows it, nor a reset of which the program has been told.
	if hasClosed := r.Socket.Options.Flags&peerHasClosed != 0; state.Reset || state.Finished && state.PeerClosed && !hasClosed {
		state.Reset, state.PeerClosed, state.Closed, state.Finished = true, hasClosed, false, false
	}
	return state, nil
}

// readPacketClock returns what this host's TCP timestamps count from. It is the same in every namespace.
func readPacketClock() (uint32, error) {
	fd, err := unix.Socket(unix.AF_INET6, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, unix.IPPROTO_TCP)
	if err != nil {
		return 0, os.NewSyscallError("socket", err)
	}
	defer closeDescriptor(fd)
	clock, err := unix.GetsockoptInt(fd, unix.SOL_TCP, unix.TCP_TIMESTAMP)
	return uint32(clock) | 1, os.NewSyscallError("getsockopt", err) // The call has cleared that bit.
}

func (c *connection) open(table *descriptorTable, _ *descriptor) int {
	return table.create(unix.SYS_SOCKET, uint64(c.Family), unix.SOCK_STREAM, unix.IPPROTO_TCP)
}

func (c *connection) fill(t *Standby, d *descriptor) error {
	return c.restore(t, d.FD, tcprepair.BlankOf)
}

// restore makes the connection in one of the standby's sockets, which prepare makes ready.
func (c *connection) restore(t *Standby, fd int, prepare func(fd int) (tcprepair.Blank, error)) error {
	state, _, err := tcprepair.Parse(c.State)
	if err != nil {
		return err
	}
	own, err := unix.PidfdGetfd(t.pidfd, fd, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_getfd", err)
	}
	blank, err := prepare(own) // Package tcprepair closes a descriptor for which it fails.
	if err != nil {
		return err
	}
	blank.SharesPort, blank.PeerHasGone = c.SharesPort, c.PeerHasGone
	switch {
	case state.Connecting:
		err = c.startConnecting(&state, blank)
	case state.Ending():
		err = netns.InsidePath(procPath(t.pid, "ns/net"), func() error { return state.RestoreInto(blank) })
	default:
		err = state.RestoreInto(blank)
	}
	if err != nil {
		return err
	}
	defer closeDescriptor(own)
	return c.complete(own)
}

// startConnecting sets the options first, since some shape the handshake. It keeps the call from waiting for that.
func (c *connection) startConnecting(state *tcprepair.Socket, blank tcprepair.Blank) error {
	flags, err := unix.FcntlInt(uintptr(blank.FD), unix.F_GETFL, 0)
	if err == nil {
		err = errors.Join(setOptions(blank.FD, c.Options), unix.SetNonblock(blank.FD, true))
	}
	if err != nil {
		return errors.Join(err, tcprepair.Drop(blank.FD))
	}
	c.Options = nil
	if err := state.RestoreInto(blank); err != nil {
		return err
	}
	if err := unix.SetNonblock(blank.FD, flags&unix.O_NONBLOCK != 0); err != nil {
		return errors.Join(err, tcprepair.Drop(blank.FD))
	}
	return nil
}

// complete does what must follow the queues.
func (c *connection) complete(own int) error {
	if err := setOptions(own, c.Options); err != nil {
		return err
	}
	if c.ShutForReading {
		if err := unix.Shutdown(own, unix.SHUT_RD); err != nil {
			return os.NewSyscallError("shutdown", err)
		}
	}
	if c.ResetWasRead {
		_, err := unix.GetsockoptInt(own, unix.SOL_SOCKET, unix.SO_ERROR)
		return os.NewSyscallError("getsockopt", err)
	}
	if c.EndWasRead {
		_, _, err := unix.Recvfrom(own, make([]byte, 1), unix.MSG_DONTWAIT)
		return os.NewSyscallError("recvfrom", err)
	}
	return nil
}

// silence has one of the standby's connections close without a word to its peer.
func (t *Standby) silence(fd int) error {
	return borrow(t.pidfd, fd, func(own int) error {
		return os.NewSyscallError("setsockopt", unix.SetsockoptInt(own, unix.SOL_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_ON))
	})
}

// awaitRoom follows the comparison, which a signal would spoil.
func (t *Standby) awaitRoom() error {
	for _, d := range t.descriptors.message.Descriptors {
		if _, isConnection := d.File.(*connection); isConnection && d.Flags&unix.O_ASYNC != 0 {
			if err := borrow(t.pidfd, d.FD, tcprepair.AwaitRoom); err != nil {
				return err
			}
		}
	}
	return nil
}
