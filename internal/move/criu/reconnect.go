package criu

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover/tcprepair"
)

// This file gives a restored tree the connections that CRIU was not shown. Each process opens its own sockets, so that they
// have its cgroups, owner and security label. The supervisor then connects them.

// A reopening is a descriptor that a restored process lacks: a connection, or an epoll set.
type reopening struct {
	number, flags uint64
	family        uint64
	socket        *tcprepair.Socket
	options       []option
	watches       []trace.Call
	// sharesPort is that of a [tcprepair.Blank].
	sharesPort bool
}

// readConnections returns them by their processes' own ids.
func readConnections(images Images) (map[int][]reopening, error) {
	image, err := os.ReadFile(images.path(connectionsName))
	if err != nil && !gone(err) {
		return nil, err
	}
	return parseConnections(image)
}

func parseConnections(image []byte) (map[int][]reopening, error) {
	all, r := map[int][]reopening{}, packed.NewReader(image)
	small := func() uint64 { return r.UpTo(math.MaxUint32) }
	for r.Len() > 0 && r.Err() == nil {
		kind, process, o := r.Uint(), int(small()), reopening{number: small(), flags: small()}
		switch kind {
		case connectionKind:
			o.family = small()
			for range r.Count(6) {
				o.options = append(o.options, option{Level: int(small()), Name: int(small()), Value: int(int32(small())), Size: int(r.UpTo(16)), Wide: [2]uint64{r.Uint(), r.Uint()}})
			}
			socket, _, err := tcprepair.Parse(r.Blob())
			if o.socket = &socket; err != nil {
				return nil, fmt.Errorf("read the connections: %w", err)
			}
		case setKind:
			for range r.Count(3) {
				o.watches = append(o.watches, watch{number: small(), events: small(), data: r.Uint()}.call(o.number, unix.EPOLL_CTL_ADD))
			}
		default:
			r.Failf("a descriptor is of the unknown kind %d", kind)
		}
		all[process] = append(all[process], o)
	}
	return all, r.Err()
}

// openingCalls returns those that give a process some descriptors, in order of their numbers, when it has others already.
func openingCalls(lacking []reopening, has []int) (calls []trace.Call) {
	used := make(map[uint64]bool, len(has)+len(lacking))
	for _, number := range has {
		used[uint64(number)] = true
	}
	var next uint64 // the lowest that is free, which a new file gets
	var watches []trace.Call
	for _, o := range lacking {
		for used[next] {
			next++
		}
		if used[o.number] = true; o.socket != nil {
			calls = append(calls, trace.NewCall(unix.SYS_SOCKET, o.family, unix.SOCK_STREAM|o.flags, unix.IPPROTO_TCP))
		} else {
			calls = append(calls, trace.NewCall(unix.SYS_EPOLL_CREATE1, o.flags&unix.O_CLOEXEC), trace.NewCall(unix.SYS_FCNTL, next, unix.F_SETFL, o.flags))
		}
		if watches = append(watches, o.watches...); next != o.number {
			calls = append(calls, trace.NewCall(unix.SYS_DUP3, next, o.number, o.flags&unix.O_CLOEXEC), trace.NewCall(unix.SYS_CLOSE, next))
		}
	}
	// A socket that is not yet connected counts as ready, so its sets ask it again for its events at their next wait.
	return append(calls, watches...)
}

// reopen gives a stopped process what it lacks.
func reopen(pid int, lacking []reopening) error {
	slices.SortFunc(lacking, func(a, b reopening) int { return cmp.Compare(a.number, b.number) })
	has, err := listNumbers(procPath(pid, "fd"))
	if err != nil {
		return err
	}
	return trace.Batch(pid, openingCalls(lacking, has))
}

// reconnect follows reopen. bound has the ports that CRIU's sockets have, such as listeners'. Any other may be shared, which does
// no harm to one that the program had bound.
func reconnect(pid int, lacking []reopening, bound map[uint16]boundPort) error {
	stamp.At("target: sockets opened")
	process, err := openPidfd(pid)
	if err != nil {
		return err
	}
	defer process.close()
	return spreadEach(lacking, func(o *reopening) error {
		if o.socket == nil {
			return nil
		}
		fd, err := process.take(int(o.number))
		if err != nil {
			return err
		}
		_, isBound := bound[o.socket.Local.Port()]
		o.sharesPort = !isBound
		return o.connect(fd)
	})
}

// connect closes fd.
func (o *reopening) connect(fd int) error {
	blank, err := tcprepair.BlankOf(fd)
	if err != nil {
		return err
	}
	blank.SharesPort = o.sharesPort
	if err := o.socket.RestoreInto(blank); err != nil {
		return err
	}
	return errors.Join(giveOptions(fd, o.options), unix.Close(fd))
}
