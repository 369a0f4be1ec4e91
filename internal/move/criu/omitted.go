package criu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"perch.example/perch/internal/linux/rlimit"
	"perch.example/perch/internal/linux/sockets"
	"perch.example/perch/internal/linux/trace"
	"perch.example/perch/mover/tcprepair"
)

// omittedName is the file among a tree's images that holds an omitted.
const omittedName = "sockets.json"

// omitted is what CRIU's images leave out of a tree, or get wrong. Ids are those in the tree's own PID namespace.
// A target passes over a field that it does not know, so add new state as a trait, which it refuses.
type omitted struct {
	Open []openFile `json:"open,omitempty"`
	descriptors
	Clocks      *clockReading  `json:"clocks,omitempty"`
	TimersFrom  *clockReading  `json:"timers_from,omitempty"` // for the timers that send signals, unless either host has 0.6
	Sleeps      []sleep        `json:"sleeps,omitempty"`
	Services    []service      `json:"services,omitempty"`
	Affinities  []affinity     `json:"affinities,omitempty"`
	Code        []firstCode    `json:"code,omitempty"` // of every process
	Inventory   inventory      `json:"inventory,omitzero"`
	Semaphores  []holders      `json:"semaphores,omitempty"`
	Peers       []unixPeer     `json:"peers,omitempty"`
	Loans       []loan         `json:"loans,omitempty"`
	Stops       []waitingStop  `json:"stops,omitempty"`
	Unnamed     []unnamedFile  `json:"unnamed,omitempty"`
	Rings       []ring         `json:"rings,omitempty"`
	Terminals   []uint32       `json:"terminals,omitempty"`
	Told        []toldSet      `json:"told,omitempty"`
	Ghosts      []ghost        `json:"ghosts,omitempty"`
	CgroupFiles []string       `json:"cgroup_files,omitempty"`
	Databases   databases      `json:"databases,omitzero"`
	Loaders     loaders        `json:"loaders,omitempty"`
	SignalSets  []heldFD       `json:"signal_sets,omitempty"`
	LinkNews    []linkNews     `json:"link_news,omitempty"`
	Vectors     []vectorSum    `json:"vectors,omitempty"` // which a target only compares
	WatchGap    *watchGap      `json:"watch_gap,omitempty"`
	Keyrings    []loginKeyring `json:"keyrings,omitempty"`
	Endings     []ending       `json:"endings,omitempty"`
	Readers     []holders      `json:"readers,omitempty"`
	LeftBytes   []leftBytes    `json:"left_bytes,omitempty"`
	// Continued are the processes whose parents have yet to hear that they were.
	Continued []int `json:"continued,omitempty"`

	late []lateAlarm // at the target
}

// read looks at a tree that has been dumped, for all but its sleeps and services. It fails if the tree has what cannot be carried.
func (o *omitted) read(ctx context.Context, tree Tree, d Dumped) error {
	var errs [21]error
	gap, err := beginWatchGap(tree)
	if err != nil {
		return err
	}
	o.WatchGap = gap
	o.descriptors, errs[0] = inspect(ctx, tree, d.Input)
	o.Clocks, errs[1] = readClocks(tree.Root)
	o.Affinities, errs[2] = readAffinities(tree)
	o.Code, errs[3] = readFirstCode(tree)
	view := o.view
	o.Open, errs[4] = readOpenFiles(tree, view)
	o.Inventory, errs[5] = readInventory(tree, view)
	o.Semaphores, errs[6] = readSemaphores(tree, view)
	o.Told, errs[7] = readTold(o.sets, view)
	o.CgroupFiles, errs[8] = readCgroupFiles(tree)
	o.Databases, errs[9] = readDatabases(tree)
	o.Peers, errs[10] = readPeers(tree, view)
	o.Unnamed, errs[11] = readUnnamed(tree)
	o.Terminals, errs[12] = readTerminals(tree)
	o.Vectors, errs[13] = readVectorSums(tree, view)
	o.Loans, errs[14] = planLoans(tree, o.Peers)
	o.Keyrings, errs[15] = readLoginKeyrings(tree, view)
	o.Endings, errs[16] = readEndings(tree.Root)
	o.Readers, errs[17] = readWaitingReaders(tree)
	o.LeftBytes, errs[18] = readLeftBytes(tree)
	o.Loaders, errs[19] = readLoaders(tree)
	o.SignalSets, errs[20] = readSignalSets(tree, view)
	o.Stops, o.Continued = tree.brake.stops(), tree.brake.continued(tree)
	return errors.Join(errs[:]...)
}

// during runs a restore, and has it count the time since the dump.
func (o *omitted) during(restore func() error, images Images, source sourceClock) error {
	if err := lendIDs(images, o.Loans); err != nil {
		return err
	}
	if err := o.withholdPorts(images); err != nil {
		return err
	}
	if err := o.partWrites(images); err != nil {
		return err
	}
	for _, c := range o.Code {
		if err := fitLimits(images, c.Process); err != nil {
			return err
		}
	}
	if o.Clocks == nil {
		return restore()
	}
	from := cmp.Or(o.TimersFrom, o.Clocks)
	for _, c := range o.Code {
		late, err := shortenAlarms(images, c.Process, *from, -source.until(from.At))
		if o.late = append(o.late, late...); err != nil {
			return err
		}
	}
	return o.Clocks.during(restore, images, source)
}

// complete gives a restored tree all but its services, and finds its sleepers. It runs in the task's network namespace.
func (o omitted) complete(tree Tree, lacking map[int][]reopening) error {
	ids, err := tree.ids(false)
	if err != nil {
		return err
	}
	if !rlimit.MayRaise() { // which it also takes to see the limits of a process with another saved user
		for _, l := range o.Loans {
			delete(ids, l.Process)
		}
	}
	return withSpareDescriptors(slices.Collect(maps.Values(ids)), func() error { return o.give(tree, lacking) })
}

func (o omitted) give(tree Tree, lacking map[int][]reopening) error {
	ids, err := tree.ids(len(o.Sleeps)+len(o.Affinities) > 0)
	var source sourceClock
	if err == nil && o.Clocks != nil {
		source, err = o.Clocks.asRestored(tree.Root)
	}
	if err != nil {
		return err
	}
	for i, s := range o.Sleeps {
		if s.End != 0 {
			o.Sleeps[i].End += source.behind
		}
		o.Sleeps[i].tid = ids[s.Thread]
	}
	if err := remakeRings(ids, o.Rings); err != nil {
		return fmt.Errorf("restore an io_uring: %w", err)
	}
	for _, f := range o.Files {
		if f.BoundAs == "" {
			continue
		}
		if err := f.rename(tree.viewer()); err != nil {
			return fmt.Errorf("give a Unix socket its name: %w", err)
		}
	}
	for _, c := range o.Code {
		if err := c.mend(ids[c.Process]); err != nil {
			return fmt.Errorf("check the restored code: %w", err)
		}
	}
	for _, a := range o.Affinities {
		if err := a.set(ids[a.Thread]); err != nil {
			return err
		}
	}
	for _, f := range o.Open {
		if err := borrow(ids[f.Process], f.FD, f.complete); err != nil {
			return err
		}
	}
	for _, t := range o.Timers {
		if err := borrow(ids[t.Process], t.FD, func(fd int) error { return t.set(fd, source) }); err != nil {
			return fmt.Errorf("restore a timer: %w", err)
		}
	}
	for _, a := range o.late {
		if err := trace.Visit(ids[a.process], func(g trace.Guest) error { return a.set(g, source) }); err != nil {
			return fmt.Errorf("restore a timer: %w", err)
		}
	}
	if err := remakeSemaphores(tree, ids, o.Semaphores); err != nil {
		return fmt.Errorf("restore an eventfd with EFD_SEMAPHORE: %w", err)
	}
	if err := reopenWaitingReaders(tree, ids, o.Readers); err != nil {
		return fmt.Errorf("restore the reader of a named pipe that has had no writer: %w", err)
	}
	if err := refillLeftBytes(ids, o.LeftBytes); err != nil {
		return fmt.Errorf("restore the bytes of a named pipe that has no reader: %w", err)
	}
	if err := remakeUnnamed(tree, ids, o.Unnamed); err != nil {
		return fmt.Errorf("restore a file that was made with O_TMPFILE: %w", err)
	}
	if err := restorePeers(tree, ids, o.Peers); err != nil {
		return fmt.Errorf("restore the names and peers of Unix connections: %w", err)
	}
	if err := takeBackIDs(ids, o.Loans); err != nil {
		return err
	}
	if err := o.completeListeners(ids); err != nil {
		return err
	}
	for process, descriptors := range lacking {
		if err := reopen(ids[process], descriptors); err != nil {
			return fmt.Errorf("open the sockets: %w", err)
		}
	}
	for _, set := range o.Spent { // now, since a socket that is not yet connected always has an event
		if err := set.spend(ids[set.Process]); err != nil {
			return err
		}
	}
	for process, descriptors := range lacking {
		if err := reconnect(ids[process], descriptors, o.Ports); err != nil {
			return fmt.Errorf("restore the connections: %w", err)
		}
	}
	if err := o.completeSockets(ids); err != nil {
		return err
	}
	if err := o.steerSharing(tree, ids); err != nil {
		return err
	}
	if err := o.lockFilters(ids); err != nil {
		return err
	}
	if err := o.Databases.translate(ids); err != nil {
		return err
	}
	if err := remakeKeyrings(tree, o.Keyrings); err != nil {
		return fmt.Errorf("restore a login's keyring: %w", err)
	}
	if err := checkEndings(tree.Root, o.Endings); err != nil {
		return err
	}
	if err := o.Inventory.impose(tree, ids); err != nil {
		return err
	}
	if err := checkVectorSums(&hiddenView{tree: tree}, o.Vectors); err != nil {
		return err
	}
	for _, h := range o.Async {
		if err := h.in(ids).borrow(tcprepair.AwaitRoom); err != nil {
			return fmt.Errorf("restore a connection with O_ASYNC: %w", err)
		}
	}
	for _, h := range o.Writers {
		if err := h.in(ids).borrow(sockets.TurnWriterAway); err != nil {
			return fmt.Errorf("restore a Unix socket with O_ASYNC: %w", err)
		}
	}
	if len(o.Ghosts)+len(o.Files) > 0 {
		if err := dropEvents(tree); err != nil {
			return err
		}
	}
	for _, set := range o.Told { // last, since much of the above makes edges
		if err := set.collect(ids[set.Process]); err != nil {
			return fmt.Errorf("restore an epoll set: %w", err)
		}
	}
	if err := renewSignalSets(ids, o.SignalSets); err != nil {
		return fmt.Errorf("restore a watch on a signalfd: %w", err)
	}
	return nil
}
