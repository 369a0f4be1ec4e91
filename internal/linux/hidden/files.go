package hidden

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// A File is an open one. Each of its methods is for one kind, which the caller must know it to be.
type File struct {
	walk
	address uint64
}

var (
	descriptorTable = memberOf("task_struct", "files.fdt.fd")
	privateData     = memberOf("file", "private_data")
)

// File returns that of one of the thread's descriptors.
func (t Thread) File(fd int) File {
	f := File{walk: walk{Probe: t.probe}}
	if table := f.read(t.address, descriptorTable); table != 0 {
		f.address = f.element(table, fd)
	}
	return f
}

// FileAt takes the kernel's address of one.
func (t Thread) FileAt(address uint64) File {
	if t.probe == nil { // the thread has gone
		return File{}
	}
	return File{walk{Probe: t.probe}, address}
}

func (f *File) private() uint64 { return f.read(f.address, privateData) }

var (
	lockContext        = memberOf("file", "f_inode.i_flctx")
	flocks, rangeLocks = memberOf("file_lock_context", "flc_flock"), memberOf("file_lock_context", "flc_posix")
	lockLink           = memberOf("file_lock", "c.flc_list", "fl_list")
	lockOwner          = memberOf("file_lock", "c.flc_owner", "fl_owner")
	lockType           = memberOf("file_lock", "c.flc_type", "fl_type")
)

// A Lock lasts as long as its open file.
type Lock struct {
	// Whole says that it is flock's.
	Whole, Write bool
}

// Locks returns those that it owns.
func (f File) Locks() (all []Lock, _ error) {
	context := f.read(f.address, lockContext)
	for _, list := range []*member{flocks, rangeLocks} {
		for _, lock := range f.list(context, list, lockLink) {
			if f.read(lock, lockOwner) == f.address {
				all = append(all, Lock{list == flocks, f.read(lock, lockType) == unix.F_WRLCK})
			}
		}
	}
	return all, f.err
}

// Address is the kernel's.
func (f File) Address() uint64 { return f.address }

// Is reports whether two are the same open file.
func (f File) Is(other File) bool { return f.address == other.address }

var (
	fileMode                       = memberOf("file", "f_mode")
	fileReadAhead, deviceReadAhead = memberOf("file", "f_ra.ra_pages"), memberOf("file", "f_inode.i_sb.s_bdi.ra_pages")
)

// Advice returns the calls of posix_fadvise that last on a regular file. An overlay keeps them in a file that is not seen.
func (f File) Advice() (all []int, _ error) {
	const random, noReuse = 1 << 12, 1 << 23 // FMODE_RANDOM and FMODE_NOREUSE
	if pages := f.read(f.address, fileReadAhead); pages != 0 && pages == 2*f.read(f.address, deviceReadAhead) {
		all = append(all, unix.FADV_SEQUENTIAL) // It is first, since it undoes FADV_RANDOM.
	}
	mode := f.read(f.address, fileMode)
	if mode&random != 0 {
		all = append(all, unix.FADV_RANDOM)
	}
	if mode&noReuse != 0 {
		all = append(all, unix.FADV_NOREUSE)
	}
	return all, f.err
}

var linkCount = memberOf("file", "f_inode.i_nlink")

// Names counts those of its inode.
func (f File) Names() (int, error) {
	names := f.read(f.address, linkCount)
	return int(names), f.err
}

var eventFlags = memberOf("eventfd_ctx", "flags")

// IsSemaphore is for an eventfd.
func (f File) IsSemaphore() (bool, error) {
	flags := f.read(f.private(), eventFlags)
	return flags&unix.EFD_SEMAPHORE != 0, f.err
}

var watchCounter = memberOf("fsnotify_group", "inotify_data.idr.idr_next")

// NextWatch returns the number that inotify would give, or zero if it has given none.
func (f File) NextWatch() (int, error) {
	next := f.read(f.private(), watchCounter)
	return int(next), f.err
}

var readyList, readyLink, readyNumber = memberOf("eventpoll", "rdllist"), memberOf("epitem", "rdllink"), memberOf("epitem", "ffd.fd")

// Ready returns the descriptors that an epoll set would look at in its next wait.
func (f File) Ready() (map[int]bool, error) {
	ready := map[int]bool{}
	for _, item := range f.list(f.private(), readyList, readyLink) {
		ready[int(f.read(item, readyNumber))] = true
	}
	return ready, f.err
}

var (
	terminalInputs        = []*member{memberOf("tty_file_private", "tty.disc_data"), memberOf("tty_file_private", "tty.link.disc_data")}
	inputHead, inputTail  = memberOf("n_tty_data", "read_head"), memberOf("n_tty_data", "read_tail")
	inputLines, inputData = memberOf("n_tty_data", "canon_head"), memberOf("n_tty_data", "read_buf")
)

// An Input is what waits at one end of a pseudo-terminal. Those of different ends are never equal.
type Input struct {
	// Unread counts even the start of a line. EOF says that all of it is an empty line with no newline.
	Unread, EOF bool

	address uint64
}

// Inputs returns those of this end of a pseudo-terminal, and of its other.
func (f File) Inputs() (both [2]Input, _ error) {
	const bufferSize = 4096 // N_TTY_BUF_SIZE
	for i, end := range terminalInputs {
		at := f.read(f.private(), end)
		head, tail := f.read(at, inputHead), f.read(at, inputTail)
		eof := head == tail+1 && f.read(at, inputLines) == head && f.byteAt(at+f.offset(inputData)+tail%bufferSize) == 0
		both[i] = Input{head != tail, eof, at}
	}
	return both, f.err
}

var (
	portGroup, portProgram  = memberOf("socket", "sk.sk_reuseport_cb"), memberOf("sock_reuseport", "prog")
	portCount, portSockets  = memberOf("sock_reuseport", "num_socks"), memberOf("sock_reuseport", "socks")
	filterCount, filterCode = memberOf("bpf_prog", "orig_prog.len"), memberOf("bpf_prog", "orig_prog.filter")
)

// A Steering is a program that chooses among the sockets which share a port.
type Steering struct {
	// Code is nil unless it is classic BPF.
	Code []uint64
	// Place is the number by which it chooses this socket, among so many.
	Place, Sockets int
	// Port tells this machine's groups of sockets apart.
	Port uint64 `json:"-"`
}

// Steering returns nil if a socket's port has none of the task's own.
func (f File) Steering() (*Steering, error) {
	group := f.read(f.private(), portGroup)
	program := f.read(group, portProgram)
	if program == 0 || f.isFlowProgram(program) {
		return nil, f.err
	}
	s, socket := &Steering{Sockets: int(f.read(group, portCount)), Port: group}, f.read(f.private(), socketState)
	for s.Place < s.Sockets && f.element(group+f.offset(portSockets), s.Place) != socket {
		s.Place++
	}
	for i := range int(f.read(program, filterCount)) {
		s.Code = append(s.Code, f.element(f.read(program, filterCode), i))
	}
	return s, f.err
}

var (
	unixPeer                      = memberOf("unix_sock", "peer.sk_socket.file.f_inode.i_ino")
	socketShutdown, socketBacklog = memberOf("sock", "sk_shutdown"), memberOf("sock", "sk_max_ack_backlog")
)

// A UnixState is that of a Unix socket.
type UnixState struct {
	// Peer is the inode of its other end, or zero.
	Peer                           uint64
	ShutForReading, ShutForWriting bool
	Backlog                        int
}

// Unix is for such a socket.
func (f File) Unix() (UnixState, error) {
	socket := f.read(f.private(), socketState)
	shut := f.read(socket, socketShutdown)
	s := UnixState{f.read(socket, unixPeer), shut&1 != 0, shut&2 != 0, int(f.read(socket, socketBacklog))}
	return s, f.err
}

var (
	peerPID, ownPID    = memberOf("socket", "sk.sk_peer_pid"), memberOf("task_struct", "thread_pid")
	pidLevel, pidUsers = memberOf("pid", "level"), memberOf("pid", "tasks")
	pidNumbers         = memberOf("pid", "numbers")
	pidNumber, pidHome = memberOf("upid", "nr"), memberOf("upid", "ns")
)

// EndedPeer returns the id that SO_PEERCRED gives a thread for a socket, if that id's process has
// ended and been collected. Otherwise it returns zero.
func (t Thread) EndedPeer(f File) (int, error) {
	if f.address == 0 {
		return 0, f.err
	}
	peer, own := f.read(f.private(), peerPID), f.read(t.address, ownPID)
	level := f.read(own, pidLevel)
	if peer == 0 || own == 0 || f.read(peer, pidUsers) != 0 || f.read(peer, pidLevel) < level {
		return 0, f.err
	}
	atLevel := f.offset(pidNumbers) + upidSize*level
	if f.read(peer+atLevel, pidHome) != f.read(own+atLevel, pidHome) {
		return 0, f.err
	}
	id := f.read(peer+atLevel, pidNumber)
	return int(id), f.err
}

// A Group is a socket's membership of a multicast group.
type Group struct {
	Address   netip.Addr
	Interface int
	// Filtered says that it names sources.
	Filtered bool
}

type groupList struct{ first, next, address, device, sources *member }

var (
	socketState, socketFamily = memberOf("socket", "sk"), memberOf("sock_common", "skc_family")

	groups4 = groupList{
		memberOf("inet_sock", "mc_list"), memberOf("ip_mc_socklist", "next_rcu"),
		memberOf("ip_mc_socklist", "multi.imr_multiaddr"), memberOf("ip_mc_socklist", "multi.imr_ifindex"), memberOf("ip_mc_socklist", "sflist"),
	}
	groups6 = groupList{
		memberOf("inet_sock", "pinet6.ipv6_mc_list"), memberOf("ipv6_mc_socklist", "next"),
		memberOf("ipv6_mc_socklist", "addr"), memberOf("ipv6_mc_socklist", "ifindex"), memberOf("ipv6_mc_socklist", "sflist"),
	}
)

// inet returns the address of a socket's state, or zero if it is not one of IP.
func (f *File) inet() uint64 {
	socket := f.read(f.private(), socketState)
	if family := f.read(socket, socketFamily); family != unix.AF_INET && family != unix.AF_INET6 {
		return 0
	}
	return socket
}

var multicastIndex, socketError = memberOf("inet_sock", "mc_index"), memberOf("socket", "sk.sk_err")

// MulticastInterface returns the index of the one by which a socket sends IPv4's. IP_MULTICAST_IF shows only an address.
func (f File) MulticastInterface() (int, error) {
	index := f.read(f.inet(), multicastIndex)
	return int(index), f.err
}

var fragmentSize = memberOf("inet_sock", "pinet6.frag_size")

// ChosenMTU returns what a socket was given as IPV6_MTU, or zero. getsockopt shows only its path's.
func (f File) ChosenMTU() (int, error) {
	size := f.read(f.inet(), fragmentSize)
	return int(size), f.err
}

// Unreported returns a socket's SO_ERROR, and leaves that there.
func (f File) Unreported() (unix.Errno, error) {
	errno := f.read(f.private(), socketError)
	return unix.Errno(errno), f.err
}

var urgentEnd, oldestUnacked = memberOf("tcp_sock", "snd_up"), memberOf("tcp_sock", "snd_una")

// SendsUrgent reports whether a TCP socket has an urgent byte that its peer has yet to acknowledge.
func (f File) SendsUrgent() (bool, error) {
	socket := f.inet()
	ahead := int32(f.read(socket, urgentEnd) - f.read(socket, oldestUnacked))
	return ahead > 0, f.err
}

var chosenSegmentSize = memberOf("tcp_sock", "rx_opt.user_mss")

// ChosenSegmentSize returns what a TCP socket was given as TCP_MAXSEG, or zero.
func (f File) ChosenSegmentSize() (int, error) {
	size := f.read(f.inet(), chosenSegmentSize)
	return int(size), f.err
}

// Groups returns a socket's, with the latest of each family first.
func (f File) Groups() (all []Group, _ error) {
	socket := f.inet()
	for _, l := range []groupList{groups4, groups6} {
		for _, at := range f.chain(f.read(socket, l.first), l.next, 0) {
			raw := binary.NativeEndian.AppendUint64(nil, f.read(at, l.address))
			if l == groups4 {
				raw = raw[:4]
			} else {
				raw = binary.NativeEndian.AppendUint64(raw, f.read(at+8, l.address))
			}
			address, _ := netip.AddrFromSlice(raw)
			all = append(all, Group{address, int(f.read(at, l.device)), f.read(at, l.sources) != 0})
		}
	}
	return all, f.err
}
