package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/harness/scenario"
)

// A journal file is a header and then Records, in the machine's byte order. It is sparse, so only what is written
// takes space.
type header struct {
	magic   uint64
	count   uint64 // of the records that have been begun
	dropped uint64
	_       [2]uint64
}

const (
	magic      = 0x01_6c6e726a686370 // "pchjrnl", then the format's version
	recordSize = int(unsafe.Sizeof(Record{}))
	headerSize = int(unsafe.Sizeof(header{}))

	stretch = 1 << 13 // records, which fill a whole number of pages
	// A kill cuts short a record of each thread. So many in a row are a page that was lost.
	pageRecords = 4096 / recordSize

	// Capacity is the most records that one node's journal holds. A run that needs more cannot be judged.
	Capacity = 1 << 25
)

func (r *Record) checksum() uint32 {
	return uint32(scenario.Hash(uint64(r.At), uint64(r.Task), uint64(r.Kind), r.Value, uint64(r.Slot)<<32|uint64(r.Seq)))
}

// Writer appends to one node's journal through a shared mapping, so a record costs no system call or allocation and
// outlives a killed process. It is safe for concurrent use. Append takes no lock, because a busy host's threads would all
// wait whenever its holder lost its core.
type Writer struct {
	mapping []byte // for as long as the Writer is reachable
	header  *header
	records []Record
	closed  atomic.Bool

	mu       sync.Mutex // guards the rest
	settled  addr.Revision
	versions map[addr.ID]addr.Revision // the last Mapped record of each identifier
}

func journalPath(dir string, node scenario.Node) string {
	return filepath.Join(dir, fmt.Sprintf("%s-%d.journal", node.Role, node.Index))
}

// Open starts a node's journal in dir, or continues the one that its last life left, and records Booted. The
// directory should be in memory, such as under /dev/shm: on a disk, a write can wait for the file system.
func Open(dir string, node scenario.Node) (*Writer, error) {
	f, err := os.OpenFile(journalPath(dir, node), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }() // the mapping keeps the file
	const size = headerSize + Capacity*recordSize
	if err := f.Truncate(int64(size)); err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(f.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", f.Name(), err)
	}
	_ = unix.Madvise(mapping, unix.MADV_RANDOM) // only advice: read-ahead would fill memory with zeros
	w := &Writer{
		mapping:  mapping,
		header:   (*header)(unsafe.Pointer(&mapping[0])),
		records:  unsafe.Slice((*Record)(unsafe.Pointer(&mapping[headerSize])), Capacity),
		versions: map[addr.ID]addr.Revision{},
	}
	runtime.AddCleanup(w, func(mapping []byte) { _ = unix.Munmap(mapping) }, mapping) // which cannot fail
	if *w.header == (header{}) {
		w.header.magic = magic
	}
	if w.header.magic != magic {
		return nil, fmt.Errorf("%s is not a journal of this version", f.Name())
	}
	for _, r := range w.records[:min(w.header.count, Capacity)] {
		if r.Kind == Mapped {
			w.versions[r.Task] = addr.Revision(r.Value)
		}
	}
	w.Append(Record{Kind: Booted})
	return w, nil
}

// Append adds r, stamped with the current time unless r.At is set. After Close it does nothing.
func (w *Writer) Append(r Record) {
	if w.closed.Load() {
		return
	}
	count := atomic.AddUint64(&w.header.count, 1)
	if count > Capacity {
		atomic.AddUint64(&w.header.dropped, 1)
		return
	}
	if r.At == 0 {
		r.At = Now()
	}
	r.sum = r.checksum()
	place := &w.records[count-1]
	place.At, place.Task, place.Value, place.Slot, place.Seq = r.At, r.Task, r.Value, r.Slot, r.Seq
	atomic.StoreUint64(place.seal(), *r.seal())
	if count%stretch == 0 {
		w.populate(int(count))
	}
	runtime.KeepAlive(w)
}

// seal returns the kind and the sum as one word. It is written last, so it is zero in a record that a kill cut short.
func (r *Record) seal() *uint64 { return (*uint64)(unsafe.Pointer(&r.Kind)) }

// populate has another thread make the pages of the next stretch but one. On a busy host their faults were most of a
// record's cost.
func (w *Writer) populate(count int) {
	const size = stretch * recordSize
	from := (count + stretch) * recordSize
	if pages := w.mapping[min(from, len(w.mapping)):]; len(pages) >= size {
		go func() {
			_ = unix.Madvise(pages[:size], unix.MADV_POPULATE_WRITE) // only advice
			runtime.KeepAlive(w)
		}()
	}
}

// Settle states that no task had moved or been deleted by this revision. Call it before the warm-up.
//
// Each task then has at most one version up to the revision, its first, and holding that is a step back only after a
// later one. So Observe can leave out the whole warm-up, 200 million entries in a large run, and miss nothing.
func (w *Writer) Settle(revision addr.Revision) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.settled = revision
}

// Observe takes every mapping that the host installs or uses, and records each change of version.
func (w *Writer) Observe(m addr.Mapping) {
	w.mu.Lock()
	defer w.mu.Unlock()
	last, known := w.versions[m.ID]
	if known && last != m.Version || !known && m.Version > w.settled {
		w.versions[m.ID] = m.Version
		w.Append(Record{Kind: Mapped, Task: m.ID, Value: uint64(m.Version)})
	}
}

// Close ends the journal. To discard a host that shares its process, silence its network, then close its journal, and
// only then the host: so it does nothing unrecorded, and records nothing after its death.
func (w *Writer) Close() error {
	w.closed.Store(true)
	return nil
}

// Journal is what one node recorded over all its lives, in order. A host whose tasks have a process of their own has two.
type Journal struct {
	Node    scenario.Node
	Records []Record
}

// ReadDir returns the journals in dir. offset is how far the clock of the machine that wrote them is ahead of the
// coordinator's, and is taken off every record. A journal that is damaged or incomplete is an error.
func ReadDir(dir string, offset Time) ([]Journal, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	var journals []Journal
	for _, entry := range entries {
		for _, role := range []scenario.Role{scenario.Host, scenario.Tasks, scenario.Router, scenario.Replica} {
			j := Journal{Node: scenario.Node{Role: role}}
			if _, err := fmt.Sscanf(entry.Name(), string(role)+"-%d.journal", &j.Node.Index); err != nil {
				continue
			}
			if j.Records, err = readFile(journalPath(dir, j.Node), offset); err != nil {
				return nil, fmt.Errorf("journal of %v: %w", j.Node, err)
			}
			if role == scenario.Tasks {
				j.Node.Role = scenario.Host
			}
			journals = append(journals, j)
		}
	}
	return journals, nil
}

func readFile(path string, offset Time) ([]Record, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	return readRecords(bufio.NewReader(f), offset)
}

func readRecords(in io.Reader, offset Time) ([]Record, error) {
	var h header
	if err := readValue(in, &h); errors.Is(err, io.EOF) || err == nil && h == (header{}) {
		return nil, nil // killed inside Open
	} else if err != nil {
		return nil, err
	}
	if h.magic != magic {
		return nil, errors.New("not a journal of this version")
	}
	if h.dropped > 0 {
		return nil, fmt.Errorf("%d records did not fit; the limit is %d", h.dropped, Capacity)
	}
	records := make([]Record, 0, min(h.count, 1<<12))
	var r Record
	cut := 0
	for i := range h.count {
		if err := readValue(in, &r); err != nil {
			return nil, fmt.Errorf("record %d: %w", i, err)
		}
		if *r.seal() == 0 {
			if cut++; cut < pageRecords {
				continue
			}
			return nil, fmt.Errorf("the records up to %d are blank", i)
		}
		if cut = 0; r.sum != r.checksum() {
			return nil, fmt.Errorf("record %d is damaged", i)
		}
		r.At, r.sum = r.At-offset, 0
		records = append(records, r)
	}
	return records, nil
}

func readValue[T header | Record](in io.Reader, v *T) error {
	_, err := io.ReadFull(in, unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)))
	return err
}
