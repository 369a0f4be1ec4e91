//go:build amd64

package standby

import (
	"math"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// An optionRecord has the members behind the options that are carried. getsockopt would not tell a value that the program has
// set from one that follows the host. The witness finds any other option, and any mistake here.
type optionRecord struct {
	Flags          uint64 `kernel:"private_data>socket:sk.__sk_common.skc_flags"`
	ReuseAddress   uint64 `kernel:"(bit)private_data>socket:sk>sock_common:skc_reuse"`
	ReusePort      uint64 `kernel:"(bit)private_data>socket:sk>sock_common:skc_reuseport"`
	OnlyIPv6       uint64 `kernel:"(bit)private_data>socket:sk>sock_common:skc_ipv6only"`
	Processor      uint64 `kernel:"private_data>socket:sk.__sk_common.skc_incoming_cpu"`
	Locks          uint64 `kernel:"(bit)private_data>socket:sk>sock:sk_userlocks"`
	SendBuffer     uint64 `kernel:"private_data>socket:sk.sk_sndbuf"`
	ReceiveBuffer  uint64 `kernel:"private_data>socket:sk.sk_rcvbuf"`
	Linger         uint64 `kernel:"private_data>socket:sk.sk_lingertime"`
	SendTimeout    uint64 `kernel:"private_data>socket:sk.sk_sndtimeo"`
	ReceiveTimeout uint64 `kernel:"private_data>socket:sk.sk_rcvtimeo"`
	LowWater       uint64 `kernel:"private_data>socket:sk.sk_rcvlowat"`
	Mark           uint64 `kernel:"private_data>socket:sk.sk_mark"`
	Priority       uint64 `kernel:"private_data>socket:sk.sk_priority"`

	InternetFlags uint64 `kernel:"private_data>socket:sk>inet_sock:inet_flags"`
	TOS           uint64 `kernel:"private_data>socket:sk>inet_sock:tos"`
	TTL           uint64 `kernel:"private_data>socket:sk>inet_sock:uc_ttl"`

	UserTimeout uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_user_timeout"`
	SYNRetries  uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_syn_retries"`
	DeferAccept uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_accept_queue.rskq_defer_accept"`
	FastOpen    uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_accept_queue.fastopenq.max_qlen"`

	Nagle             uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:nonagle"`
	FastOpenConnect   uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:fastopen_connect"`
	TellsUnread       uint64 `kernel:"(bit)private_data>socket:sk>tcp_sock:recvmsg_inq"`
	KeepAliveIdle     uint64 `kernel:"private_data>socket:sk>tcp_sock:keepalive_time"`
	KeepAliveInterval uint64 `kernel:"private_data>socket:sk>tcp_sock:keepalive_intvl"`
	KeepAliveProbes   uint64 `kernel:"private_data>socket:sk>tcp_sock:keepalive_probes"`
	UnsentLowWater    uint64 `kernel:"private_data>socket:sk>tcp_sock:notsent_lowat"`
	SegmentSize       uint64 `kernel:"private_data>socket:sk>tcp_sock:rx_opt.user_mss"`
	WindowClamp       uint64 `kernel:"private_data>socket:sk>tcp_sock:window_clamp"`

	Congestion   [2]uint64 `kernel:"private_data>socket:sk>inet_connection_sock:icsk_ca_ops.name"`
	TrafficClass uint64    `kernel:"private_data>socket:sk>inet_sock:pinet6.tclass"`
	HopLimit     uint64    `kernel:"private_data>socket:sk>inet_sock:pinet6.hop_limit"`
}

// These are SOCK_SNDBUF_LOCK and SOCK_RCVBUF_LOCK, which say that the program has chosen a buffer's size.
const sendBufferLock, receiveBufferLock = 1, 2

// A socketOption is a call of setsockopt.
type socketOption struct {
	Level, Name int
	Value       []byte
}

func intOption(level, name int, value uint64) socketOption {
	return socketOption{level, name, bytesOf(new(int32(value)))}
}

// add has the standby set it.
func (o socketOption) add(s *stub, fd int) {
	s.add(unix.SYS_SETSOCKOPT, uint64(fd), uint64(o.Level), uint64(o.Name), s.place(o.Value), uint64(len(o.Value)))
}

// A knownOption is an int, and has some value in a new socket.
type knownOption struct{ level, name, usual int }

// askOptions returns those of a socket that have other values.
func askOptions(fd int, all []knownOption) (l optionList) {
	for _, o := range all {
		if value, err := unix.GetsockoptInt(fd, o.level, o.name); err == nil { // A kernel may lack it. The witness has the last word.
			l.add(o.level, o.name, uint64(value), uint64(o.usual))
		}
	}
	return l
}

// An optionList gathers the options that a new socket lacks.
type optionList []socketOption

func (l *optionList) add(level, name int, value, usual uint64) {
	if value != usual {
		*l = append(*l, intOption(level, name, value))
	}
}

func (l *optionList) addTimeout(name int, ticks uint64, tick time.Duration) {
	if ticks != math.MaxInt64 {
		*l = append(*l, socketOption{unix.SOL_SOCKET, name, bytesOf(new(unix.NsecToTimeval(int64(ticks) * int64(tick))))})
	}
}

func (o *optionRecord) congestion() string { return unix.ByteSliceToString(bytesOf(&o.Congestion)) }

func inSeconds(ticks uint64, tick time.Duration) uint64 {
	return uint64((time.Duration(ticks)*tick + time.Second/2) / time.Second)
}

// commonOptions are those that a socket of any family may have.
func (r *socketRecord) commonOptions(tick time.Duration) (l optionList) {
	const urgentInline, keepOpen, lingers = 2, 3, 4 // These are bits of skc_flags.
	o := &r.Options
	l.add(unix.SOL_SOCKET, unix.SO_REUSEPORT, o.ReusePort, 0)
	l.add(unix.SOL_SOCKET, unix.SO_OOBINLINE, o.Flags>>urgentInline&1, 0)
	l.add(unix.SOL_SOCKET, unix.SO_RCVLOWAT, o.LowWater, 1)
	l.add(unix.SOL_SOCKET, unix.SO_MARK, o.Mark, 0)
	l.addTimeout(unix.SO_SNDTIMEO, o.SendTimeout, tick)
	l.addTimeout(unix.SO_RCVTIMEO, o.ReceiveTimeout, tick)
	if o.Flags>>lingers&1 != 0 || o.Linger != 0 { // The time stays when the option is turned off.
		for _, on := range []uint64{1, o.Flags >> lingers & 1} {
			l = append(l, socketOption{unix.SOL_SOCKET, unix.SO_LINGER, bytesOf(&unix.Linger{Onoff: int32(on), Linger: int32(inSeconds(o.Linger, tick))})})
		}
	}
	l.add(unix.SOL_SOCKET, unix.SO_KEEPALIVE, o.Flags>>keepOpen&1, 0)
	return l
}

// internetOptions are those that TCP and UDP have in common.
func (r *socketRecord) internetOptions(tick time.Duration) optionList {
	const receivesErrors, freeBind, bindsNoPort = 9, 11, 18 // These are bits of inet_flags.
	const unsetHops, congestionBits = 0xffff, 3
	o, l := &r.Options, r.commonOptions(tick)
	setsCongestion := number(r.Type == unix.SOCK_STREAM) * congestionBits // TCP does that by itself.
	l.add(unix.SOL_IP, unix.IP_RECVERR, o.InternetFlags>>receivesErrors&1, 0)
	l.add(unix.SOL_IP, unix.IP_FREEBIND, o.InternetFlags>>freeBind&1, 0)
	l.add(unix.SOL_IP, unix.IP_BIND_ADDRESS_NO_PORT, o.InternetFlags>>bindsNoPort&1, 0)
	l.add(unix.SOL_IP, unix.IP_TTL, o.TTL, unsetHops)
	l.add(unix.SOL_IP, unix.IP_TOS, o.TOS&^setsCongestion, 0)
	if o.Priority != 0 || o.TOS&^setsCongestion != 0 { // IP_TOS has changed it.
		l = append(l, intOption(unix.SOL_SOCKET, unix.SO_PRIORITY, o.Priority))
	}
	if r.Family == unix.AF_INET6 {
		l.add(unix.SOL_IPV6, unix.IPV6_TCLASS, o.TrafficClass&^setsCongestion, 0)
		l.add(unix.SOL_IPV6, unix.IPV6_UNICAST_HOPS, o.HopLimit, unsetHops)
	}
	return l
}

// lastingOptions are those that any TCP socket may have, and that it keeps from one connection to the next.
func (r *socketRecord) lastingOptions(tick time.Duration) optionList {
	const noDelay, cork = 0, 1 // These are bits of nonagle.
	o, l := &r.Options, r.internetOptions(tick)
	l.add(unix.SOL_TCP, unix.TCP_NODELAY, o.Nagle>>noDelay&1, 0)
	l.add(unix.SOL_TCP, unix.TCP_CORK, o.Nagle>>cork&1, 0)
	l.add(unix.SOL_TCP, unix.TCP_INQ, o.TellsUnread, 0)
	l.add(unix.SOL_TCP, unix.TCP_USER_TIMEOUT, o.UserTimeout, 0)
	l.add(unix.SOL_TCP, unix.TCP_SYNCNT, o.SYNRetries, 0)
	l.add(unix.SOL_TCP, unix.TCP_NOTSENT_LOWAT, o.UnsentLowWater, 0)
	l.add(unix.SOL_TCP, unix.TCP_KEEPIDLE, inSeconds(o.KeepAliveIdle, tick), 0)
	l.add(unix.SOL_TCP, unix.TCP_KEEPINTVL, inSeconds(o.KeepAliveInterval, tick), 0)
	l.add(unix.SOL_TCP, unix.TCP_KEEPCNT, o.KeepAliveProbes, 0)
	return l
}

// passingOptions are those that the end of a connection clears.
func (r *socketRecord) passingOptions() (l optionList) {
	l.add(unix.SOL_TCP, unix.TCP_MAXSEG, r.Options.SegmentSize, 0)
	l.add(unix.SOL_TCP, unix.TCP_WINDOW_CLAMP, r.Options.WindowClamp, 0)
	return l
}

// unconnectedOptions are those that a TCP connection is given by tcprepair, or has no use for. byMover says that the mover will
// set them, and so may pass the host's limits.
func (r *socketRecord) unconnectedOptions(byMover bool) (l optionList) {
	const anyProcessor, noOffset = math.MaxUint32, math.MaxUint32
	o, sendBuffer, receiveBuffer := &r.Options, unix.SO_SNDBUF, unix.SO_RCVBUF
	if byMover {
		sendBuffer, receiveBuffer = unix.SO_SNDBUFFORCE, unix.SO_RCVBUFFORCE
	}
	l.add(unix.SOL_SOCKET, unix.SO_REUSEADDR, o.ReuseAddress, 0)
	l.add(unix.SOL_SOCKET, unix.SO_INCOMING_CPU, o.Processor, anyProcessor)
	l.add(unix.SOL_SOCKET, unix.SO_PEEK_OFF, r.PeekOffset, noOffset)
	if o.Locks&sendBufferLock != 0 {
		l = append(l, intOption(unix.SOL_SOCKET, sendBuffer, o.SendBuffer/2)) // The kernel doubles it.
	}
	if o.Locks&receiveBufferLock != 0 {
		l = append(l, intOption(unix.SOL_SOCKET, receiveBuffer, o.ReceiveBuffer/2))
	}
	if r.Family == unix.AF_INET6 { // The usual value is the host's.
		l = append(l, intOption(unix.SOL_IPV6, unix.IPV6_V6ONLY, o.OnlyIPv6))
	}
	return l
}

// portOptions are all those of a TCP socket without a peer.
func (r *socketRecord) portOptions(tick time.Duration) optionList {
	o, l := &r.Options, slices.Concat(r.lastingOptions(tick), r.passingOptions(), r.unconnectedOptions(true))
	l.add(unix.SOL_TCP, unix.TCP_FASTOPEN_CONNECT, o.FastOpenConnect, 0)
	l.add(unix.SOL_TCP, unix.TCP_FASTOPEN, o.FastOpen, 0)
	l.add(unix.SOL_TCP, unix.TCP_DEFER_ACCEPT, secondsOfRetries(o.DeferAccept), 0)
	return l
}

// secondsOfRetries returns how long so many repeats of a SYN-ACK take, which is how the kernel keeps TCP_DEFER_ACCEPT.
func secondsOfRetries(retries uint64) (seconds uint64) {
	const longestWait = 120
	for wait := uint64(1); retries > 0; retries-- {
		seconds += wait
		wait = min(2*wait, longestWait)
	}
	return seconds
}

func setOptions(fd int, all []socketOption) error {
	for _, o := range all {
		if err := unix.SetsockoptString(fd, o.Level, o.Name, string(o.Value)); err != nil {
			return refuse("the standby's socket does not take option %d of level %d: %v", o.Name, o.Level, err)
		}
	}
	return nil
}

// setCongestion leaves a socket that already has the algorithm, so that a default stays one.
func setCongestion(fd int, name string) error {
	has, err := unix.GetsockoptString(fd, unix.SOL_TCP, unix.TCP_CONGESTION)
	if err != nil || has == name {
		return os.NewSyscallError("getsockopt", err)
	}
	return setOptions(fd, []socketOption{{unix.SOL_TCP, unix.TCP_CONGESTION, []byte(name)}})
}
