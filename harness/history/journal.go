package history

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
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
	count   uint64 // raised only after the record is whole, so a kill leaves no torn record
	dropped uint64
	_       [2]uint64
}

const (
	magic      = 0x01_6c6e726a686370 // "pchjrnl", then the format's version
	recordSize = int(unsafe.Sizeof(Record{}))
	headerSize = int(unsafe.Sizeof(header{}))

	// Capacity is the most records that one node's journal holds. A run that needs more cannot be judged.
	Capacity = 1 << 25
)

func (r *Record) checksum() uint32 {
	return uint32(scenario.Hash(uint64(r.At), uint64(r.Task), uint64(r.Kind), r.Value, uint64(r.Slot)<<32|uint64(r.Seq)))
}

// Writer appends to one node's journal through a shared mapping, so a record costs no system call or allocation and
// outlives a killed process. It is safe for concurrent use.
type Writer struct {
	mu      sync.Mutex
	mapping []byte // nil once closed
	header  *header
	records []Record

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
	if *w.header == (header{}) {
		w.header.magic = magic
	}
	if w.header.magic != magic || w.header.count > Capacity {
		return nil, errors.Join(fmt.Errorf("%s is not a journal of this version", f.Name()), w.Close())
	}
	for _, r := range w.records[:w.header.count] {
		if r.Kind == Mapped {
			w.versions[r.Task] = addr.Revision(r.Value)
		}
	}
	w.Append(Record{Kind: Booted})
	return w, nil
}

// Append adds r, stamped with the current time unless r.At is set. After Close it does nothing.
func (w *Writer) Append(r Record) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.append(r)
}

func (w *Writer) append(r Record) {
	if w.mapping == nil {
		return
	}
	if w.header.count == Capacity {
		w.header.dropped++
		return
	}
	if r.At == 0 {
		r.At = Now()
	}
	r.sum = r.checksum()
	w.records[w.header.count] = r
	atomic.AddUint64(&w.header.count, 1)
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
		w.append(Record{Kind: Mapped, Task: m.ID, Value: uint64(m.Version)})
	}
}

// Close ends the journal. To discard a host that shares its process, silence its network, then close its journal, and
// only then the host: so it does nothing unrecorded, and records nothing after its death.
func (w *Writer) Close() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.mapping == nil {
		return nil
	}
	mapping := w.mapping
	w.mapping, w.header, w.records = nil, nil, nil
	return unix.Munmap(mapping)
}

// Journal is what one node recorded over all its lives, in order.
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
		for _, role := range []scenario.Role{scenario.Host, scenario.Router, scenario.Replica} {
			j := Journal{Node: scenario.Node{Role: role}}
			if _, err := fmt.Sscanf(entry.Name(), string(role)+"-%d.journal", &j.Node.Index); err != nil {
				continue
			}
			if j.Records, err = readFile(journalPath(dir, j.Node), offset); err != nil {
				return nil, fmt.Errorf("journal of %v: %w", j.Node, err)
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
	for i := range h.count {
		if err := readValue(in, &r); err != nil {
			return nil, fmt.Errorf("record %d: %w", i, err)
		}
		if r.sum != r.checksum() {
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
