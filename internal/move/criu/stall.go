package criu

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/vishvananda/netlink"

	"perch.example/perch/internal/move/part/precopy"
	"perch.example/perch/mover"
)

// This file forecasts a live move's freeze. It counts what the task has, and times nothing, so a host that is briefly busy
// refuses no move. journal/stall-forecast.md has the measurements behind the prices.

// prices are what each thing adds to a freeze, with one engine.
type prices struct {
	fixed, process, thread, descriptor time.Duration
	// A mapping is one of a file. CRIU opens each again, so they are most of the price of an interpreter's worker.
	mapping, zombie, watch time.Duration
	// These are for a GiB that is tracked, hashed, or copied in the freeze.
	tracked, hashed, copied time.Duration
}

var enginePrices = map[mover.EngineName]prices{
	mover.Standby: {
		fixed: 20 * time.Millisecond, process: 2 * time.Millisecond, thread: 150 * time.Microsecond, descriptor: 30 * time.Microsecond,
		zombie: time.Millisecond, watch: 40 * time.Microsecond,
		tracked: 5 * time.Millisecond, hashed: 100 * time.Millisecond, copied: 2 * time.Second,
	},
	mover.CRIU: {
		fixed: 75 * time.Millisecond, process: 6 * time.Millisecond, thread: time.Millisecond, descriptor: 40 * time.Microsecond,
		mapping: 120 * time.Microsecond, zombie: time.Millisecond, watch: 40 * time.Microsecond,
		tracked: 5 * time.Millisecond, hashed: 100 * time.Millisecond, copied: 3 * time.Second,
	},
}

// pricedMappings is the most that count for one process. More do lengthen the freeze, but to count them would refuse forked
// servers with many modules, which release 0.7 moves by default.
const pricedMappings = 75

// A bulk is what some trees have that takes time in a freeze.
type bulk struct {
	processes, threads, descriptors, mappings, zombies, watches int
	// These are bytes of memory. Unnamed is shared memory and deleted files, of which hashed is a part.
	private, tracked, unnamed, hashed uint64
	untracked                         error // why some private memory is not tracked
	// queued is the bytes that wait in TCP connections, either way.
	queued uint64
}

// forecastStall takes the bytes of the trees' shared memory and deleted files, and those in their connections' queues.
func forecastStall(engine mover.EngineName, trees []Tree, unnamed, queued uint64) (mover.Stall, error) {
	b := bulk{unnamed: unnamed, queued: queued}
	for _, tree := range trees {
		if err := b.add(tree); err != nil {
			return mover.Stall{}, fmt.Errorf("forecast its stall: %w", err)
		}
	}
	return b.stall(engine), nil
}

func (b *bulk) add(tree Tree) error {
	if err := tree.eachProcess(func(pid int, s status) error {
		b.processes++
		b.threads += s.threads
		b.private += s.resident
		maps, _ := readProc(procPath(pid, "maps")) // It may have ended.
		b.mappings += min(bytes.Count(maps, []byte(" /")), pricedMappings)
		return nil
	}); err != nil {
		return err
	}
	if err := eachDescriptor(tree, func(d descriptor) error {
		b.descriptors++
		if d.name == inotifyName {
			info, _ := d.info() // It may have been closed.
			b.watches += bytes.Count(info, []byte("inotify wd:"))
		}
		return nil
	}); err != nil {
		return err
	}
	zombies, err := listZombies(tree.Root)
	if err != nil {
		return err
	}
	b.zombies += len(zombies)
	processes, err := parentsFirst(tree)
	if err != nil {
		return err
	}
	outlook, err := precopy.Foresee(processes, memoryOptions(tree))
	b.tracked += outlook.Tracked
	b.hashed += outlook.Hashed
	b.untracked = cmp.Or(b.untracked, outlook.Untracked)
	return err
}

// countQueued returns the bytes that wait in the connections of the calling thread's network namespace.
func countQueued() (queued uint64, err error) {
	const unreadAt, unacknowledgedAt = 56, 60 // in a struct inet_diag_msg
	const open = 1<<netlink.TCP_ESTABLISHED | 1<<netlink.TCP_CLOSE_WAIT | 1<<netlink.TCP_FIN_WAIT1 | 1<<netlink.TCP_LAST_ACK
	err = eachTCPSocket(open, 0, func(m []byte) error {
		queued += uint64(binary.NativeEndian.Uint32(m[unreadAt:])) + uint64(binary.NativeEndian.Uint32(m[unacknowledgedAt:]))
		return nil
	})
	return queued, err
}

// stall adds up the parts, and names the largest.
func (b *bulk) stall(engine mover.EngineName) mover.Stall {
	p := enginePrices[engine]
	forBytes := func(bytes uint64, gibibyte time.Duration) time.Duration {
		return time.Duration(float64(gibibyte) * float64(bytes) / (1 << 30))
	}
	hashed := min(b.hashed, b.unnamed) // An object's holes are not read.
	if engine == mover.Standby {       // It copies an open memfd ahead too, and leaves any large file without a name to CRIU.
		hashed = b.unnamed
	}
	private, unnamed := b.private-min(b.private, b.tracked), b.unnamed-hashed
	whyPrivate := "it is in processes that are too small to be tracked"
	if b.untracked != nil {
		whyPrivate = b.untracked.Error()
	}
	parts := []mover.Stall{
		{Time: p.fixed, Cause: fmt.Sprintf("what the engine %s takes for any task", engine)},
		{
			Time:  time.Duration(b.processes)*p.process + time.Duration(b.mappings)*p.mapping,
			Cause: fmt.Sprintf("it has %d processes", b.processes), Remedy: "run fewer",
		},
		{Time: time.Duration(b.threads) * p.thread, Cause: fmt.Sprintf("it has %d threads", b.threads), Remedy: "run fewer"},
		{Time: time.Duration(b.descriptors) * p.descriptor, Cause: fmt.Sprintf("it has %d connections and open files", b.descriptors), Remedy: "move it when it has fewer"},
		{Time: time.Duration(b.zombies) * p.zombie, Cause: fmt.Sprintf("it has %d zombies", b.zombies), Remedy: "have their parents collect them"},
		{Time: time.Duration(b.watches) * p.watch, Cause: fmt.Sprintf("it watches %d files", b.watches), Remedy: "watch fewer"},
		{
			Time: forBytes(b.queued, p.copied), Remedy: "move it when its peers have caught up",
			Cause: fmt.Sprintf("the freeze copies %s that wait in its connections", humanize.IBytes(b.queued)),
		},
		{Time: forBytes(b.tracked, p.tracked), Cause: "the freeze scans the page tables of " + humanize.IBytes(b.tracked)},
		{Time: forBytes(hashed, p.hashed), Cause: fmt.Sprintf("the freeze hashes %s of shared memory", humanize.IBytes(hashed))},
		{
			Time: forBytes(private, p.copied), Remedy: "change that",
			Cause: fmt.Sprintf("the freeze copies %s of memory: %s", humanize.IBytes(private), whyPrivate),
		},
		{
			Time: forBytes(unnamed, p.copied), Remedy: "keep that in private memory or in named files",
			Cause: fmt.Sprintf("the freeze copies %s of shared memory and deleted files", humanize.IBytes(unnamed)),
		},
	}
	stall := slices.MaxFunc(parts, func(a, b mover.Stall) int { return cmp.Compare(a.Time, b.Time) })
	stall.Time = 0
	for _, part := range parts {
		stall.Time += part.Time
	}
	return stall
}
