package files

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/linux/inodes"
)

// A Receiver puts one move's files in place.
type Receiver struct {
	task   Task
	began  time.Time
	trees  func() ([]Tree, error)
	mounts func() (mountTable, error)         // as of this round
	digest func(spot, status) (digest, error) // ends with this round's context
	users  func() (*users, error)
	seen   *users // by that, if it has been called
	// lookedAt is when seen was last brought up to date in this round.
	lookedAt time.Time
	volumes  Volumes
	history  []string
	left     map[string]likeness       // what the task left here, if it has a later state of that
	earlier  map[string]likeness       // what was brought, if it comes from another host of this machine
	notes    map[string]map[string]use // by directory and name
	journal  journal

	places   []*place
	bells    []*os.File
	arrived  map[string]*arrived // by path
	hidden   map[string]string   // the paths that files have until they are published, by their own
	declined map[string]bool     // optional files of which the machine has its own
	asides   map[uint64]string   // by mount
	file     *incoming
	rounds   uint64 // that have ended
	final    bool   // the present one is the last
	complete bool

	claims  []*os.File
	room    []*os.File      // claims that end with the round
	needs   map[uint64]need // that have yet to be claimed, by file system
	claimed int             // how many of the places those cover
	watcher watcher         // of the file that is being written

	unsynced  *syncer
	windowEnd time.Time
	sealRoom  uint64 // that seals take outside their inodes
	adopted   bool   // a directory in this round

	// These are emptied by each round.
	unchecked map[string]*arrived // directories that may hold more than was sent
	touched   map[string]*arrived // directories whose attributes are to be set
}

// A place is a region at the target.
type place struct {
	root
	given  string
	flags  flags
	proof  proof
	shared bool
	// doubt is set unless it is shared, or proved to be another than the source's. mayAsk says that a question might end that.
	doubt    *Obstacle
	mayAsk   bool
	upper    string   // of a layer
	volume   bool     // which its runtime would give to any container
	disk     *os.File // see [syncer.system]
	room     *headroom.Gauge
	allocate func(f *os.File, start, length int64) error // as in a [Tree]
	// written says that it has had a window, and inUse that another task reads it too.
	written, inUse bool
	// isThinned says that a round has looked at what is cached of a share.
	isThinned bool
}

// stored returns where its files take room.
func (p *place) stored() string { return cmp.Or(p.upper, p.path) }

// journalled reports whether an abort must take back what has arrived. A runtime keeps a volume that another container names.
func (p *place) journalled() bool { return p.volume || !p.flags.has(flagPrivate) }

// An arrived file is one that the task has here.
type arrived struct {
	place *place
	rel   string
	attrs attrs
	made  bool // in a place that is journalled
	// borrowed is set for one that the machine had already. It is never written to.
	borrowed *loan
	// own is set for any other that was made or adopted. Its hard links have the same.
	own      *product
	leftover bool // a directory that was as the task left it, before it got new attributes
	exact    bool // see flagExact
	writable bool // by the task
	// replaces says that the machine had its own file of that name, equal or empty.
	replaces bool
}

// A product is a file as the arrival last left it.
type product struct {
	loan
	contents digest
	sealed   bool
	late     bool       // it was written in the last round, so the arrival itself may have it open
	names    []*arrived // that it has had
}

// A loan is a borrowed file, from before it was compared with the task's.
type loan struct {
	likeness
	ctime unix.Timespec
	// settled says that ctime will show any edit: the file is old, on a disk, and had no writer.
	settled bool
}

func (a *arrived) path() string { return filepath.Join(a.place.path, a.rel) }

func (a *arrived) at(f func(spot) error) error { return a.place.at(a.rel, f) }

// NewReceiver begins an arrival. It must end with Keep, Discard or Release, or else with [Ledger.Recover].
func NewReceiver(task Task) *Receiver {
	r := &Receiver{
		task: task, began: time.Now(), journal: journal{ledger: task.Ledger}, notes: map[string]map[string]use{},
		trees:   sync.OnceValues(func() ([]Tree, error) { return task.Trees(NewMounts()) }),
		arrived: map[string]*arrived{}, asides: map[uint64]string{}, needs: map[uint64]need{}, hidden: map[string]string{}, declined: map[string]bool{},
		unchecked: map[string]*arrived{}, touched: map[string]*arrived{}, unsynced: newSyncer(),
	}
	r.users = sync.OnceValues(func() (*users, error) {
		inodes.Load() // now, since the first question may come in the freeze
		r.seen = &users{task: task, later: r.rounds > 0, arrival: true}
		return r.seen, r.seen.lookFromOutside()
	})
	return r
}

// Receive applies a Sender's rounds until the stream ends. All of that is then on stable storage. final says that it must
// have the last round, and no other.
func (r *Receiver) Receive(ctx context.Context, from io.Reader, final bool) error {
	in := newDecoder(from)
	if final {
		err := r.receiveRound(ctx, in, true)
		r.complete = err == nil
		return err
	}
	for {
		if _, err := in.from.Peek(1); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		} else if err := r.receiveRound(ctx, in, false); err != nil {
			return err
		}
	}
}

func (r *Receiver) receiveRound(ctx context.Context, in *decoder, final bool) error {
	if r.final = final; final {
		r.unsynced.many = manyFilesInFreeze
	}
	r.mounts = sync.OnceValues(readMounts)
	r.digest = func(s spot, now status) (digest, error) { return s.digest(ctx, now) }
	if r.lookedAt = (time.Time{}); final { // The source is still at work on its half of the round.
		if err := r.lookAtOthers(r.mounts); err != nil {
			return err
		}
	}
	for {
		m, err := in.next()
		if err := cmp.Or(context.Cause(ctx), err); err != nil {
			return err
		}
		if inFile := m.op == opData || m.op == opHole || m.op == opClose; inFile != (r.file != nil) {
			return malformed(m)
		}
		if m.op == opEnd && (m.flags.has(flagFinal) != final || m.offset != r.rounds) {
			return malformed(m)
		} else if m.op == opEnd {
			r.rounds++
			if err := r.forgetCached(); err != nil {
				return err
			}
			return r.endRound(final)
		} else if err := r.apply(ctx, m); err != nil {
			return err
		}
	}
}

func malformed(m message) error {
	return fmt.Errorf("the source sent a malformed message about the task's files: type %d, region %d, path %.200q", m.op, m.region, m.path)
}

func isAbsolute(path string) bool { return filepath.IsAbs(path) && filepath.Clean(path) == path }

func isRelative(path string) bool {
	return path == "" || path != "." && filepath.IsLocal(path) && filepath.Clean(path) == path
}

func (r *Receiver) apply(ctx context.Context, m message) error {
	switch m.op {
	case opHistory:
		return r.begin(m.names)
	case opRegion:
		return r.addPlace(ctx, m)
	case opVolumes:
		if r.task.Recorder == nil || slices.ContainsFunc(m.names, func(path string) bool { return !isAbsolute(path) }) {
			return malformed(m)
		}
		r.volumes = m.names
		return nil
	case opNote:
		if !isAbsolute(m.path) || !filepath.IsLocal(m.other) || strings.Contains(m.other, "/") {
			return malformed(m)
		} else if r.notes[m.path] == nil {
			r.notes[m.path] = map[string]use{}
		}
		r.notes[m.path][m.other] = use(m.offset)
		return nil
	case opData, opHole:
		if r.file.arrived != nil && r.file.made {
			if err := r.openWindow(r.file.place); err != nil {
				return err
			}
		}
		return r.file.write(m)
	case opClose:
		return r.closeFile(m)
	}
	if m.region >= uint64(len(r.places)) || m.op != opAncestor && !isRelative(m.path) {
		return malformed(m)
	}
	p := r.places[m.region]
	if p.doubt != nil && m.op != opMounts && m.op != opAlias {
		if err := r.settleDoubt(ctx, p, m); err != nil {
			return err
		}
	}
	switch {
	case m.op == opMounts:
		return r.checkMounts(p, m)
	case m.op == opAlias:
		if found, _ := resolve(m.other); found != filepath.Join(p.path, m.path) {
			return obstacle("mount those files by one path", "%s does not lead to %s on the target, as it does on the source", m.other, filepath.Join(p.path, m.path))
		}
		return nil
	case p.shared || r.declines(p, m):
		if m.op == opFile {
			r.file = new(incoming)
		}
		return nil
	}
	err := r.applyUnshared(ctx, p, m)
	if errors.Is(err, unix.ELOOP) || errors.Is(err, unix.EXDEV) {
		return obstacle("give the target the same layout, or choose another host", "a symbolic link or a mount is in the way on the target: %v", err)
	}
	return err
}

// declines reports whether a message is about an optional file of which the machine keeps its own.
func (r *Receiver) declines(p *place, m message) bool {
	if !m.flags.has(flagOptional) {
		return false
	}
	path := filepath.Join(p.path, m.path)
	if m.flags.has(flagFresh) {
		now, err := lstat(path)
		r.declined[path] = err == nil && !now.isDir() && r.left[path].stamp != stampOf(now)
	}
	return r.declined[path]
}

func (r *Receiver) applyUnshared(ctx context.Context, p *place, m message) error {
	var act func(*place, spot, message) error
	switch m.op {
	case opRefuse:
		return &Obstacle{Reason: m.other, Remedy: strings.Join(m.names, " ")}
	case opAncestor:
		return r.makeAncestor(p, m)
	case opExpect:
		if err := p.expect(m.names); err != nil {
			return err
		}
		return r.addNeed(p, uint64(m.size))
	case opSame:
		return r.checkSame(ctx, p, m)
	case opRemove:
		act = r.remove
	case opDir:
		act = r.makeDir
	case opNode:
		act = r.makeNode
	case opLink:
		act = r.makeLink
	case opFile:
		act = r.openFile
	default:
		return malformed(m)
	}
	if err := r.claim(ctx); err != nil {
		return err
	} else if err := r.claimRoom(ctx); err != nil {
		return err
	}
	name := m.path
	m.path = r.nameOf(p, name)
	err := p.at(m.path, func(s spot) error { return act(p, s, m) })
	if m.op == opRemove {
		delete(r.hidden, filepath.Join(p.path, name))
		return unlessDisplaced(err)
	} else if dir := filepath.Dir(filepath.Join(p.path, name)); absent(err) && r.arrived[dir] != nil {
		return fmt.Errorf("%w: %w", err, changedMeanwhile(dir))
	}
	return err
}

func (r *Receiver) begin(history []string) error {
	if err := Sweep(r.task.Ledger.dir()); err != nil {
		return fmt.Errorf("clear up after an earlier move: %w", err)
	}
	record, err := r.task.Ledger.read()
	if r.history, r.earlier = history, record.brought; slices.Contains(history, record.token) {
		r.left = record.left
	}
	return err
}

// resolve follows the links in as much of an absolute path as exists.
func resolve(path string) (string, error) {
	found, err := filepath.EvalSymlinks(path)
	if dir := filepath.Dir(path); absent(err) && dir != path {
		found, err = resolve(dir)
		found = filepath.Join(found, filepath.Base(path))
	}
	return found, err
}

func (r *Receiver) addPlace(ctx context.Context, m message) (err error) {
	p := &place{root: root{path: m.path}, given: m.path, flags: m.flags}
	if isProgram := r.task.Recorder != nil; isProgram != p.flags.has(flagProgram) || isProgram && p.flags.has(flagPrivate) {
		return malformed(m)
	}
	unproved := p.flags.has(flagPrivate) && len(m.data) == 0 // as release 0.6 sends it
	if !unproved && json.Unmarshal(m.data, &p.proof) != nil {
		return malformed(m)
	}
	if p.flags.has(flagPrivate) {
		err = r.locatePrivate(p)
	} else if p.flags.has(flagKeyed) {
		err = r.locateShared(ctx, p)
	} else if !isAbsolute(m.path) {
		err = malformed(m)
	} else if err = r.locate(ctx, p); err == nil && !p.shared {
		err = r.findStorage(p, p.path)
	}
	if err == nil {
		r.places = append(r.places, p)
	}
	return err
}

func (r *Receiver) findStorage(p *place, path string) (err error) {
	if p.disk, err = r.unsynced.system(path); p.disk == nil {
		p.room = headroom.MemoryGauge()
	} else {
		p.room = headroom.DiskGauge(path)
	}
	return err
}

// locatePrivate finds a tree that the runtime has just made, and has not synced.
func (r *Receiver) locatePrivate(p *place) error {
	trees, err := r.trees()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(trees, func(t Tree) bool { return t.Key == p.given && t.Kind != Bind })
	if i < 0 {
		return fmt.Errorf("the target has no place for the container's files %.200q", p.given)
	}
	if p.root, err = trees[i].root(); err != nil {
		return err
	}
	p.upper, p.allocate, p.volume = trees[i].Upper, trees[i].Allocate, trees[i].Kind == Volume
	if err := p.judgePrivate(); err != nil {
		return err
	}
	stored := p.stored()
	if err = r.findStorage(p, stored); err != nil || p.disk == nil {
		return err
	}
	if r.unsynced.addWayTo(p.disk, stored); p.upper == "" {
		return nil
	}
	beside, err := os.ReadDir(filepath.Dir(stored)) // which say what the layer is made of
	for _, e := range beside {
		r.unsynced.addPath(p.disk, filepath.Join(filepath.Dir(stored), e.Name()))
	}
	return err
}

// locate finds a region among the machine's files, and whether they are the source's.
func (r *Receiver) locate(ctx context.Context, p *place) (err error) {
	if !p.flags.has(flagProgram) { // the runtime will follow its links too
		if p.path, err = resolve(p.given); err != nil {
			return err
		}
	}
	if err := r.judge(ctx, p); err != nil || p.shared || p.doubt != nil {
		return err
	}
	// Both machines may show one directory in two places. It is filled once.
	p.shared = slices.ContainsFunc(r.places, func(other *place) bool {
		if other.flags != p.flags || other.proof.Dev != p.proof.Dev || other.proof.Ino != p.proof.Ino {
			return false
		}
		a, _ := lstat(other.path)
		b, err := lstat(p.path)
		return err == nil && a.inode == b.inode
	})
	return nil
}

// checkMounts fails if the task would see a mount that it does not see on the source. A program sees them all, so only
// those count that hide a directory that it uses.
func (r *Receiver) checkMounts(p *place, m message) error {
	table, err := r.mounts()
	for _, point := range table.under(p.path) {
		if !slices.Contains(m.names, point) && (!p.flags.has(flagProgram) || within(m.other, point)) {
			return onlyMountedHere(filepath.Join(p.path, point))
		}
	}
	return err
}

func onlyMountedHere(path string) error {
	return obstacle("unmount it, or choose another host", "only the target has a file system mounted at %s", path)
}

func (p *place) remedyMissing() string {
	if isSystems(p.path) {
		return remedyInstall
	}
	return "give the target the same files, or start the program with perch run --volume"
}

func (p *place) expect(names []string) error {
	for _, name := range names {
		if _, err := lstat(filepath.Join(p.path, name)); err != nil {
			return obstacle(p.remedyMissing(), "the program reads files in %s, and the target lacks %s there", p.path, name)
		}
	}
	return nil
}

func (r *Receiver) checkSame(ctx context.Context, p *place, m message) error {
	err := p.at(m.path, func(s spot) error {
		now, err := s.stat()
		if err != nil {
			return err
		} else if !now.isRegular() || now.size != m.size {
			return differs(s.path)
		}
		m.attrs = now.attrs
		if _, err := r.rely(p, s, m, now); err != nil {
			return err
		}
		f, err := s.open(unix.O_RDONLY)
		if err != nil {
			return err
		}
		sum, err := hashOf(ctx, f)
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		} else if !bytes.Equal(sum, m.data) {
			return differs(s.path)
		}
		return nil
	})
	if absent(err) {
		return obstacle(p.remedyMissing(), "the target lacks %s, which the task reads", filepath.Join(p.path, m.path))
	}
	return err
}

func differs(path string) error {
	return obstacle(remedyInstall, "the task reads %s, and the target's differs", path)
}

func inTheWay(path string) error { return occupied(path) }

func occupied(path string) *Obstacle {
	remedy := remedyClear
	if within(path, "/dev/shm") { // A program on the target may be using it as its memory.
		remedy = "give the task a /dev/shm of its own, or choose another host"
	}
	return obstacle(remedy, "the target has another %s, which is not the task's", path)
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

func (r *Receiver) endRound(final bool) error {
	for _, step := range []func() error{r.checkAlone, r.publishAll, r.clearRuntimes, r.finishDirs, r.checkArrived} {
		if err := step(); err != nil {
			return err
		}
	}
	if final {
		if err := r.handOver(); err != nil {
			return err
		}
	}
	if err := r.syncAndUnseal(); err != nil {
		return err
	}
	return unclaim(&r.room)
}

func (r *Receiver) finishDirs() error {
	if r.final {
		for path, a := range r.arrived {
			if a.exact && a.own != nil && !a.place.volume { // another may have added to it
				r.unchecked[path] = a
			}
		}
	}
	for path, dir := range r.unchecked {
		if err := dir.at(func(s spot) error { return s.each(func(child spot) error { return r.clearExtra(dir.place, child) }) }); displaced(err) {
			return changedMeanwhile(path)
		} else if err != nil {
			return err
		}
	}
	if r.adopted {
		if err := r.journal.sync(); err != nil {
			return err
		}
	}
	for _, path := range slices.Backward(sortedKeys(r.touched)) {
		dir := r.touched[path]
		if err := dir.at(func(s spot) error { return r.finish(dir, s) }); err != nil {
			return err
		}
		r.unsynced.add(dir.place.disk, path, dir.at)
	}
	clear(r.unchecked)
	clear(r.touched)
	r.adopted = false
	return nil
}

// handOver makes the files the task's.
func (r *Receiver) handOver() error {
	for dir, names := range r.notes {
		for name := range names {
			a := r.arrived[filepath.Join(dir, name)]
			if a == nil {
				continue
			} else if names[name] &^= removed; a.attrs.isRegular() && (a.borrowed != nil || a.replaces) { // so it stays when the task moves on
				names[name] &^= made
			}
		}
	}
	if r.task.Recorder != nil {
		r.task.Recorder.Declare(r.volumes)
	}
	if err := r.task.Recorder.inherit(r.notes); err != nil || r.journal.file == nil {
		return err
	}
	return r.journal.add(message{op: opPlaced, names: r.history})
}

// checkArrived fails if a file that the machine had is no longer the task's equal, or may go away. In the last round, so
// it does if another has changed one that the arrival made.
func (r *Receiver) checkArrived() error {
	borrowed := map[string]bool{}
	for path, a := range r.arrived {
		if a.borrowed != nil && !a.attrs.isDir() && !a.attrs.isSocket() {
			borrowed[path] = true
		}
	}
	if path, err := r.task.Ledger.arriving(borrowed); err != nil || path != "" {
		return cmp.Or(err, beingBrought(remedyRetry, path))
	}
	var writable []string
	for path, a := range r.arrived {
		if !borrowed[path] && (a.own == nil || !r.final) {
			continue
		}
		if err := r.checkIntact(path, a); err != nil {
			return err
		}
		wanted := a.writable || a.own != nil && r.seen != nil // the freeze begins no look at others for a read-only file
		if r.final && wanted && a.attrs.isRegular() && (a.own == nil || !a.own.late) {
			writable = append(writable, path)
		}
	}
	return r.checkUnwritten(writable...)
}

// checkIntact fails if a file is not as the arrival last found or left it.
func (r *Receiver) checkIntact(path string, a *arrived) error {
	was := a.borrowed
	if a.own != nil {
		was = &a.own.loan
	}
	if was == nil || a.attrs.isSocket() {
		return nil
	}
	now, err := lstat(path)
	if err != nil || stampOf(now) != was.stamp {
		return changedMeanwhile(path)
	} else if was.settled && now.ctime == was.ctime {
		return nil
	}
	return a.at(func(s spot) error {
		if has, err := r.digest(s, now); err != nil || has != was.digest {
			return errors.Join(changedMeanwhile(path), err)
		}
		return nil
	})
}

func changedMeanwhile(path string) error {
	return obstacle(remedyRetry, "%s changed on the target during the move", path)
}

// brought is as in a record.
func (r *Receiver) brought() map[string]likeness {
	all := map[string]likeness{}
	maps.Copy(all, r.earlier)
	for path, a := range r.arrived {
		switch {
		case a.place.volume || a.place.flags.letWrite(a.writable):
		case a.own != nil && (a.made || a.leftover):
			all[path] = a.own.likeness
		case a.borrowed != nil && a.borrowed.likeness == r.left[path]:
			all[path] = r.left[path]
		}
	}
	return all
}

// Complete reports whether every file has arrived.
func (r *Receiver) Complete() bool { return r.complete }

// Keep ends an arrival whose task now runs here.
func (r *Receiver) Keep() (err error) {
	if slices.ContainsFunc(r.places, func(p *place) bool { return !p.flags.has(flagPrivate) }) { // the task may have left such files elsewhere
		err = r.task.Ledger.write(record{history: r.history, brought: r.brought()})
	}
	if r.journal.file != nil {
		err = errors.Join(err, r.unsynced.commitLogs())
	}
	return errors.Join(err, r.journal.end(keep), r.close())
}

// Discard ends one whose task has not run here. The machine's files are as they were. Other trees than volumes are left to their runtime.
func (r *Receiver) Discard() error {
	return errors.Join(r.journal.end(undo), r.close())
}

// Release ends one whose outcome is not known. Its files stay, and [Ledger.Recover] settles them.
func (r *Receiver) Release() error { return errors.Join(r.close(), r.journal.release()) }

func (r *Receiver) close() (err error) {
	if r.file != nil {
		err = r.file.close()
	}
	for _, bell := range r.bells {
		err = errors.Join(err, bell.Close())
	}
	r.file, r.bells = nil, nil
	r.unsynced.close()
	r.watcher.close()
	return errors.Join(err, unclaim(&r.claims), unclaim(&r.room))
}
