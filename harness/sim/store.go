package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/vfs"
	"perch.example/perch/internal/store"
	"perch.example/perch/internal/store/replica"
	"perch.example/perch/internal/store/state"
)

var errDisk = errors.New("the disk fails")

// A storeNode runs a replica of the store, as store.Store does.
type storeNode struct {
	*node
	core *store.Core
	feed feedServer
	seen addr.Revision

	data, runtime *vfs.Mem
	boots         int
	backups       []*vfs.Mem
	jobs          []*func() // disk work that has yet to run
	// spoiled is set from the loss of its disk until it serves again.
	spoiled bool
	// peers, if set, are the replicas of another store than the world's.
	peers []addr.Locator
	// replaced is set for one whose history is no longer the world's.
	replaced bool

	// What has ever been durable here: the commits of moves, with their places in the log, and snapshots.
	saved       map[addr.Revision]uint64
	snapshotted uint64
}

// format gives the replica the disk of a new cluster, or an empty one if it is to join later.
func (s *storeNode) format() {
	s.data, s.runtime, s.saved = new(vfs.Mem), new(vfs.Mem), map[addr.Revision]uint64{}
	founders := s.w.stores[:cmp.Or(s.w.founders, len(s.w.stores))]
	if !slices.Contains(founders, s) {
		return
	}
	must(replica.Init(replica.InitConfig{Members: locatorsOf(founders), Data: s.data, Snapshot: state.Founded().Snapshot()}))
}

func (s *storeNode) start() {
	if s.up {
		return
	}
	w := s.w
	w.note(s.node, "STARTED")
	peers := s.peers
	if peers == nil {
		peers = locatorsOf(w.stores)
	}
	var err error
	s.core, err = store.NewCore(s.now(), store.CoreConfig{
		Sender: s.node,
		CoreConfig: replica.CoreConfig{
			Self: s.locator, Peers: peers, SnapshotBytes: w.snapshotBytes,
			Data: replica.Observe(s.data, s.synced), Runtime: s.runtime, Boot: fmt.Sprint("boot", s.boots),
			Rand: s.newRand(), Logger: s.logger(),
		},
	}, (*storeEnv)(s))
	must(err)
	s.up, s.logic, s.receiveLog, s.settled = true, s.core, s.core.Replica.Receive, s.review
	s.feed, s.seen = feedServer{node: s.node, source: s.core, catchingUp: true}, 0
	s.settle()
}

// storeEnv implements replica.Env.
type storeEnv storeNode

func (s *storeEnv) Send(to addr.Locator, message []byte) { s.sendLog(to, message) }

func (s *storeEnv) Go(work func(), done func(time.Time)) {
	s.jobs = append(s.jobs, &work)
	s.after(s.w.upTo(s.w.diskTime), func(time.Time) {
		s.jobs = slices.DeleteFunc(s.jobs, func(job *func()) bool { return job == &work })
		work()
		s.after(s.w.upTo(s.w.diskTime/4), done)
	})
}

func (s *storeNode) synced(entries []replica.Entry) {
	for _, e := range entries {
		for _, move := range state.Commits(e.Command) {
			if s.saved[move] == 0 {
				s.saved[move] = e.Index
			}
		}
	}
}

func (s *storeNode) review() {
	if s.replaced {
		return
	}
	w, serving, revision := s.w, s.core.Replica.State().Serving, s.core.Machine.Feed().Revision()
	if s.core.Machine.Rewound() {
		serving = false // it shows nothing
	}
	if s.core.Machine.Timeline() > w.truth.Timeline() {
		if !serving {
			return
		}
		w.branch(s)
	}
	if !serving && !s.feed.catchingUp && revision > s.seen && !s.core.Machine.Rewound() { // it has just applied its own removal
		w.shown(s, w.explain(s))
	}
	switch {
	case revision == s.seen && serving != s.feed.catchingUp:
		return
	case !serving && revision > w.truth.Revision():
		w.tentative = append(w.tentative, w.explain(s))
	case serving:
		changes, kept := s.core.Machine.Log().Read(nil, s.seen, math.MaxInt)
		if !kept || s.feed.catchingUp {
			changes = w.explain(s)
		} else if revision < s.seen {
			w.fail(CommitsSurvive, "%v goes back from revision %d to %d", s, s.seen, revision)
		}
		w.shown(s, changes)
		s.spoiled = false
	}
	s.seen, s.feed.catchingUp = revision, !serving
	s.feed.notify()
}

func (s *storeNode) leads() bool { return s.working() && s.core.Replica.State().Leading }

// leader returns the working replica that leads in the highest term, or nil.
func (w *world) leader() *storeNode {
	var best *storeNode
	for _, s := range w.stores {
		if s.leads() && (best == nil || s.core.Replica.State().Term > best.core.Replica.State().Term) {
			best = s
		}
	}
	return best
}

// crash kills the process, perhaps in the middle of a write. Loss of power also takes the runtime directory,
// and a random part of what was not synced.
func (s *storeNode) crash(power bool, disk diskFate) {
	w := s.w
	w.note(s.node, "CRASHED, power lost: %v, disk %v", power, disk)
	s.halt()
	s.data.Fail(w.rand.IntN(8), errDisk)
	for _, work := range s.jobs {
		(*work)()
	}
	s.data.Fail(0, nil)
	if s.jobs = nil; power {
		s.data, s.runtime = s.data.PowerLoss(w.rand), new(vfs.Mem)
		s.boots++
	}
	if disk == goodDisk {
		return
	}
	s.readSnapshot()
	s.data, s.spoiled = new(vfs.Mem), true
	if disk == oldDisk && len(s.backups) > 0 {
		s.data = pick(w, s.backups...).Clone()
	}
	w.stats.BadDisks++
}

func (s *storeNode) backUp() { s.backups = append(s.backups, s.data.Clone()) }

// maySpoil reports whether the store is meant to survive the loss of this disk too.
func (w *world) maySpoil(s *storeNode) bool {
	spoiled := 0
	for _, other := range w.stores {
		if other.spoiled || other == s {
			spoiled++
		}
	}
	return spoiled <= (w.voters()-1)/2
}

// failDisk makes writes fail, until an operator repairs the disk and restarts the replica.
func (s *storeNode) failDisk() {
	if !s.up {
		return
	}
	s.w.note(s.node, "DISK FAILS")
	s.data.Fail(s.w.rand.IntN(4), errDisk)
	life := s.life
	s.w.lasting(func() {
		if s.life == life {
			s.crash(s.w.chance(0.5), goodDisk)
			s.start()
		}
	})
}

func (s *storeNode) readSnapshot() {
	log, _ := replica.ReadLog(s.data) // what is whole counts
	s.snapshotted = max(s.snapshotted, log.SnapshotIndex)
}

// checkMajority is called as a move's commit is first shown to anyone.
func (w *world) checkMajority(move addr.Revision) {
	var index uint64
	holders := 0
	for _, s := range w.stores {
		if at := s.saved[move]; at != 0 {
			index = max(index, at)
			holders++
		}
	}
	// A commit that few had saved spreads as a snapshot when the store starts again from the best log.
	for _, s := range w.stores {
		if holders <= w.voters()/2 && index != 0 && s.saved[move] == 0 {
			if s.readSnapshot(); s.snapshotted >= index {
				holders++
			}
		}
	}
	if holders <= w.voters()/2 {
		w.fail(Majority, "move %d is committed, and %d of %d replicas have saved it", move, holders, w.voters())
	}
}
