package census

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/packed"
)

// The encodings are varints, after a byte that names the layout. Datagrams and the log supply checksums.
//
//	host     = 1 highest name rack kinds incarnation count (id version epoch kind stage move)...
//	router   = 2 highest hosts routers count (gap length)...
//	findings = 3 highest silent hasRouter [router] count (locator host)...
const (
	hostLayout = iota + 1
	routerLayout
	findingsLayout
)

// The limits leave room to count on from any number that is read.
const (
	maxRevision = 1 << 61
	maxID       = 1 << 40
	maxEpoch    = math.MaxUint32 - 1<<20
)

func (h Highest) append(b []byte) []byte {
	return packed.AppendUints(b, uint64(h.Revision), uint64(h.ID), uint64(h.Epoch))
}

func readHighest(r *packed.Reader) Highest {
	return Highest{addr.Revision(r.UpTo(maxRevision)), addr.ID(r.UpTo(maxID)), uint32(r.UpTo(maxEpoch))}
}

func appendText(b []byte, s string) []byte { return packed.AppendBlob(b, []byte(s)) }

func appendLocators(b []byte, all []addr.Locator) []byte {
	b = packed.AppendUints(b, uint64(len(all)))
	for _, l := range all {
		b = packed.AppendUints(b, uint64(l))
	}
	return b
}

func readLocators(r *packed.Reader) (all []addr.Locator) {
	var last addr.Locator
	for range r.Count(1) {
		l := addr.Locator(r.Uint())
		if l <= last {
			r.Failf("locators out of order")
			return nil
		}
		all, last = append(all, l), l
	}
	return all
}

// Append appends the account's encoding to b.
func (h *Host) Append(b []byte) []byte {
	b = appendText(appendText(h.append(append(b, hostLayout)), h.Name), h.Rack)
	b = packed.AppendUints(b, uint64(len(h.Kinds)))
	for _, kind := range h.Kinds {
		b = appendText(b, kind)
	}
	b = packed.AppendUints(b, h.Incarnation, uint64(len(h.Copies)))
	for _, c := range h.Copies {
		b = appendText(packed.AppendUints(b, uint64(c.ID), uint64(c.Version), uint64(c.Epoch)), c.Kind)
		b = packed.AppendUints(b, uint64(c.Stage), uint64(c.Move))
	}
	return b
}

func readHost(r *packed.Reader) *Host {
	h := &Host{Highest: readHighest(r), Name: string(r.Blob()), Rack: string(r.Blob())}
	for range r.Count(1) {
		h.Kinds = append(h.Kinds, string(r.Blob()))
	}
	h.Incarnation = r.UpTo(uint64(h.Revision))
	var last Copy
	copies := r.Count(6)
	for h.Copies = slices.Grow(h.Copies, copies); copies > 0; copies-- {
		c := Copy{ID: addr.ID(r.UpTo(uint64(h.ID))), Version: addr.Revision(r.UpTo(uint64(h.Revision))), Epoch: uint32(r.UpTo(uint64(h.Epoch))), Kind: last.Kind}
		if kind := r.Blob(); string(kind) != c.Kind { // most are alike, and share one string
			c.Kind = string(kind)
		}
		if c.Stage, c.Move = Stage(r.UpTo(uint64(Released))), addr.Revision(r.UpTo(uint64(h.Revision))); c.ID <= last.ID || c.Stage == 0 {
			r.Failf("impossible copy of task %d", uint64(c.ID))
			break
		}
		h.Copies, last = append(h.Copies, c), c
	}
	return h
}

// Append appends the account's encoding to b.
func (r *Router) Append(b []byte) []byte {
	b = appendLocators(appendLocators(r.append(append(b, routerLayout)), r.Hosts), r.Routers)
	b = packed.AppendUints(b, uint64(len(r.Tasks)))
	var last addr.ID
	for _, run := range r.Tasks {
		b, last = packed.AppendUints(b, uint64(run.First-last-1), uint64(run.Last-run.First)), run.Last
	}
	return b
}

func readRouter(in *packed.Reader) *Router {
	r := &Router{Highest: readHighest(in), Hosts: readLocators(in), Routers: readLocators(in)}
	var run Run
	for range in.Count(2) {
		run.First = run.Last + 1 + addr.ID(in.UpTo(maxID))
		if run.Last = run.First + addr.ID(in.UpTo(maxID)); run.Last > r.ID {
			in.Failf("tasks past the last identifier")
			break
		}
		r.Tasks = append(r.Tasks, run)
	}
	return r
}

// Parse reads the account of a host or else of a router.
func Parse(b []byte) (h *Host, r *Router, err error) {
	in := packed.NewReader(b)
	switch layout := in.Byte(); layout {
	case hostLayout:
		h = readHost(in)
	case routerLayout:
		r = readRouter(in)
	default:
		in.Failf("unknown layout %d", layout)
	}
	if err := in.Finish(); err != nil {
		return nil, nil, fmt.Errorf("census: account: %w", err)
	}
	return h, r, nil
}

// Append appends the findings' encoding to b.
func (f *Findings) Append(b []byte) []byte {
	hosts := make(map[addr.Locator][]byte, len(f.Hosts))
	for at, h := range f.Hosts {
		hosts[at] = h.Append(nil)
	}
	return f.AppendWith(b, hosts)
}

// AppendWith is Append with the hosts' accounts as they were sent, in place of Hosts. It only copies them,
// so it does not keep a leader from its heartbeats.
func (f *Findings) AppendWith(b []byte, hosts map[addr.Locator][]byte) []byte {
	b = appendLocators(f.append(append(b, findingsLayout)), f.Silent)
	if b = packed.AppendBools(b, f.Router != nil); f.Router != nil {
		b = f.Router.Append(b)
	}
	size := 0
	for _, account := range hosts {
		size += binary.MaxVarintLen64 + len(account)
	}
	b = slices.Grow(packed.AppendUints(b, uint64(len(hosts))), size)
	for _, at := range slices.Sorted(maps.Keys(hosts)) {
		b = append(packed.AppendUints(b, uint64(at)), hosts[at]...)
	}
	return b
}

// ParseFindings reads what Findings.Append wrote. Highest covers every account in it.
func ParseFindings(b []byte) (*Findings, error) {
	in := packed.NewReader(b)
	expect := func(layout byte) {
		if got := in.Byte(); got != layout {
			in.Failf("layout %d, not %d", got, layout)
		}
	}
	expect(findingsLayout)
	f := &Findings{Highest: readHighest(in), Silent: readLocators(in), Hosts: make(map[addr.Locator]*Host)}
	if in.Bool() {
		expect(routerLayout)
		f.Router = readRouter(in)
		f.Merge(f.Router.Highest)
	}
	for range in.Count(8) {
		at := addr.Locator(in.Uint())
		if expect(hostLayout); at == 0 || f.Hosts[at] != nil {
			in.Failf("a host has no locator of its own")
			break
		}
		f.Hosts[at] = readHost(in)
		f.Merge(f.Hosts[at].Highest)
	}
	if err := in.Finish(); err != nil {
		return nil, fmt.Errorf("census: findings: %w", err)
	}
	return f, nil
}
