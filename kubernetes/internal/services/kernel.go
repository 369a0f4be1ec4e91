package services

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"os"
	"path/filepath"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// An endpoint is an address as the programs see it. In a key, Extra completes it; see kernel.
type endpoint struct {
	IP       [16]byte
	Port     uint32 // holds the two bytes of the network's order
	Protocol uint32
	Extra    uint64
}

func endpointOf(a netip.AddrPort, protocol uint32, extra uint64) endpoint {
	port := binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, a.Port()))
	return endpoint{a.Addr().As16(), uint32(port), protocol, extra}
}

func (e endpoint) addrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(e.IP), binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, uint16(e.Port))))
}

// A pairing is one backend of a frontend.
type pairing struct {
	from    frontend
	backend netip.AddrPort
}

func (p pairing) key() endpoint { return endpointOf(p.backend, p.from.protocol, uint64(p.from.mark())) }

// mark returns the SO_MARK of an unconnected socket that last sent to this backend, for this frontend.
func (p pairing) mark() uint32 { return markOf(p.from.String() + " " + p.backend.String()) }

func (p pairing) ownKey() endpoint { return endpointOf(p.backend, p.from.protocol, uint64(p.mark())) }

type service struct{ Slots, Mark uint32 }

// mark returns a frontend's SO_MARK, which every node agrees on.
func (f frontend) mark() uint32 { return markOf(f.String()) }

func markOf(name string) uint32 {
	return markTag<<markBits | crc32.ChecksumIEEE([]byte(name))%(1<<markBits-1) + 1
}

const (
	programName = "perch_services"
	// The first two bound maps that take memory mostly for what they hold. maxSockets does not.
	maxEntries, maxSlots, maxSockets = 1 << 18, 1 << 20, 1 << 16
)

// A kernel is the maps that one process fills, each by an endpoint.
type kernel struct {
	services *ebpf.Map // by frontend
	backends *ebpf.Map // by frontend and a number below its service's Slots; a value's Extra is its pairing's mark
	offered  *ebpf.Map // those same backends, by their frontend's mark
	// These two give the frontend that a backend must seem to be. The first is by a socket's cookie, and is lost when that
	// moves. The second is by its mark, which moves with it, but recalls only the last Service that it sent to.
	bySocket, byMark *ebpf.Map
	// byPairing is byMark for the marks of pairings, which also recall the backend. It has only UDP's.
	byPairing *ebpf.Map
	// affine has the frontends with session affinity, and byPod their last backend for the cookie of each network namespace.
	affine frontendSet
	byPod  *ebpf.Map
	// proxied has the UDP frontends that a pod can also reach through kube-proxy.
	proxied frontendSet

	applied      table
	appliedLimit int // the slotLimit of that table
	listed       listing
	departed     departures
	remembered   map[pairing]bool // the keys of byMark
}

func newMap(name string, kind ebpf.MapType, value any, entries, flags uint32) (*ebpf.Map, error) {
	return ebpf.NewMap(&ebpf.MapSpec{Name: name, Type: kind, KeySize: endpointSize, ValueSize: uint32(binary.Size(value)), MaxEntries: entries, Flags: flags})
}

func newKernel() (*kernel, error) {
	byMark, failed := newMap(listingName, ebpf.Hash, endpoint{}, maxEntries, unix.BPF_F_NO_PREALLOC)
	create := func(kind ebpf.MapType, value any, entries, flags uint32) *ebpf.Map {
		m, err := newMap(programName, kind, value, entries, flags)
		failed = errors.Join(failed, err)
		return m
	}
	return &kernel{
		services:  create(ebpf.Hash, service{}, maxEntries, unix.BPF_F_NO_PREALLOC),
		backends:  create(ebpf.Hash, endpoint{}, maxSlots, unix.BPF_F_NO_PREALLOC),
		byMark:    byMark,
		offered:   create(ebpf.Hash, uint32(0), maxEntries, unix.BPF_F_NO_PREALLOC),
		bySocket:  create(ebpf.LRUHash, endpoint{}, maxSockets, 0),
		byPairing: create(ebpf.Hash, endpoint{}, maxEntries, unix.BPF_F_NO_PREALLOC),
		affine:    frontendSet{Map: create(ebpf.Hash, uint32(0), maxEntries, unix.BPF_F_NO_PREALLOC)},
		proxied:   frontendSet{Map: create(ebpf.Hash, uint32(0), maxEntries, unix.BPF_F_NO_PREALLOC)},
		byPod:     create(ebpf.LRUHash, endpoint{}, maxSockets, 0),
		departed:  departures{},

		remembered: map[pairing]bool{},
	}, failed
}

func (k *kernel) close() {
	for _, m := range []*ebpf.Map{k.services, k.backends, k.offered, k.bySocket, k.byMark, k.byPairing, k.affine.Map, k.byPod, k.proxied.Map} {
		_ = m.Close() // attached programs keep it
	}
}

// A frontendSet is a map whose values mean nothing.
type frontendSet struct {
	*ebpf.Map
	applied map[frontend]bool
}

func (s *frontendSet) set(all map[frontend]bool) (err error) {
	for f := range s.applied {
		if !all[f] {
			err = errors.Join(err, s.Delete(endpointOf(f.AddrPort, f.protocol, 0)))
		}
	}
	for f := range all {
		if !s.applied[f] {
			err = errors.Join(err, s.Put(endpointOf(f.AddrPort, f.protocol, 0), uint32(0)))
		}
	}
	s.applied = all
	return err
}

// apply writes what has changed. It frees slots before it takes any, so that they never run out in between.
func (k *kernel) apply(t table) (err error) {
	limit := t.slotLimit(int(k.backends.MaxEntries()))
	for f := range k.applied {
		if _, stays := t[f]; !stays {
			err = errors.Join(err, k.services.Delete(endpointOf(f.AddrPort, f.protocol, 0)))
			k.trim(f, nil, 0)
		}
	}
	var growing []frontend
	for f, backends := range t {
		old, known := k.applied[f]
		had, needs := f.slotCount(old, k.appliedLimit), f.slotCount(backends, limit)
		switch {
		case needs > had:
			growing = append(growing, f)
		case !known || !slices.Equal(old, backends) || limit != k.appliedLimit:
			err = errors.Join(err, k.put(f, backends, limit))
		}
	}
	for _, f := range growing {
		err = errors.Join(err, k.put(f, t[f], limit))
	}
	k.applied, k.appliedLimit = t, limit
	return err
}

// put writes a frontend's backends, in an order that always leaves a connecting socket one.
func (k *kernel) put(f frontend, backends []netip.AddrPort, limit int) (err error) {
	marks := map[netip.AddrPort]uint32{}
	for _, b := range backends {
		marks[b] = pairing{f, b}.mark()
		err = errors.Join(err, k.offered.Put(pairing{f, b}.key(), uint32(0)))
		delete(k.departed, pairing{f, b})
	}
	slots := f.slots(backends, limit)
	for i, b := range slots {
		err = errors.Join(err, k.backends.Put(endpointOf(f.AddrPort, f.protocol, uint64(i)), endpointOf(b, f.protocol, uint64(marks[b]))))
	}
	err = errors.Join(err, k.services.Put(endpointOf(f.AddrPort, f.protocol, 0), service{uint32(len(slots)), f.mark()}))
	k.trim(f, backends, len(slots))
	return err
}

// trim removes entries that nothing leads to any more, so one that stays does no harm.
func (k *kernel) trim(f frontend, now []netip.AddrPort, slots int) {
	old := k.applied[f]
	for i := slots; i < f.slotCount(old, k.appliedLimit); i++ {
		_ = k.backends.Delete(endpointOf(f.AddrPort, f.protocol, uint64(i)))
	}
	for _, b := range old {
		if _, stays := slices.BinarySearchFunc(now, b, netip.AddrPort.Compare); stays {
			continue
		}
		_ = k.offered.Delete(pairing{f, b}.key())
		k.departed.add(pairing{f, b})
	}
}

var hooks = []ebpf.AttachType{
	ebpf.AttachCgroupInet6GetPeername, ebpf.AttachCGroupUDP6Recvmsg, ebpf.AttachCGroupUDP6Sendmsg, ebpf.AttachCGroupInet6Connect,
}

func (k *kernel) program(hook ebpf.AttachType, node uint64) asm.Instructions {
	switch hook {
	case ebpf.AttachCGroupInet6Connect:
		return k.toBackend(node, nil, ask(asm.FnGetPrandomU32), nil)
	case ebpf.AttachCGroupUDP6Sendmsg: // one socket's datagrams keep to one backend, on any node
		return k.toBackend(node, k.keepPeer(), localPort(), slices.Concat(loadPairingMark(), k.passIfBackendIsTaken(), takePairingMark()))
	}
	return k.toFrontend()
}

// openCgroup finds version 2, which a hybrid layout has one level down.
func openCgroup(root string) (*os.File, error) {
	for _, path := range []string{root, filepath.Join(root, "unified")} {
		if fs := new(unix.Statfs_t); unix.Statfs(path, fs) == nil && fs.Type == unix.CGROUP2_SUPER_MAGIC {
			return os.Open(path)
		}
	}
	return nil, fmt.Errorf("%s has no cgroups of version 2", root)
}

// attach takes over from the last process's programs. They pass over sockets in the caller's own network namespace.
func (k *kernel) attach(root string) error {
	node, err := sockets.NamespaceCookie()
	if err != nil {
		return err
	}
	return replace(root, k.succeed, func(cgroup int, hook ebpf.AttachType) error {
		p, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: programName, Type: ebpf.CGroupSockAddr, AttachType: hook, Instructions: k.program(hook, node)})
		if err != nil {
			return fmt.Errorf("load the program for %v, which needs Linux 6.1: %w", hook, err)
		}
		return errors.Join(link.RawAttachProgram(link.RawAttachProgramOptions{Target: cgroup, Program: p, Attach: hook, Flags: unix.BPF_F_ALLOW_MULTI}), p.Close())
	})
}

// Remove ends the translation on this node.
func Remove(root string) error {
	return errors.Join(replace(root, func(*ebpf.ProgramInfo) error { return nil }, func(int, ebpf.AttachType) error { return nil }), keepApart(false))
}

// replace calls attach for each hook, and then reads and detaches the programs of ours that it had before.
func replace(root string, read func(*ebpf.ProgramInfo) error, attach func(cgroup int, hook ebpf.AttachType) error) error {
	dir, err := openCgroup(root)
	if err != nil {
		return err
	}
	defer func() { _ = dir.Close() }()
	cgroup := int(dir.Fd())
	for _, hook := range hooks {
		before, err := link.QueryPrograms(link.QueryOptions{Target: cgroup, Attach: hook})
		if err != nil {
			return err
		} else if err := attach(cgroup, hook); err != nil {
			return err
		}
		for _, old := range before.Programs {
			if err := detachOurs(cgroup, hook, old.ID, read); err != nil {
				return err
			}
		}
	}
	return nil
}

func detachOurs(cgroup int, hook ebpf.AttachType, id ebpf.ProgramID, read func(*ebpf.ProgramInfo) error) error {
	p, err := ebpf.NewProgramFromID(id)
	if err != nil {
		return err
	}
	defer func() { _ = p.Close() }()
	if info, err := p.Info(); err != nil || info.Name != programName {
		return err
	} else if err := read(info); err != nil {
		return err
	}
	return link.RawDetachProgram(link.RawDetachProgramOptions{Target: cgroup, Program: p, Attach: hook})
}
