package hidden

import (
	"errors"
	"slices"
	"sync"
	"time"

	"perch.example/perch/internal/linux/peek"
)

var (
	aioTable           = memberOf("task_struct", "mm.ioctx_table")
	aioCount, aioSlots = memberOf("kioctx_table", "nr"), memberOf("kioctx_table", "table")
	aioAddress         = memberOf("kioctx", "user_id")
	aioLimit, aioTail  = memberOf("kioctx", "max_reqs"), memberOf("kioctx", "tail")
	aioEvents          = memberOf("kioctx", "nr_events")
	aioPerProcessor    = memberOf("kioctx", "reqs.percpu_count_ptr")
	aioPolls           = memberOf("kioctx", "active_reqs")
	aioCentral         = memberOf("kioctx", "reqs.data.count")
)

var processorOffsets = sync.OnceValues(peek.ProcessorOffsets)

// An AIOContext is one that io_setup has made.
type AIOContext struct {
	// Slot is its place in its process's table, and Address that of its ring, by which the process knows it.
	Slot    int
	Address uint64
	// Limit is what io_setup was asked for. The ring has room for Events, and Tail is where the next goes.
	Limit, Events, Tail uint32
	// Unfinished counts the requests whose events have yet to come. While no thread can submit any, zero is exact.
	Unfinished int64
	// Polls says that one of those waits for a descriptor.
	Polls bool
}

// AIOContexts returns those of the thread's process.
func (t Thread) AIOContexts() (all []AIOContext, _ error) {
	w := walk{Probe: t.probe}
	if t.probe == nil || w.ways[aioTable] == nil { // The thread has gone, or the kernel has no AIO.
		return nil, nil
	}
	table := w.read(t.address, aioTable)
	for slot := range int(w.read(table, aioCount)) {
		at := w.element(table+w.offset(aioSlots), slot)
		if at == 0 {
			continue
		}
		offsets, err := processorOffsets()
		if err != nil {
			return nil, err
		}
		// Each request holds a reference, beside the context's own two. The central count has PERCPU_COUNT_BIAS too.
		const flags, own, bias = 3, 2, 1 << 63
		references, counter := w.read(at, aioCentral)-bias, w.read(at, aioPerProcessor)&^flags
		for _, offset := range offsets {
			references += w.element(counter+offset, 0)
		}
		word := func(m *member) uint32 { return uint32(w.read(at, m)) }
		all = append(all, AIOContext{
			Slot: slot, Address: w.read(at, aioAddress), Unfinished: int64(references - own), Polls: w.read(at, aioPolls) != at+w.offset(aioPolls),
			Limit: word(aioLimit), Events: word(aioEvents), Tail: word(aioTail), // The tail is read last, so it is final if none is unfinished.
		})
	}
	return all, w.err
}

// ErrUnfinishedAIO says that the timeout of [Thread.AwaitAIO] has passed.
var ErrUnfinishedAIO = errors.New("a request of its asynchronous I/O has not ended")

// AwaitAIO waits until the thread's process, which must be stopped, has no unfinished request.
func (t Thread) AwaitAIO(timeout time.Duration) error {
	for began := time.Now(); ; time.Sleep(100 * time.Microsecond) {
		all, err := t.AIOContexts()
		if err != nil || !slices.ContainsFunc(all, func(c AIOContext) bool { return c.Unfinished != 0 }) {
			return err
		}
		if time.Since(began) > timeout {
			return ErrUnfinishedAIO
		}
	}
}
