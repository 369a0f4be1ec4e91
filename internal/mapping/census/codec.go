package census

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/peering"
	"perch.example/perch/internal/wire"
)

// The encodings are varints, after a byte that names the layout. Datagrams and the log supply checksums.
//
//	host     = 1 highest name rack kinds incarnation count (id version epoch kind stage move [peer] [tenant])...
//	         | 12 the same, with count move... after incarnation
//	         | 13 the same, where that count may be zero, with peerings after the moves
//	         | 14 the same, where peerings may be empty, and then member stamp
//	router   = 4 highest hosts routers count (gap length)... cordoned store unproven
//	         | 6 the same, and then names
//	         | 8 the same, where names may be empty, and then count occupant... count (gap epochDelta)... blind count (gap length)...
//	         | 10 the same, and then reaches
//	findings = 9 highest silent hasRouter [router] count (locator host)... count (locator host)... store unclaimed conclusive current luck clock
//	         | 11 the same, and then rules
//
// Logs also hold layouts 2, 3, 5 and 7, which end before cordoned, the second count, conclusive and clock.
const (
	hostLayout = iota + 1
	shortRouterLayout
	shortFindingsLayout
	routerLayout
	sureFindingsLayout
	namedRouterLayout
	undatedFindingsLayout
	fullRouterLayout
	findingsLayout
	witnessRouterLayout
	ruledFindingsLayout
	releasesHostLayout
	peeringsHostLayout
	memberHostLayout
)

// hasPeer is added to the stage of a copy that names one, hasTenant likewise, and isCheckpoint to that of one which is.
// On a running copy that bit means Dials, and earlier releases ignore it there.
const hasPeer, isCheckpoint, hasTenant = 4, 8, 16

func (c *Copy) markedStage() uint64 {
	if c.Checkpoint || c.Dials {
		return uint64(c.Stage) | isCheckpoint
	}
	return uint64(c.Stage)
}

// The limits leave room to count on from any number that is read.
const (
	maxRevision = 1 << 61
	maxID       = uint64(wire.MaxID)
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
	layout := byte(hostLayout)
	if h.Member != "" {
		layout = memberHostLayout
	} else if h.Peerings.Version != 0 {
		layout = peeringsHostLayout
	} else if len(h.Releases) > 0 {
		layout = releasesHostLayout
	}
	b = appendText(appendText(h.append(append(b, layout)), h.Name), h.Rack)
	b = packed.AppendUints(b, uint64(len(h.Kinds)))
	for _, kind := range h.Kinds {
		b = appendText(b, kind)
	}
	b = packed.AppendUints(b, h.Incarnation)
	if layout != hostLayout {
		b = AppendReleases(b, h.Releases)
	}
	if layout >= peeringsHostLayout {
		b = h.Peerings.Append(b)
	}
	if layout == memberHostLayout {
		b = packed.AppendUints(append(packed.AppendUints(b, uint64(len(h.Member))), h.Member...), h.Stamp)
	}
	copies := slices.Collect(h.All())
	b = packed.AppendUints(b, uint64(len(copies)))
	for _, c := range copies {
		b = appendText(packed.AppendUints(b, uint64(c.ID), uint64(c.Version), uint64(c.Epoch)), c.Kind)
		stage := c.markedStage()
		if c.Tenant != addr.DefaultTenant {
			stage |= hasTenant
		}
		if c.Peer == 0 {
			b = packed.AppendUints(b, stage, uint64(c.Move))
		} else {
			b = packed.AppendUints(b, stage|hasPeer, uint64(c.Move), uint64(c.Peer))
		}
		if stage&hasTenant != 0 {
			b = appendText(b, string(c.Tenant))
		}
	}
	return b
}

// AppendReleases appends the encoding of a Host's Releases to b.
func AppendReleases(b []byte, moves []addr.Revision) []byte {
	b = packed.AppendUints(b, uint64(len(moves)))
	for _, move := range moves {
		b = packed.AppendUints(b, uint64(move))
	}
	return b
}

// ReadReleases undoes AppendReleases.
func ReadReleases(r *packed.Reader) (moves []addr.Revision) {
	for range r.Count(1) {
		moves = append(moves, addr.Revision(r.UpTo(maxRevision)))
	}
	return moves
}

func readHeader(r *packed.Reader, layout byte) *Host {
	if layout != hostLayout && layout != releasesHostLayout && layout != peeringsHostLayout && layout != memberHostLayout {
		r.Failf("unknown layout %d", layout)
	}
	h := &Host{Highest: readHighest(r), Name: string(r.Blob()), Rack: string(r.Blob())}
	for range r.Count(1) {
		h.Kinds = append(h.Kinds, string(r.Blob()))
	}
	h.Incarnation = r.UpTo(uint64(h.Revision))
	if layout == releasesHostLayout {
		if h.Releases = ReadReleases(r); h.Releases == nil {
			r.Failf("layout %d has no releases", layout)
		}
	}
	if layout >= peeringsHostLayout {
		h.Releases, h.Peerings = ReadReleases(r), peering.Read(r)
		if h.Peerings.Version == 0 && layout == peeringsHostLayout || h.Peerings.Version > h.Revision {
			r.Failf("impossible peerings")
		}
	}
	if layout == memberHostLayout {
		if h.Member, h.Stamp = string(r.Blob()), r.UpTo(math.MaxInt64); h.Member == "" {
			r.Failf("layout %d has no member", layout)
		}
	}
	return h
}

func readHost(r *packed.Reader, layout byte) *Host {
	h := readHeader(r, layout)
	var c Copy
	copies, start := r.Count(6), *r
	for ; copies > 0 && r.Err() == nil; copies-- {
		last := c.ID
		if c.read(r); c.ID <= last || c.ID > h.ID || c.markedStage() == 0 || max(c.Version, c.Move) > h.Revision || c.Epoch > h.Epoch {
			r.Failf("impossible copy of task %d", uint64(c.ID))
		}
	}
	if r.Err() == nil {
		h.Packed = start.Bytes(start.Len() - r.Len())
	}
	return h
}

// read replaces the last copy with the next.
func (c *Copy) read(r *packed.Reader) {
	c.ID, c.Version, c.Epoch = addr.ID(r.Uint()), addr.Revision(r.Uint()), uint32(r.UpTo(maxEpoch))
	if kind := r.Blob(); string(kind) != c.Kind { // most are alike, and share one string
		c.Kind = string(kind)
	}
	stage := r.UpTo(uint64(Released) | hasPeer | isCheckpoint | hasTenant)
	if c.Stage, c.Move, c.Peer = Stage(stage&^(hasPeer|isCheckpoint|hasTenant)), addr.Revision(r.Uint()), 0; stage&hasPeer != 0 {
		c.Peer = addr.Locator(r.Uint())
	}
	marked := stage&isCheckpoint != 0
	c.Checkpoint, c.Dials = marked && c.Stage != Running, marked && c.Stage == Running
	if c.Tenant = addr.DefaultTenant; stage&hasTenant != 0 {
		if c.Tenant = ReadTenant(r); c.Tenant == addr.DefaultTenant {
			r.Failf("task %d lacks its tenant", uint64(c.ID))
		}
	}
}

// ReadTenant reads a blob that is a tenant's name.
func ReadTenant(r *packed.Reader) addr.Tenant {
	tenant := addr.Tenant(r.Blob())
	if err := tenant.Check(); err != nil {
		r.Failf("%v", err)
	}
	return tenant
}

// A cursor goes through a host's copies, in whichever form it has them.
type cursor struct {
	Copy
	copies []Copy
	packed packed.Reader
}

func (h *Host) cursor() *cursor {
	return &cursor{copies: h.Copies, packed: *packed.NewReader(h.Packed)}
}

func (c *cursor) next() bool {
	switch {
	case len(c.copies) > 0:
		c.Copy, c.copies = c.copies[0], c.copies[1:]
	case c.packed.Len() > 0:
		c.read(&c.packed) // readHost has checked it
	default:
		return false
	}
	return true
}

// All yields the host's copies.
func (h *Host) All() iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		for c := h.cursor(); c.next() && yield(c.Copy); {
		}
	}
}

func (h *Host) unpack() {
	h.Copies, h.Packed = slices.Collect(h.All()), nil
}

// Append appends the account's encoding to b.
func (r *Router) Append(b []byte) []byte {
	layout := byte(routerLayout)
	switch {
	case r.Blind.HasReaches():
		layout = witnessRouterLayout
	case len(r.Occupants)+len(r.Lives) > 0 || r.Blind.Before != 0:
		layout = fullRouterLayout
	case len(r.Names) > 0:
		layout = namedRouterLayout
	}
	b = appendLocators(appendLocators(r.append(append(b, layout)), r.Hosts), r.Routers)
	b = appendRuns(b, r.Tasks)
	b = packed.AppendUints(appendLocators(b, r.Cordoned), uint64(r.Store))
	b = packed.AppendBools(b, r.Unproven)
	if layout != routerLayout {
		b = packed.AppendBlob(b, r.Names)
	}
	if layout >= fullRouterLayout {
		b = r.appendDetails(b)
	}
	if layout >= witnessRouterLayout {
		b = r.Blind.AppendReaches(b)
	}
	return b
}

func (r *Router) appendDetails(b []byte) []byte {
	b = packed.AppendUints(b, uint64(len(r.Occupants)))
	for _, t := range r.Occupants {
		b = t.Append(b)
	}
	b = packed.AppendUints(b, uint64(len(r.Lives)))
	var last Life
	for _, l := range r.Lives {
		b, last = binary.AppendVarint(packed.AppendUints(b, uint64(l.ID-last.ID-1)), int64(l.Epoch)-int64(last.Epoch)), l
	}
	return appendRuns(r.Blind.Append(b), r.Missing)
}

func appendRuns(b []byte, runs []Run) []byte {
	b = packed.AppendUints(b, uint64(len(runs)))
	var last addr.ID
	for _, run := range runs {
		b, last = packed.AppendUints(b, uint64(run.First-last-1), uint64(run.Last-run.First)), run.Last
	}
	return b
}

func readRuns(in *packed.Reader, last addr.ID) (runs []Run) {
	var run Run
	for range in.Count(2) {
		run.First = run.Last + 1 + addr.ID(in.UpTo(maxID))
		if run.Last = run.First + addr.ID(in.UpTo(maxID)); max(run.First, run.Last) > last {
			in.Failf("tasks past the last identifier")
			break
		}
		runs = append(runs, run)
	}
	return runs
}

func (r *Router) readDetails(in *packed.Reader) {
	for range in.Count(2) {
		r.Occupants = append(r.Occupants, feed.DecodeOccupant(in))
	}
	var l Life
	for range in.Count(2) {
		l.ID += 1 + addr.ID(in.UpTo(maxID))
		if l.Epoch += uint32(in.Int()); l.ID > r.ID || l.Epoch > r.Epoch {
			in.Failf("impossible epoch of task %d", uint64(l.ID))
			return
		}
		r.Lives = append(r.Lives, l)
	}
	r.Blind, r.Missing = feed.DecodeBlindSpot(in, r.Revision), readRuns(in, r.ID)
}

func readRouter(in *packed.Reader, layout byte) *Router {
	r := &Router{Highest: readHighest(in), Hosts: readLocators(in), Routers: readLocators(in)}
	r.Tasks = readRuns(in, r.ID)
	if layout != shortRouterLayout {
		r.Cordoned, r.Store, r.Unproven = readLocators(in), wire.StoreID(in.Uint()), in.Bool()
	}
	if layout == namedRouterLayout {
		if r.Names = in.Blob(); len(r.Names) == 0 {
			in.Failf("no names")
		}
	}
	if layout >= fullRouterLayout {
		if names := in.Blob(); len(names) > 0 {
			r.Names = names
		}
		r.readDetails(in)
	}
	if layout >= witnessRouterLayout {
		r.Blind.DecodeReaches(in)
	}
	return r
}

// Parse reads the account of a host or else of a router.
func Parse(b []byte) (h *Host, r *Router, err error) {
	if h, r, err = ParsePacked(b); h != nil {
		h.unpack()
	}
	return h, r, err
}

// ParsePacked is Parse, but leaves a host's copies Packed, in b. Unpacking a million of them would keep a leader from its
// heartbeats for longer than an election takes.
func ParsePacked(b []byte) (h *Host, r *Router, err error) {
	in := packed.NewReader(b)
	switch layout := in.Byte(); layout {
	case hostLayout, releasesHostLayout, peeringsHostLayout, memberHostLayout:
		h = readHost(in, layout)
	case routerLayout, namedRouterLayout, fullRouterLayout, witnessRouterLayout:
		r = readRouter(in, layout)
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
	return append(b, slices.Concat(f.Parts(encodeHosts(f.Hosts))...)...)
}

func encodeHosts(hosts map[addr.Locator]*Host) map[addr.Locator][]byte {
	encoded := make(map[addr.Locator][]byte, len(hosts))
	for at, h := range hosts {
		encoded[at] = h.Append(nil)
	}
	return encoded
}

// Parts returns the findings' encoding, with the hosts' accounts as they were sent in place of Hosts. Each is a part of
// its own, since even copying them all at once can keep a leader from its heartbeats.
func (f *Findings) Parts(hosts map[addr.Locator][]byte) [][]byte {
	layout := byte(findingsLayout)
	if f.Rules != 0 {
		layout = ruledFindingsLayout
	}
	head := appendLocators(f.append([]byte{layout}), f.Silent)
	if head = packed.AppendBools(head, f.Router != nil); f.Router != nil {
		head = f.Router.Append(head)
	}
	tail := packed.AppendUints(packed.AppendBools(packed.AppendUints(nil, uint64(f.Store)), f.Unclaimed, f.Conclusive, f.Current), f.Luck, f.Clock)
	if f.Rules != 0 {
		tail = packed.AppendUints(tail, uint64(f.Rules))
	}
	return append(appendHosts(appendHosts([][]byte{head}, hosts), encodeHosts(f.Uncounted)), tail)
}

func appendHosts(parts [][]byte, hosts map[addr.Locator][]byte) [][]byte {
	parts = append(parts, packed.AppendUints(nil, uint64(len(hosts))))
	for _, at := range slices.Sorted(maps.Keys(hosts)) {
		parts = append(parts, packed.AppendUints(nil, uint64(at)), hosts[at])
	}
	return parts
}

// ParseFindings reads what Findings.Append wrote. Highest covers every account in it. The copies of
// Hosts stay Packed, in b.
func ParseFindings(b []byte) (*Findings, error) {
	in := packed.NewReader(b)
	layout := readLayout(in, ruledFindingsLayout, findingsLayout, undatedFindingsLayout, sureFindingsLayout, shortFindingsLayout)
	f := &Findings{Highest: readHighest(in), Silent: readLocators(in), Uncounted: map[addr.Locator]*Host{}}
	if in.Bool() {
		f.Router = readRouter(in, readLayout(in, routerLayout, shortRouterLayout, namedRouterLayout, fullRouterLayout, witnessRouterLayout))
		f.Merge(f.Router.Highest)
	}
	if f.Hosts = f.readHosts(in); layout != shortFindingsLayout {
		f.Uncounted = f.readHosts(in)
		for _, h := range f.Uncounted {
			h.unpack()
		}
		f.Store, f.Unclaimed = wire.StoreID(in.Uint()), in.Bool()
	}
	if f.Conclusive = true; layout >= undatedFindingsLayout {
		f.Conclusive, f.Current, f.Luck = in.Bool(), in.Bool(), in.Uint()
	}
	if layout >= findingsLayout {
		f.Clock = in.Uint()
	}
	if layout >= ruledFindingsLayout {
		f.Rules = Rules(in.UpTo(uint64(LatestRules)))
	}
	if err := in.Finish(); err != nil {
		return nil, fmt.Errorf("census: findings: %w", err)
	}
	return f, nil
}

func readLayout(in *packed.Reader, allowed ...byte) byte {
	layout := in.Byte()
	if !slices.Contains(allowed, layout) {
		in.Failf("layout %d, not %d", layout, allowed[0])
	}
	return layout
}

func (f *Findings) readHosts(in *packed.Reader) map[addr.Locator]*Host {
	hosts := make(map[addr.Locator]*Host)
	for range in.Count(8) {
		at := addr.Locator(in.Uint())
		if readLayout(in, hostLayout); at == 0 || hosts[at] != nil || f.Hosts[at] != nil {
			in.Failf("a host has no locator of its own")
			break
		}
		hosts[at] = readHost(in, hostLayout)
		f.Merge(hosts[at].Highest)
	}
	return hosts
}
