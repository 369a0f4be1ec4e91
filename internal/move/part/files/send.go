package files

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"hash/maphash"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/linux/inodes"
	"perch.example/perch/mover"
)

const (
	// Before it sends over largeCopy, a source gives the target bellTime to say that it shares the files.
	largeCopy = 8 << 20
	bellTime  = 200 * time.Millisecond
	// coldSyncTimeout is how long a stopped task waits for the source's disk, which may be the reason that it is leaving.
	coldSyncTimeout = 5 * time.Second
	// maxBells bounds the descriptors that this takes.
	maxBells = 256
	// maxHistory is how many moves ago a task may have left a machine, and still know its files there.
	maxHistory = 1024
)

// A Sender sends a task's files for one move.
type Sender struct {
	task     Task
	history  []string // the last token is this move's
	seed     maphash.Seed
	watcher  watcher
	kernel   kernelMark
	answerer answerer
	users    *users
	brought  map[string]likeness // as in a record

	channels map[channelKey]*channel
	names    map[string]*name // by path
	files    map[fileKey]*copied
	hashed   map[string]status // files that the target must have its own of
	linked   map[string]bool   // files to which links among a program's own lead
	noted    map[[2]string]use // by directory and name

	holes     holeGuard
	deletions deletionGuard
	mappings  map[fileKey][]byte
	paged     int // the blocks that have been given their pages' hashes
	buf       [blockSize]byte

	rounds uint64 // that have begun

	recording sync.WaitGroup
	recordErr error
	leaves    bool // some of the machine's files, of which the target may have a whole copy
}

// A channel is a region that the target has been told of.
type channel struct {
	*region
	number   uint64
	offer    *offer
	inMemory bool
	overlay  bool
	// ahead says that it had a bell before the freeze, so the last round has heard whether it is shared.
	ahead bool
	// silent says that nothing more need be sent: the target shares it, or else refuses the move.
	silent bool
}

type channelKey struct {
	path, given string
	flags       flags
}

func (r *region) key() channelKey { return channelKey{r.path, r.given, r.flags} }

// NewSender begins a move. It must end with Stayed or Left.
func NewSender(task Task) *Sender {
	return &Sender{
		task: task, linked: map[string]bool{}, seed: maphash.MakeSeed(), channels: map[channelKey]*channel{}, names: map[string]*name{},
		files: map[fileKey]*copied{}, hashed: map[string]status{}, noted: map[[2]string]use{}, mappings: map[fileKey][]byte{},
	}
}

// SendAhead copies the files, or their changes, while the task runs.
func (s *Sender) SendAhead(ctx context.Context, to io.Writer) error {
	inodes.Load() // now, since the first question may come in the freeze
	return s.round(ctx, newEncoder(to), false)
}

// Send sends what has changed since. The task's processes must have stopped or ended.
func (s *Sender) Send(ctx context.Context, to io.Writer) error {
	if err := s.round(ctx, newEncoder(to), true); err != nil {
		return err
	}
	s.recordLeftovers() // now, since this process may not live to hear the outcome
	// A live task does not wait for the source's disk, which has the target's restore in which to finish. A cold move commits at once.
	if s.task.Cold {
		s.awaitRecording(ctx)
	}
	return nil
}

// awaitRecording keeps the move from being taken for stalled while the disk writes.
func (s *Sender) awaitRecording(ctx context.Context) {
	waiting, recorded := context.WithTimeout(ctx, coldSyncTimeout)
	defer recorded()
	go func() {
		s.recording.Wait()
		recorded()
	}()
	for wait.For(waiting, time.Second) {
		mover.Progress(ctx)
	}
}

// A pass is the state of one round.
type pass struct {
	*Sender
	ctx      context.Context
	out      *encoder
	final    bool
	hurried  bool // it is the last of several, and the task is frozen
	began    time.Time
	pids     []int
	holds    []hold
	mounts   mountTable
	own      []string        // a program's directories
	unopened map[string]bool // those of linked that it has not used itself
	writable map[inode]bool  // has all that the task's processes hold
	mapped   map[inode]bool  // for writing
	mappers  map[inode][]int
	areas    map[int]map[inode][]*procfs.ProcMap // by process
	looked   bool                                // for other users
	unseen   error                               // by that look

	listeners *listeners
}

// begin finds the task's regions. What it learns of writers must come before any file is looked at.
func (s *Sender) begin(ctx context.Context, out *encoder, final bool) (_ *pass, regions []*region, err error) {
	p := &pass{
		Sender: s, ctx: ctx, out: out, final: final, hurried: final && s.rounds > 1 && !s.task.Cold, began: time.Now(),
		writable: map[inode]bool{}, mapped: map[inode]bool{}, mappers: map[inode][]int{}, areas: map[int]map[inode][]*procfs.ProcMap{},
	}
	// A table of mounts waits for a lock that the whole machine shares, so the processes are read meanwhile.
	mounts := NewMounts()
	var trees []Tree
	var tables errgroup.Group
	defer func() { _ = tables.Wait() }() // after another failure
	tables.Go(func() (err error) {
		p.mounts, err = mounts.table()
		return err
	})
	if s.task.Recorder == nil {
		tables.Go(func() (err error) {
			trees, err = s.task.Trees(mounts)
			return err
		})
	}
	if p.pids, err = s.task.Processes(); err != nil {
		return nil, nil, err
	}
	var strays []int
	if s.task.Strays != nil && !final { // by which they have ended, or else refuse the move
		if strays, err = s.task.Strays(p.pids); err != nil {
			return nil, nil, err
		}
	}
	holds := holdsOfAll(p.pids)
	p.pids, p.holds = append(p.pids, strays...), holds
	for _, h := range slices.Concat(holds, holdsOfAll(strays)) {
		writes := h.writes || h.unsure
		p.writable[h.status.inode] = p.writable[h.status.inode] || writes
		p.mapped[h.status.inode] = p.mapped[h.status.inode] || writes && h.mapped
		if h.mapped {
			p.mappers[h.status.inode] = append(p.mappers[h.status.inode], h.pid)
		}
	}
	s.watcher.collect()
	if err := tables.Wait(); err != nil {
		return nil, nil, err
	}
	p.listeners = listenersAmong(holds, p.mounts)
	if s.history == nil {
		record, err := s.task.Ledger.read()
		unsettled, unread := s.task.Ledger.unsettled()
		if err := cmp.Or(err, unread); err != nil {
			return nil, nil, err
		}
		s.brought, record.history = record.brought, append(record.history, unsettled...)
		s.history = append(record.history[max(len(record.history)-maxHistory, 0):], rand.Text())
		out.put(message{op: opHistory, names: s.history})
	}
	if s.task.Recorder != nil {
		h, err := s.task.Recorder.snapshot()
		if err != nil {
			return nil, nil, err
		}
		if p.hurried {
			p.dropLateReads(h)
		}
		p.note(h)
		return p, p.programRegions(h, holds), nil
	}
	regions, err = regionsOf(trees, p.mounts)
	return p, regions, err
}

// listAll returns what a round mirrors, and the new regions that are large.
func (p *pass) listAll(regions []*region) (names []*name, large []*channel, err error) {
	for _, r := range regions {
		c, isNew, err := p.open(r)
		if displaced(err) && r.flags.has(flagProgram) {
			continue
		} else if err != nil {
			return nil, nil, err
		}
		found, err := p.list(c)
		if isNew && !r.flags.has(flagPrivate) && sizeOf(found) > largeCopy {
			if large = append(large, c); p.hurried {
				err = obstacle(remedyRetry, "the task began to use %s during the move", r.path)
			}
		}
		if err := p.refuse(c, err); err != nil {
			return nil, nil, err
		}
		names = append(names, found...)
	}
	return names, large, nil
}

func (s *Sender) round(ctx context.Context, out *encoder, final bool) (err error) {
	s.rounds++
	var p *pass
	var regions []*region
	var names []*name
	var unanswered, large []*channel
	for known := -1; known < len(s.linked); unanswered = append(unanswered, large...) { // a link may lead to another region
		known = len(s.linked)
		if p, regions, err = s.begin(ctx, out, final); err != nil {
			return err
		}
		if names, large, err = p.listAll(regions); err != nil {
			return err
		}
	}
	if err := out.flush(); err != nil {
		return err
	}
	for end := time.Now().Add(bellTime); time.Now().Before(end); {
		if unanswered = slices.DeleteFunc(unanswered, (*channel).done); len(unanswered) == 0 || !wait.For(ctx, time.Millisecond) {
			break
		}
	}
	if s.rounds == 1 && sizeOf(names) > largeCopy {
		mover.BeginRound(ctx, sizeOf(slices.DeleteFunc(slices.Clone(names), func(n *name) bool { return n.channel.silent })))
	}
	if s.rounds == 1 {
		p.askForRoom(names)
	}
	if err := p.mirror(names); err != nil {
		return err
	}
	if err := s.writeBack(); err != nil {
		return err
	}
	if s.leaves = final && len(s.leftovers()) > 0; s.leaves {
		s.recordErr = s.task.Ledger.addUnsettled(s.history[len(s.history)-1]) // a full disk must not keep the task here
	}
	out.put(message{op: opEnd, flags: flagIf(final, flagFinal), offset: s.rounds - 1})
	return out.flush()
}

func sizeOf(names []*name) (total uint64) {
	seen := map[inode]bool{}
	for _, n := range names {
		if !n.compared && !seen[n.inode] {
			total += n.stored
		}
		if n.links > 1 {
			seen[n.inode] = true
		}
	}
	return total
}

// done reports whether nothing more need be sent.
func (c *channel) done() bool {
	c.silent = c.silent || c.offer.answered()
	return c.silent
}

func (p *pass) put(c *channel, m message) {
	m.region = c.number
	p.out.put(m)
}

// open tells the target of a region, and of what it must check there in this round.
func (p *pass) open(r *region) (c *channel, isNew bool, err error) {
	key := r.key()
	if c = p.channels[key]; c == nil {
		c, err = p.announce(r)
		if c != nil { // whose offer must be withdrawn in any case
			p.channels[key], isNew = c, true
		}
		if err != nil {
			return nil, false, err
		}
	}
	c.region = r
	if !r.flags.has(flagPrivate | flagPartial) {
		mounts := p.mounts.under(r.path)
		for _, dir := range append([]string{""}, r.used...) {
			p.put(c, message{op: opMounts, other: dir, names: mounts})
		}
	}
	return c, isNew, nil
}

func (p *pass) announce(r *region) (*channel, error) {
	c := &channel{region: r, number: uint64(len(p.channels)), inMemory: inMemory(r.stored()), overlay: isOverlay(r.path)}
	if err := p.makeOffer(c); err != nil {
		return nil, err
	}
	proof, _ := json.Marshal(c.offer.proof)
	p.put(c, message{op: opRegion, flags: r.flags, path: r.given, data: proof})
	for _, a := range r.aliases {
		p.put(c, message{op: opAlias, path: a.rel, other: a.given})
	}
	switch {
	case r.flags.has(flagPrivate):
		return c, nil
	case r.refusal != nil:
		return c, p.refuse(c, r.refusal)
	case c.offer.remote != "":
		return c, p.refuse(c, obstacle(remedyMount, "%s is on %s storage, and the target cannot prove that it has the same", r.given, c.offer.remote))
	}
	above := ancestors(r.given)
	if r.flags.has(flagPartial) && r.given != "/" {
		above = append(above, r.given)
	}
	for _, dir := range above {
		if s, err := stat(dir); err == nil && s.isDir() { // or it has just been replaced, as the next round will find
			if s.xattrs, err = (pin{spot{path: dir}, dir}).xattrs(); unlessDisplaced(err) != nil {
				return c, p.refuse(c, err)
			}
			p.put(c, message{op: opAncestor, path: dir, attrs: s.attrs})
		}
	}
	for names := range slices.Chunk(r.others, 1024) {
		p.put(c, message{op: opExpect, names: names})
	}
	return c, nil
}

// makeOffer gives a channel the means to prove its storage.
func (p *pass) makeOffer(c *channel) (err error) {
	if c.offer, err = p.newOffer(c.region); err != nil {
		return err
	}
	switch private := c.flags.has(flagPrivate); {
	case private && c.offer.remote != "":
		return remotePrivate(c.path, c.offer.remote)
	case private:
		return nil
	case c.offer.remote != "":
		c.offer.makeProbe()
		return nil
	}
	dir := cmp.Or(c.offer.dir, filepath.Dir(c.path))
	c.ahead = !p.final && c.number < maxBells && p.listeners.checkRoot(dir) == nil
	if c.ahead {
		if err := c.offer.listen(dir); err != nil {
			return err
		}
	}
	p.answerer.add(c.offer)
	return nil
}

// refuse leaves a failure in the machine's files to the target, where it does not count if they are shared. A failure of this
// machine's own disk is the source's, since no other target would do better.
func (p *pass) refuse(c *channel, err error) error {
	if err := cmp.Or(context.Cause(p.ctx), p.out.err); err != nil {
		return err
	}
	if err == nil || c.flags.has(flagPrivate) || c.offer.remote == "" && isDiskFailure(err) {
		return err
	}
	o, ok := errors.AsType[*Obstacle](err)
	if !ok {
		o = obstacle(remedyRetry, "the source cannot read the task's files: %v", err)
	}
	p.put(c, message{op: opRefuse, other: o.Reason, names: []string{o.Remedy}})
	c.silent = true
	return nil
}

// isDiskFailure reports whether an error says that a device has failed, or that its file system is damaged.
func isDiskFailure(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EUCLEAN) || errors.Is(err, unix.EBADMSG)
}

// list returns what is to be mirrored of a region.
func (p *pass) list(c *channel) (names []*name, err error) {
	if c.done() {
		return nil, nil
	}
	c.listeners = p.listeners
	entries, err := c.scan()
	if o, ok := errors.AsType[*Obstacle](err); ok && !o.EvenCold() && p.task.Cold && !p.final {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, e := range entries {
		n := &name{entry: e, channel: c, mine: !c.flags.has(flagReadOnly)}
		if c.uses != nil {
			n.use = c.uses(e.path)
			if n.mine = n.use.has(changed); e.mode == 0 && (!n.mine || n.use&(made|brought) == made) {
				continue // it is no file that the program has removed
			}
			n.compared = c.flags.has(flagPartial) && !n.mine && e.isRegular() && (e.size > maxCopiedInput || c.installed)
			n.optional = c.flags.has(flagPartial) && p.unopened[e.path] && e.links == 1 && within(e.path, logDir)
			if e.kind() == unix.S_IFLNK && !c.flags.has(flagPartial) && !p.knows(n) {
				if err := p.checkLink(e.path); err != nil {
					return nil, err
				}
			}
		}
		if err := cmp.Or(p.checkLoaded(n), p.checkBirth(n)); err != nil {
			return nil, err
		}
		if e.pinned && c.flags.letWrite(n.mine) {
			return nil, obstacle(remedyChattr, "%s is immutable or append-only, which a move does not keep", e.path)
		}
		names = append(names, n)
	}
	contested := func(n *name) bool {
		_, held := p.writable[n.inode]
		return n.isPipe() || n.isRegular() && !n.compared && (n.mine || held)
	}
	if !c.exclusive || c.flags.has(flagPartial) && !slices.ContainsFunc(names, contested) {
		return names, nil
	}
	if err := p.checkAlone(c, names); err != nil {
		return nil, err
	}
	return names, nil
}

// knows reports whether the target has a name's file as it is now.
func (p *pass) knows(n *name) bool {
	c := p.files[n.key()]
	return c != nil && p.unchanged(c, n.status)
}

// checkAlone fails if a copy would part the task from another that uses its files.
func (p *pass) checkAlone(c *channel, names []*name) (err error) {
	if p.users == nil {
		p.users = &users{task: p.task, later: p.rounds > 1}
		p.unseen = p.users.lookAtAll(p.pids, p.mounts)
	} else if !p.looked {
		p.unseen = p.users.update(p.pids, p.mounts, p.hurried)
	}
	if p.looked = true; p.unseen != nil {
		return p.unseen
	}
	for _, n := range names {
		if who := p.users.claimant(n.path, n.status, n.mine); who != "" && !n.optional {
			return obstacle(remedyShare, "%s also uses %s", who, n.path)
		}
	}
	if err := p.checkWriters(names); err != nil || c.flags.has(flagPartial) {
		return err
	} else if who := cmp.Or(p.users.mounter(c.path, c.flags), p.users.supplier(c.path)); who != "" {
		return obstacle(remedyShare, "%s also uses %s", who, c.path)
	} else if who := p.users.declarer(c.path); who != "" {
		return obstacle(remedyShare+"; if programs only read them, install them on each host and leave out --volume", "%s also uses %s", who, c.path)
	}
	return nil
}

// leftovers returns the machine's files that the task has taken with it.
func (s *Sender) leftovers() (all []*name) {
	for _, n := range s.names {
		if n.mode == 0 || n.channel.flags.has(flagPrivate) || n.channel.silent || n.channel.offer.asked.Load() {
			continue
		} else if n.channel.flags.letWrite(n.mine) || s.brought[n.path].stamp == stampOf(n.status) { // or it is the machine's own
			all = append(all, n)
		}
	}
	return all
}

func (s *Sender) asSent(n *name) likeness {
	file := likeness{stamp: stampOf(n.status)}
	if c := s.files[n.key()]; c != nil {
		file.digest = c.digest()
	}
	return file
}

func (s *Sender) recordLeftovers() {
	if !s.leaves {
		return
	}
	left := map[string]likeness{}
	for _, n := range s.leftovers() {
		left[n.path] = s.asSent(n)
	}
	// The files must fit their record after a power cut, or a move back is refused. Ignore errors: the task does not need them.
	s.recording.Go(func() { _ = syncPaths(slices.Collect(maps.Keys(left))) })
	last := len(s.history) - 1
	draft, err := s.task.Ledger.draft(record{history: s.history[:last], token: s.history[last], left: left})
	if s.recordErr = errors.Join(s.recordErr, err); err == nil {
		s.recording.Go(func() { s.recordErr = errors.Join(s.recordErr, s.task.Ledger.publish(draft)) })
	}
}

// Stayed ends a move that has aborted.
func (s *Sender) Stayed() error {
	err := s.close()
	if !s.leaves {
		return err
	} else if unwritten := s.task.Ledger.write(record{history: s.history, brought: s.brought}); unwritten != nil { // a target that crashed may have kept the files
		return errors.Join(err, unwritten)
	}
	return errors.Join(err, s.task.Ledger.settle())
}

// Left ends a move after which the task does not run here. If it certainly runs at the target, the temporary files that a
// program had made are removed. All others stay, and a move back replaces them.
func (s *Sender) Left(certainly bool) error {
	s.recording.Wait()
	err := s.task.Ledger.settle()
	var removed []string
	if certainly && !s.leaves {
		err = errors.Join(err, s.dropRecord())
	}
	for _, n := range s.leftovers() {
		temporary := n.use.has(made) && n.isRegular() && (n.channel.inMemory || isTemporary(filepath.Dir(n.path)))
		if certainly && s.leaves && temporary && n.channel.ahead {
			removed = append(removed, n.path)
			err = errors.Join(err, n.channel.at(n.rel, func(at spot) error {
				if now, err := at.stat(); err != nil || !s.asSent(n).fits(at, now) {
					return nil
				}
				return at.remove(false)
			}))
		}
	}
	return errors.Join(err, syncPaths(removed), s.close())
}

// dropRecord spares one that the target has written, since two hosts of one machine have one ledger.
func (s *Sender) dropRecord() error {
	r, err := s.task.Ledger.read()
	if err != nil || slices.Equal(r.history, s.history) {
		return err
	}
	return s.task.Ledger.Drop()
}

func (s *Sender) close() error {
	s.recording.Wait()
	s.LetGo()
	s.watcher.close()
	s.holes.close()
	s.answerer.close()
	err := errors.Join(s.recordErr, s.kernel.close())
	for _, c := range s.channels {
		err = errors.Join(err, c.offer.withdraw())
	}
	return err
}
