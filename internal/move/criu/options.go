package criu

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An option is set on one descriptor of the process that has an id in its own PID namespace.
type option struct {
	Process, FD, Level, Name, Value int
	Text                            string    `json:",omitempty"` // in place of Value
	Wide                            [2]uint64 `json:",omitzero"`  // or the first Size bytes of this
	Size                            int       `json:",omitempty"`
}

// Package unix lacks these.
const (
	tcpRTOMaxMS, tcpRTOMinUS, tcpDelackMaxUS = 44, 45, 46
	ipv6FlowInfo, ipv6FlowInfoSend           = 11, 33
	usualPreferences                         = 0x500 // IPV6_PREFER_SRC_PUBTMP_DEFAULT and IPV6_PREFER_SRC_HOME
)

// omittedOptions are the options that CRIU would put back to their defaults, by level, with those defaults.
var omittedOptions = append(listOptions(map[int]map[int]int{
	unix.SOL_SOCKET: {
		unix.SO_TIMESTAMP_OLD: 0, unix.SO_TIMESTAMPNS_OLD: 0, unix.SO_RXQ_OVFL: 0, unix.SO_PEEK_OFF: -1,
		unix.SO_BUSY_POLL: 0, unix.SO_SELECT_ERR_QUEUE: 0, unix.SO_TIMESTAMP_NEW: 0, unix.SO_TIMESTAMPNS_NEW: 0,
		unix.SO_PASSPIDFD: 0, unix.SO_PASSRIGHTS: 1, unix.SO_TXREHASH: 1, unix.SO_RCVMARK: 0, unix.SO_RCVPRIORITY: 0,
		unix.SO_PREFER_BUSY_POLL: 0, unix.SO_LOCK_FILTER: 0,
	},
	unix.IPPROTO_TCP: {
		unix.TCP_USER_TIMEOUT: 0, unix.TCP_NOTSENT_LOWAT: 0, unix.TCP_DEFER_ACCEPT: 0, unix.TCP_SYNCNT: 6,
		unix.TCP_LINGER2: 60, unix.TCP_SAVE_SYN: 0, unix.TCP_INQ: 0, unix.TCP_THIN_LINEAR_TIMEOUTS: 0,
		tcpRTOMaxMS: 120_000, tcpRTOMinUS: 200_000, tcpDelackMaxUS: 200_000, unix.TCP_TX_DELAY: 0,
	},
	unix.IPPROTO_UDP: {unix.UDP_SEGMENT: 0, unix.UDP_GRO: 0, unix.UDP_NO_CHECK6_RX: 0, unix.UDP_NO_CHECK6_TX: 0},
	unix.IPPROTO_IPV6: {
		unix.IPV6_TCLASS: 0, unix.IPV6_UNICAST_HOPS: 64, unix.IPV6_MINHOPCOUNT: 0, unix.IPV6_MTU_DISCOVER: unix.IPV6_PMTUDISC_WANT,
		unix.IPV6_DONTFRAG: 0, unix.IPV6_RECVERR: 0, unix.IPV6_RECVHOPLIMIT: 0, unix.IPV6_RECVTCLASS: 0, unix.IPV6_RECVORIGDSTADDR: 0,
		unix.IPV6_RECVPATHMTU: 0, unix.IPV6_RECVFRAGSIZE: 0, unix.IPV6_RECVDSTOPTS: 0, unix.IPV6_RECVHOPOPTS: 0, unix.IPV6_RECVRTHDR: 0,
		unix.IPV6_AUTOFLOWLABEL: 1, ipv6FlowInfo: 0, ipv6FlowInfoSend: 0, unix.IPV6_2292PKTINFO: 0, unix.IPV6_2292HOPLIMIT: 0,
		unix.IPV6_TRANSPARENT: 0, unix.IPV6_ADDR_PREFERENCES: usualPreferences, unix.IPV6_RECVERR_RFC4884: 0,
	},
	unix.IPPROTO_IP: {
		unix.IP_MTU_DISCOVER: unix.IP_PMTUDISC_WANT, unix.IP_MINTTL: 0, unix.IP_RECVERR: 0, unix.IP_RECVTTL: 0, unix.IP_RECVTOS: 0,
		unix.IP_RECVORIGDSTADDR: 0, unix.IP_PKTINFO: 0, unix.IP_TOS: 0, unix.IP_TTL: 64, unix.IP_BIND_ADDRESS_NO_PORT: 0, unix.IP_LOCAL_PORT_RANGE: 0,
		unix.IP_RECVERR_RFC4884: 0, unix.IP_TRANSPARENT: 0,
	},
}), wide(unix.SO_MAX_PACING_RATE, 8, math.MaxUint64), wide(unix.SO_TXTIME, 8, 0))

// criusOptions are those that CRIU carries for a connection, and package tcprepair does not.
var criusOptions = append(listOptions(map[int]map[int]int{
	unix.SOL_SOCKET: {
		unix.SO_PRIORITY: 0, unix.SO_RCVLOWAT: 1, unix.SO_MARK: 0, unix.SO_REUSEPORT: 0, unix.SO_DONTROUTE: 0, unix.SO_NO_CHECK: 0,
		unix.SO_BROADCAST: 0, unix.SO_OOBINLINE: 0,
	},
	unix.IPPROTO_TCP:  {unix.TCP_CORK: 0, unix.TCP_KEEPIDLE: 7200, unix.TCP_KEEPINTVL: 75, unix.TCP_KEEPCNT: 9},
	unix.IPPROTO_IPV6: {unix.IPV6_FREEBIND: 0, unix.IPV6_RECVPKTINFO: 0},
	unix.IPPROTO_IP:   {unix.IP_FREEBIND: 0},
}), wide(unix.SO_LINGER, 8, 0), wide(unix.SO_RCVTIMEO, 16, 0), wide(unix.SO_SNDTIMEO, 16, 0))

// wide returns an option of the socket's level that is longer than an int.
func wide(name, size int, usual uint64) option {
	return option{Level: unix.SOL_SOCKET, Name: name, Size: size, Wide: [2]uint64{usual}}
}

func (o *option) wideBytes() []byte {
	return (*[16]byte)(unsafe.Pointer(&o.Wide))[:min(uint(o.Size), 16)]
}

// unknown is the usual value of an option that is always carried.
const unknown = math.MinInt

// connected are those of a connection that the kernel changes too, so that nothing tells whether the program has.
var connected = []option{{Level: unix.IPPROTO_TCP, Name: unix.TCP_WINDOW_CLAMP, Value: unknown}}

// leftSet are those that CRIU sets to restore a connection, and does not put back.
var leftSet = []option{{Level: unix.SOL_SOCKET, Name: unix.SO_REUSEPORT, Value: 1}}

// defaultedBy names the sysctl that gives an option its default.
var defaultedBy = map[[2]int]string{
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE}: "tcp_keepalive_time", {unix.IPPROTO_TCP, unix.TCP_KEEPINTVL}: "tcp_keepalive_intvl",
	{unix.IPPROTO_TCP, unix.TCP_KEEPCNT}: "tcp_keepalive_probes", {unix.IPPROTO_TCP, unix.TCP_SYNCNT}: "tcp_syn_retries",
	{unix.IPPROTO_TCP, unix.TCP_LINGER2}: "tcp_fin_timeout", {unix.IPPROTO_TCP, tcpRTOMaxMS}: "tcp_rto_max_ms",
	{unix.IPPROTO_TCP, tcpRTOMinUS}: "tcp_rto_min_us", {unix.SOL_SOCKET, unix.SO_TXREHASH}: "txrehash",
	{unix.IPPROTO_IPV6, unix.IPV6_UNICAST_HOPS}: "hop_limit", {unix.IPPROTO_IPV6, unix.IPV6_AUTOFLOWLABEL}: "auto_flowlabels",
	{unix.IPPROTO_IP, unix.IP_TTL}: "ip_default_ttl", {unix.IPPROTO_IP, unix.IP_MTU_DISCOVER}: "ip_no_pmtu_disc",
}

// usual returns some options, less the usual values that a namespace's settings have overridden.
func (s Settings) usual(options []option) []option {
	options = slices.Clone(options)
	for i, o := range options {
		if name, has := defaultedBy[[2]int{o.Level, o.Name}]; has && s.has(name) {
			options[i].Value = unknown
		}
	}
	return options
}

func (s Settings) has(base string) bool {
	for name := range s {
		if path.Base(name) == base {
			return true
		}
	}
	return false
}

func listOptions(byLevel map[int]map[int]int) (all []option) {
	for level, options := range byLevel {
		for name, value := range options {
			all = append(all, option{Level: level, Name: name, Value: value})
		}
	}
	return all
}

// unconnected are TCP options that are omitted too, and that on a connection cannot be set or are the kernel's own.
var unconnected = listOptions(map[int]map[int]int{
	unix.IPPROTO_TCP: {
		unix.TCP_FASTOPEN: 0, unix.TCP_FASTOPEN_CONNECT: 0, unix.TCP_FASTOPEN_NO_COOKIE: 0, unix.TCP_MAXSEG: 536, unix.TCP_WINDOW_CLAMP: 0,
	},
	unix.SOL_SOCKET: {unix.SO_INCOMING_CPU: -1},
})

// connectionless are omitted too, and TCP has no use for them.
var connectionless = listOptions(map[int]map[int]int{
	unix.SOL_SOCKET: {unix.SO_INCOMING_CPU: -1},
	unix.IPPROTO_IP: {
		unix.IP_RECVOPTS: 0, unix.IP_RETOPTS: 0, unix.IP_RECVFRAGSIZE: 0, unix.IP_CHECKSUM: 0, unix.IP_PASSSEC: 0,
		unix.IP_MULTICAST_TTL: 1, unix.IP_MULTICAST_LOOP: 1, unix.IP_MULTICAST_IF: 0,
	},
	unix.IPPROTO_IPV6: {unix.IPV6_MULTICAST_HOPS: 1, unix.IPV6_MULTICAST_LOOP: 1, unix.IPV6_MULTICAST_ALL: 1},
	unix.SOL_NETLINK: {
		unix.NETLINK_PKTINFO: 0, unix.NETLINK_BROADCAST_ERROR: 0, unix.NETLINK_NO_ENOBUFS: 0, unix.NETLINK_LISTEN_ALL_NSID: 0,
		unix.NETLINK_CAP_ACK: 0, unix.NETLINK_EXT_ACK: 0, unix.NETLINK_GET_STRICT_CHK: 0,
	},
})

// uncarried are options behind which the kernel keeps state that cannot be set: a count of notices, or keys.
var uncarried = []struct {
	level, name int
	what        string
}{
	{unix.SOL_SOCKET, unix.SO_ZEROCOPY, "SO_ZEROCOPY"},
	{unix.SOL_SOCKET, unix.SO_TIMESTAMPING_OLD, "SO_TIMESTAMPING"},
	{unix.IPPROTO_TCP, unix.TCP_ULP, "the kernel's TLS"},
}

// changed returns an option's value, and whether the socket has the option with another value than usual.
func changed(fd, level, name, usual int) (int, bool, error) {
	var raw [4]byte
	switch errno := getsockopt(fd, level, name, raw[:]); errno {
	case 0:
		value := int(int32(binary.NativeEndian.Uint32(raw[:])))
		return value, value != usual, nil
	case unix.ENOPROTOOPT, unix.EOPNOTSUPP: // which another kind of socket gives
		return 0, false, nil
	default:
		return 0, false, os.NewSyscallError("getsockopt", errno)
	}
}

func checkCarriedOptions(fd int) error {
	for _, o := range uncarried {
		if _, set, err := changed(fd, o.level, o.name, 0); err != nil {
			return err
		} else if set {
			return fmt.Errorf("a socket uses %s, which cannot be carried", o.what)
		}
	}
	return nil
}

// addChanged notes those that a socket has with other values than usual. on names its descriptor.
func (s *descriptors) addChanged(fd int, on option, usual []option) error {
	for _, o := range usual {
		found, set, err := o.read(fd)
		if err != nil {
			return err
		} else if set && !slices.Contains(unsettable, found) {
			found.Process, found.FD = on.Process, on.FD
			s.Options = append(s.Options, found)
		}
	}
	return nil
}

// unsettable are values that the target must not be given: its queue hides nothing, and some kernels show a default that they do not take.
var unsettable = []option{{Level: unix.SOL_SOCKET, Name: unix.SO_PEEK_OFF, Value: hidesEmpty}, {Level: unix.SOL_SOCKET, Name: unix.SO_TXREHASH, Value: 255}}

// read is changed, for an option of any size.
func (o option) read(fd int) (found option, set bool, err error) {
	if found = o; o.Size == 0 {
		found.Value, set, err = changed(fd, o.Level, o.Name, o.Value)
		return found, set, err
	}
	if errno := getsockopt(fd, o.Level, o.Name, found.wideBytes()); errno != 0 {
		return found, false, os.NewSyscallError("getsockopt", errno)
	}
	return found, found != o, nil
}

func (s *descriptors) addOptions(fd, process, theirs int) error {
	if err := checkCarriedOptions(fd); err != nil {
		return err
	}
	on := option{Process: process, FD: theirs}
	if err := s.addChanged(fd, on, s.settings.usual(omittedOptions)); err != nil {
		return err
	}
	isTCP, err := speaksTCP(fd)
	if err != nil {
		return err
	}
	if !isTCP {
		return s.addConnectionless(fd, on)
	}
	control, err := unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	usual, usualErr := usualCongestion()
	info, infoErr := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err := errors.Join(err, usualErr, infoErr, s.checkUnsigned(fd), s.addPort(fd, on)); err != nil {
		return err
	}
	if control != usual || s.settings.has("tcp_congestion_control") {
		s.Options = append(s.Options, option{Process: process, FD: theirs, Level: unix.IPPROTO_TCP, Name: unix.TCP_CONGESTION, Text: control})
	}
	if isConnection(info) {
		return s.addChanged(fd, on, slices.Concat(connected, leftSet))
	}
	return s.addChanged(fd, on, unconnected)
}

// addSegmentSize notes a connection's TCP_MAXSEG. That shows only once the connection has ended, so it is read from the
// kernel. fd is a copy of d.
func (s *descriptors) addSegmentSize(view *hiddenView, d descriptor, fd int) error {
	if isTCP, err := speaksTCP(fd); err != nil || !isTCP || !isConnected(fd) {
		return err
	}
	size, err := view.of(d.pid).File(d.number).ChosenSegmentSize()
	if size != 0 {
		s.Options = append(s.Options, option{Process: d.process.ownID, FD: d.number, Level: unix.IPPROTO_TCP, Name: unix.TCP_MAXSEG, Value: size})
	}
	return errors.Join(view.err, err)
}

// isConnected is isConnection for a descriptor.
func isConnected(fd int) bool {
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	return err == nil && isConnection(info)
}

// isConnection reports whether a TCP socket is or has been one.
func isConnection(info *unix.TCPInfo) bool {
	return info.State != unix.BPF_TCP_LISTEN && (info.State != unix.BPF_TCP_CLOSE || info.Segs_in+info.Segs_out > 0)
}

func (s *descriptors) addConnectionless(fd int, on option) error {
	hearsAll := option{Level: unix.IPPROTO_IP, Name: unix.IP_MULTICAST_ALL}
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if family == unix.AF_INET {
		hearsAll.Value = 1
	}
	return errors.Join(err, s.addChanged(fd, on, append(slices.Clip(connectionless), hearsAll)))
}

var usualCongestion = sync.OnceValues(func() (string, error) {
	name, err := os.ReadFile("/proc/sys/net/ipv4/tcp_congestion_control")
	return strings.TrimSpace(string(name)), err
})
