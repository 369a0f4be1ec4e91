package lab

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A Direction says which of an address's packets a cut loses.
type Direction int

// The directions.
const (
	In Direction = 1 << iota
	Out
	Both = In | Out
)

// At all times, one datagram in replayOneIn arrives a second time, up to maxReplay later. That is how
// old hints come to arrive after newer ones. One in damageOneIn is preceded by a damaged copy.
const (
	replayOneIn = 20
	damageOneIn = 50
	maxReplay   = 3 * time.Second
)

// A Switch joins processes on one /24. It is safe for concurrent use.
type Switch struct {
	// Root lets processes keep the caller's privileges, and gives each its own processes and host name. Set it before the first Start.
	Root bool

	mu      sync.Mutex
	rand    *rand.Rand
	devices map[netip.Addr]*os.File
	cuts    map[netip.Addr]Direction
	apart   map[[2]netip.Addr]bool
	jitter  time.Duration
	loss    float64
}

// NewSwitch returns a switch with nothing on it.
func NewSwitch(seed uint64) *Switch {
	return &Switch{
		rand: rand.New(rand.NewPCG(seed, 0)), devices: map[netip.Addr]*os.File{},
		cuts: map[netip.Addr]Direction{}, apart: map[[2]netip.Addr]bool{},
	}
}

// Cut silently loses an address's packets. Zero heals it.
func (s *Switch) Cut(ip netip.Addr, d Direction) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.cuts[ip] = d
}

// Part silently loses the packets between two addresses, or stops doing so.
func (s *Switch) Part(a, b netip.Addr, apart bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.apart[[2]netip.Addr{a, b}], s.apart[[2]netip.Addr{b, a}] = apart, apart
}

func (s *Switch) loses(from, to netip.Addr) bool {
	return s.cuts[from]&Out != 0 || s.cuts[to]&In != 0 || s.apart[[2]netip.Addr{from, to}]
}

// Jitter holds a quarter of all datagrams for up to d each. Zero ends it.
func (s *Switch) Jitter(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jitter = d
}

// Lose drops a fraction of all datagrams. Zero ends it.
func (s *Switch) Lose(fraction float64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.loss = fraction
}

// Unplug takes an address's kernel away, so that nothing more leaves it and nothing answers for it.
func (s *Switch) Unplug(ip netip.Addr) { s.plug(ip, nil) }

func (s *Switch) plug(ip netip.Addr, device *os.File) {
	s.mu.Lock()
	old := s.devices[ip]
	s.devices[ip] = device
	s.mu.Unlock()
	if old != nil {
		go func() { _ = old.Close() }() // the kernel takes its time to remove a device
	}
	if device != nil {
		go s.serve(ip, device)
	}
}

func (s *Switch) serve(from netip.Addr, device *os.File) {
	buf := make([]byte, 1<<16)
	for {
		n, err := device.Read(buf)
		if err != nil {
			return
		}
		if n < 20 || buf[0]>>4 != 4 {
			continue
		}
		packet, to := buf[:n], netip.AddrFrom4([4]byte(buf[16:20]))
		var delay, replay time.Duration
		var damaged []byte
		s.mu.Lock()
		lost := s.devices[from] != device || s.loses(from, to)
		if packet[9] == unix.IPPROTO_UDP {
			if s.jitter > 0 && s.rand.IntN(4) == 0 {
				delay = time.Duration(s.rand.Int64N(int64(s.jitter)))
			}
			if s.rand.IntN(replayOneIn) == 0 {
				replay = time.Duration(s.rand.Int64N(int64(maxReplay)))
			}
			if s.rand.IntN(damageOneIn) == 0 && !isDNS(packet) {
				damaged = s.damage(packet)
			}
			lost = lost || s.rand.Float64() < s.loss
		}
		s.mu.Unlock()
		if lost {
			continue
		}
		if damaged != nil {
			s.deliver(from, to, damaged, 0)
		}
		s.deliver(from, to, packet, delay)
		if replay > 0 {
			s.deliver(from, to, packet, replay)
		}
	}
}

// isDNS picks the datagrams whose only guard is UDP's checksum, which damage removes.
func isDNS(packet []byte) bool {
	udp := packet[int(packet[0]&0xf)*4:]
	return len(udp) >= 4 && (binary.BigEndian.Uint16(udp) == 53 || binary.BigEndian.Uint16(udp[2:]) == 53)
}

// damage returns a copy of a datagram that is cut short or has one bit flipped, and that the kernel will pass on.
func (s *Switch) damage(packet []byte) []byte {
	const header = 8
	packet = bytes.Clone(packet)
	udp := packet[int(packet[0]&0xf)*4:]
	if len(udp) <= header {
		return nil
	}
	binary.BigEndian.PutUint16(udp[6:], 0) // no checksum
	if at := header + s.rand.IntN(len(udp)-header); s.rand.IntN(2) == 0 {
		binary.BigEndian.PutUint16(udp[4:], uint16(at))
	} else {
		udp[at] ^= 1 << s.rand.IntN(8)
	}
	return packet
}

func (s *Switch) deliver(from, to netip.Addr, packet []byte, after time.Duration) {
	if after > 0 {
		packet = bytes.Clone(packet)
		time.AfterFunc(after, func() { s.deliver(from, to, packet, 0) })
		return
	}
	s.mu.Lock()
	device, cut := s.devices[to], s.loses(from, to)
	s.mu.Unlock()
	if device != nil && !cut {
		_, _ = device.Write(packet) // a network may lose a packet
	}
}
