package headroom

import (
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/prometheus/procfs"
)

// ErrFull is why a [Gauge] fails.
var ErrFull = errors.New("the arriving task has outgrown the room")

// A Gauge stops an arrival that takes more than was reserved for it, while its host's own tasks still have half the spare.
type Gauge struct {
	what string
	free func() (uint64, error)
	// credit may be taken before the next measurement.
	credit uint64
}

const (
	// Each measurement earns a share of what it finds, since other arrivals take room too. leastCredit lets small tasks
	// move to a crowded disk.
	creditShare             = 16
	leastCredit, mostCredit = 1 << 20, 64 << 20
)

func lessHalfSpare(free, total uint64) uint64 { return free - min(free, spare(total)/2) }

// IsMemoryExhausted reports whether [Memory] has only a quarter of its spare left. A gauge has stopped any arrival by then.
// It is false if that cannot be measured.
func IsMemoryExhausted() bool {
	group, err := ownGroup()
	if err != nil {
		return false
	}
	free, err := memoryIn(procfs.DefaultMountPoint, group, func(free, total uint64) uint64 { return free - min(free, spare(total)/4) })
	return err == nil && free == 0
}

// MemoryGauge returns one for what [Memory] measures.
func MemoryGauge() *Gauge { return memoryGauge("this host's memory", ownGroup, lessHalfSpare) }

// MemoryGaugeOf returns one for the cgroups of another process. It leaves an eighth of each limit, up to 8 MiB, for that process.
func MemoryGaugeOf(pid int) *Gauge {
	find := sync.OnceValues(func() (cgroup, error) { return groupOf(procfs.NewProc(pid)) })
	return memoryGauge("the task's memory", find, func(free, total uint64) uint64 { return free - min(free, total/8, 8<<20) })
}

func memoryGauge(what string, find func() (cgroup, error), less margin) *Gauge {
	return &Gauge{what: what, credit: leastCredit, free: func() (uint64, error) {
		group, err := find()
		if err != nil {
			return 0, err
		}
		return memoryIn(procfs.DefaultMountPoint, group, less)
	}}
}

// DiskGauge returns one for what [Disk] measures.
func DiskGauge(dir string) *Gauge {
	return &Gauge{what: "the file system of " + dir, credit: leastCredit, free: func() (uint64, error) { return diskAt(dir, lessHalfSpare) }}
}

// Take is for bytes that are about to be stored.
func (g *Gauge) Take(bytes uint64) error {
	if bytes <= g.credit {
		g.credit -= bytes
		return nil
	}
	free, err := g.free()
	if err != nil {
		return fmt.Errorf("measure %s: %w", g.what, err)
	} else if free < bytes {
		return fmt.Errorf("%w in %s", ErrFull, g.what)
	}
	g.credit = min((free-bytes)/creditShare, mostCredit)
	return nil
}

// Reader takes all that is read.
func (g *Gauge) Reader(from io.Reader) io.Reader { return io.TeeReader(from, taker{g}) }

type taker struct{ *Gauge }

func (t taker) Write(b []byte) (int, error) {
	if err := t.Take(uint64(len(b))); err != nil {
		return 0, err
	}
	return len(b), nil
}
