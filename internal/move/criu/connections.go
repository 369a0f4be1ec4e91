package criu

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover/tcprepair"
)

// CRIU takes 0.2 ms for each connection, on one processor, and more for each in a large epoll set. So where a process has
// many, the supervisors carry the plain ones, with the sets that watch them. This file has the source's part. It hides
// them behind a screen, and so takes nothing from the process itself.

const (
	// connectionsName is the file among a tree's images that has them.
	connectionsName = "connections.img"
	// manyConnections repay the calls that the restored process has to be made to make.
	manyConnections = 16
)

// A taken is what CRIU is not shown of one process.
type taken struct {
	connections []descriptor
	sets        []epollSet
}

// takeConnections chooses those of a tree that cannot run, and drops them from its lists. It hides io_urings too.
func takeConnections(tree Tree, images Images, s *screen) (all []taken, err error) {
	holders := map[string]int{}
	for _, p := range tree.still {
		for _, d := range p.descriptors {
			holders[d.name]++
		}
	}
	takesAll := arePortsScarce(tree)
	for i, p := range tree.still {
		sockets := slices.DeleteFunc(slices.Clone(p.descriptors), func(d descriptor) bool { return !d.isSocket() || holders[d.name] > 1 })
		t, err := choose(tree, p, sockets, takesAll)
		if err != nil {
			return nil, err
		}
		rest := t.rest(p.descriptors)
		shown := slices.DeleteFunc(slices.Clone(rest), func(d descriptor) bool { return d.name == ringName || d.name == epollName && t.connections != nil })
		if len(shown) == len(p.descriptors) {
			continue
		} else if err := s.showOnly(p, shown, images); err == nil && t.connections != nil {
			all, tree.still[i].descriptors = append(all, t), rest
		} else if err != nil && !errors.Is(err, errUnusual) {
			return nil, err
		}
	}
	return all, nil
}

// showOnly covers a process's list of descriptors with links to some.
func (s *screen) showOnly(p process, shown []descriptor, images Images) error {
	dir := images.dir.path(fmt.Sprint("fd-", p.pid))
	show := func(d descriptor) error { return os.Symlink(d.link(), dir+"/"+strconv.Itoa(d.number)) }
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	for _, d := range shown {
		if err := show(d); err != nil {
			return err
		}
	}
	next := descriptor{pid: p.pid} // which CRIU will have the process open, and look for there
	for next.number < len(p.descriptors) && p.descriptors[next.number].number == next.number {
		next.number++
	}
	if err := s.atHalt(p.pid, images, func() error { return show(next) }); err != nil {
		return err
	}
	return s.cover(p.pid, "fd", dir)
}

// arePortsScarce reports whether the connections that CRIU would be left could take a part of the ephemeral ports that matters. CRIU
// binds each one's port, which connect then passes over for every other peer.
func arePortsScarce(tree Tree) bool {
	const matteringShare = 64
	first, last := 32768, 60999 // A namespace has these unless its settings say otherwise.
	_, _ = fmt.Sscan(tree.settings["ipv4/ip_local_port_range"], &first, &last)
	left := map[string]bool{}
	for _, p := range tree.still {
		sockets := slices.DeleteFunc(slices.Clone(p.descriptors), func(d descriptor) bool { return !d.isSocket() })
		for _, d := range sockets[:min(len(sockets), manyConnections)] {
			left[d.name] = true
		}
	}
	return len(left)*matteringShare > last-first
}

// choose returns nothing unless a process has many plain connections among some sockets, and only plain sets. With takesAll one
// connection is enough.
func choose(tree Tree, p process, sockets []descriptor, takesAll bool) (t taken, err error) {
	least := manyConnections
	if takesAll || len(sockets) < 2*manyConnections && slices.ContainsFunc(sockets, descriptor.trapsCRIU) {
		least = 1
	}
	if len(sockets) < least || !trace.Supported || !canReopen(p.pid, p.descriptors[len(p.descriptors)-1].number) {
		return t, nil
	}
	// CRIU restores the last, and so grows the table before there are threads. Later, each doubling would wait for RCU.
	if len(sockets) >= manyConnections && !sockets[len(sockets)-1].trapsCRIU() {
		sockets = sockets[:len(sockets)-1]
	}
	err = atOnce(func() (err error) {
		t.sets, err = readSets(tree, p)
		return err
	}, func() (err error) {
		t.connections, err = borrowEach(sockets, func(d descriptor, fd int, plain []descriptor) ([]descriptor, error) {
			if isPlain(fd) {
				return append(plain, d), nil
			}
			return plain, nil
		})
		return err
	})
	if errors.Is(err, errUnusual) || err == nil && len(t.connections) < least {
		return taken{}, nil
	}
	return t, err
}

// canReopen reports whether a restored process could be made to open a descriptor with a number.
func canReopen(pid, number int) bool {
	var limit unix.Rlimit
	program, err := os.Open(procPath(pid, "exe"))
	if err != nil {
		return false
	}
	defer func() { _ = program.Close() }()
	const elf64 = "\x7fELF\x02"
	head, _ := io.ReadAll(io.LimitReader(program, int64(len(elf64))))
	return string(head) == elf64 && unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &limit) == nil && uint64(number) < limit.Cur
}

func (t taken) rest(all []descriptor) []descriptor {
	return slices.DeleteFunc(slices.Clone(all), func(d descriptor) bool {
		_, found := findDescriptor(t.connections, d.number)
		return found
	})
}

// isPlain reports whether a socket is an open connection that does not pass through loopback, with nothing that only CRIU carries.
func isPlain(fd int) bool {
	var state [1]byte
	if getsockopt(fd, unix.IPPROTO_TCP, unix.TCP_INFO, state[:]) != 0 {
		return false
	}
	if state[0] != unix.BPF_TCP_ESTABLISHED {
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err != nil || !isAskingLast(info) {
			return false
		}
	}
	own, _ := unix.Getsockname(fd)
	peer, _ := unix.Getpeername(fd)
	if loops(sockets.AddressOf(own).Addr(), sockets.AddressOf(peer).Addr()) {
		return false
	}
	for _, o := range [][2]int{{unix.SO_PROTOCOL, unix.IPPROTO_TCP}, {unix.SO_BINDTOIFINDEX, 0}, {unix.SO_PEEK_OFF, -1}} {
		if _, set, err := changed(fd, unix.SOL_SOCKET, o[0], o[1]); set || err != nil {
			return false
		}
	}
	for _, c := range [][2]int{{unix.F_GETFL, unix.O_RDWR | unix.O_NONBLOCK}, {unix.F_GETOWN, 0}, {unix.F_GETSIG, 0}} {
		if value, err := unix.FcntlInt(uintptr(fd), c[0], 0); value&^c[1] != 0 || err != nil {
			return false
		}
	}
	attached, unasked := sockets.Memory(fd, unix.SK_MEMINFO_OPTMEM) // such as a filter
	events, err := poll(fd, unix.POLLRDHUP|unix.POLLPRI)
	return attached == 0 && events == 0 && unasked == nil && err == nil
}

// isAskingLast reports whether a connection has sent a request and its FIN, and has heard nothing since its handshake. Its peer may
// have only a SYN cookie, and would then reset it for a FIN that came by itself. CRIU sends it so, and package tcprepair does not.
func isAskingLast(info *unix.TCPInfo) bool {
	return info.State == unix.BPF_TCP_FIN_WAIT1 && info.Bytes_received == 0 && info.Bytes_acked <= 1
}

// mayBePartlyAcknowledged reports whether a connection's send queue may begin with a segment of which the peer has acknowledged
// a part. Linux joins small segments as it repeats them. CRIU's dump fails at such a queue, and package tcprepair reads it.
func mayBePartlyAcknowledged(info *unix.TCPInfo) bool {
	return info.State == unix.BPF_TCP_ESTABLISHED && info.Unacked > 0 && info.Total_retrans > 0
}

// trapsCRIU reports whether a socket is better carried by the supervisors, however few there are.
func (d descriptor) trapsCRIU() (does bool) {
	_ = d.borrow(func(fd int) error { // If that fails, so does the dump.
		info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		does = err == nil && (isAskingLast(info) || mayBePartlyAcknowledged(info))
		return nil
	})
	return does
}

// The kinds of a record among the connections' image.
const connectionKind, setKind = 1, 2

// appendHead begins a record with all that its descriptor has besides the file.
func (d descriptor) appendHead(b []byte, kind uint64, info []byte) ([]byte, error) {
	if bytes.Contains(info, []byte("\nlock:")) {
		return nil, errors.New("its lock cannot be carried")
	}
	flags, err := descriptorFlags(info)
	return packed.AppendUints(b, kind, uint64(d.process.ownID), uint64(d.number), flags), err
}

// descriptorFlags finds O_NONBLOCK and O_CLOEXEC in an fdinfo.
func descriptorFlags(info []byte) (uint64, error) {
	_, text, _ := strings.Cut(string(info[:min(len(info), 64)]), "flags:\t")
	text, _, _ = strings.Cut(text, "\n")
	flags, err := strconv.ParseUint(text, 8, 32)
	return flags & (unix.O_NONBLOCK | unix.O_CLOEXEC), err
}

// sendConnections writes their image. Each is in repair mode for a moment, so the tree must stay stopped whatever becomes of CRIU.
func sendConnections(tree Tree, all []taken, to io.Writer) error {
	view := &hiddenView{tree: tree}
	usual := tree.settings.usual(slices.DeleteFunc(slices.Concat(omittedOptions, criusOptions, connected), func(o option) bool { return o.Level == unix.IPPROTO_UDP }))
	for _, t := range all {
		infos, err := os.Open(procPath(t.connections[0].pid, "fdinfo"))
		if err != nil {
			return err
		}
		dir := int(infos.Fd())
		image, err := borrowEach(t.connections, func(d descriptor, fd int, image []byte) ([]byte, error) {
			var buffer [256]byte
			info, err := readProcAt(dir, strconv.Itoa(d.number), buffer[:0])
			if err == nil {
				image, err = d.appendHead(image, connectionKind, info)
			}
			if err != nil {
				return nil, err
			}
			if err := checkSendsNoUrgent(view, d, fd); err != nil {
				return nil, err
			}
			var found descriptors
			if err := found.addSegmentSize(view, d, fd); err != nil {
				return nil, err
			}
			return found.appendConnection(image, fd, usual)
		})
		for _, set := range t.sets {
			image = append(image, set...)
		}
		if err := errors.Join(err, infos.Close()); err != nil {
			return err
		} else if _, err := to.Write(image); err != nil {
			return err
		}
	}
	return nil
}

// appendConnection adds a connection's other options to those that have been found, and appends its record.
func (s *descriptors) appendConnection(b []byte, fd int, usual []option) ([]byte, error) {
	if err := checkCarriedOptions(fd); err != nil {
		return nil, err
	}
	if err := s.addChanged(fd, option{}, usual); err != nil {
		return nil, err
	}
	family, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil {
		return nil, os.NewSyscallError("getsockopt", err)
	}
	socket, err := tcprepair.Dump(fd)
	if err == nil && socket.Ending() { // it has timed out since it was chosen
		return nil, errUnheardFailure
	}
	b = packed.AppendUints(b, uint64(family), uint64(len(s.Options)))
	for _, o := range s.Options {
		b = packed.AppendUints(b, uint64(o.Level), uint64(o.Name), uint64(uint32(o.Value)), uint64(o.Size), o.Wide[0], o.Wide[1])
	}
	return packed.AppendBlob(b, socket.Append(make([]byte, 0, 256))), err
}

// endRepairs mends the connections of a tree whose CRIU or supervisor was killed while it read them.
func endRepairs(tree Tree) error {
	return eachDescriptor(tree, func(d descriptor) error {
		if !d.isSocket() {
			return nil
		}
		return d.borrow(func(fd int) error {
			if _, repairing, _ := changed(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, 0); !repairing {
				return nil
			}
			return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_REPAIR, unix.TCP_REPAIR_OFF), unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1))
		})
	})
}
