package containers

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/cgroup"
)

// Work counts costly steps whose number does not depend on how fast the machine is, so that a test can bound it.
type Work struct {
	// Execs is the number of programs that were started.
	Execs int `json:"execs"`
	// BPFLoads is the number of BPF programs that the kernel verified and loaded.
	BPFLoads int `json:"bpf_loads"`
}

func (w Work) plus(other Work) Work { return Work{w.Execs + other.Execs, w.BPFLoads + other.BPFLoads} }

const (
	// ringPages holds about 1,500 records, far more than one core makes between two of the meter's samples.
	ringPages = 16
	// perfBitBPFEvent is the flag bpf_event of perf_event_attr.
	perfBitBPFEvent = 1 << 30
	// perfHeaderSize is that of perf_event_header, which has a record's type, flags and size.
	perfHeaderSize = 8
)

// A workCounter follows the Work of a machine's processes. It reads the records by which the kernel tells a profiler of
// new code. Unlike a tracer, those slow no system call down.
type workCounter struct {
	// rings has one of perf_event_open's buffers for each core.
	rings [][]byte
	work  Work
	// lost is set once a ring has been full.
	lost bool
}

func (m *machine) countWork() (*workCounter, error) {
	i := slices.IndexFunc(m.Cgroups, func(c cgroup.Cgroup) bool { return slices.Contains(c.Controllers, "perf_event") })
	if i < 0 {
		i = len(m.Cgroups) - 1 // the one of version 2
	}
	cgroup, err := os.Open(m.Cgroups[i].Dir())
	if err != nil {
		return nil, err
	}
	defer cgroup.Close() //nolint:errcheck // It is only named.
	cores, err := ebpf.PossibleCPU()
	if err != nil {
		return nil, err
	}
	c := new(workCounter)
	for core := range cores {
		ring, err := openRing(cgroup, core)
		if errors.Is(err, unix.ENODEV) { // The core is offline.
			continue
		}
		if err != nil {
			c.close()
			return nil, fmt.Errorf("count the programs that %s starts, which needs CONFIG_CGROUP_PERF: %w", m.name, err)
		}
		c.rings = append(c.rings, ring)
	}
	return c, nil
}

// openRing returns the buffer of an event that counts nothing. The mapping keeps the event open.
func openRing(cgroup *os.File, core int) ([]byte, error) {
	attr := unix.PerfEventAttr{
		Type: unix.PERF_TYPE_SOFTWARE, Config: unix.PERF_COUNT_SW_DUMMY, Size: uint32(unsafe.Sizeof(unix.PerfEventAttr{})),
		Bits: unix.PerfBitComm | unix.PerfBitCommExec | perfBitBPFEvent,
	}
	fd, err := unix.PerfEventOpen(&attr, int(cgroup.Fd()), core, -1, unix.PERF_FLAG_PID_CGROUP|unix.PERF_FLAG_FD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("perf_event_open", err)
	}
	defer unix.Close(fd) //nolint:errcheck // Nothing was written.
	return unix.Mmap(fd, 0, (1+ringPages)*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// read adds up the records that have come, which makes room for more.
func (c *workCounter) read() {
	for _, ring := range c.rings {
		control, data := (*unix.PerfEventMmapPage)(unsafe.Pointer(&ring[0])), ring[os.Getpagesize():]
		// Records are aligned to 8 bytes, so no such word wraps around the ring's end.
		word := func(at uint64) []byte { return data[at%uint64(len(data)):][:8] }
		tail, head := control.Data_tail, atomic.LoadUint64(&control.Data_head)
		for tail < head {
			header := word(tail)
			kind, flags, size := binary.NativeEndian.Uint32(header), binary.NativeEndian.Uint16(header[4:]), binary.NativeEndian.Uint16(header[6:])
			switch {
			case kind == unix.PERF_RECORD_COMM && flags&unix.PERF_RECORD_MISC_COMM_EXEC != 0:
				c.work.Execs++
			case kind == unix.PERF_RECORD_BPF_EVENT && binary.NativeEndian.Uint16(word(tail+perfHeaderSize)) == unix.PERF_BPF_EVENT_PROG_LOAD:
				c.work.BPFLoads++
			case kind == unix.PERF_RECORD_LOST:
				c.lost = true
			}
			tail += uint64(size)
		}
		atomic.StoreUint64(&control.Data_tail, tail)
	}
}

// close ends the counting, and keeps the counts.
func (c *workCounter) close() {
	for _, ring := range c.rings {
		_ = unix.Munmap(ring) // It fails only for what is not a mapping.
	}
	c.rings = nil
}
