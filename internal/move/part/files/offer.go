package files

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
)

// askEvery is how often each side looks for the other's probe, question or answer.
const askEvery = 50 * time.Millisecond

// An offer is the source's side of a proof.
type offer struct {
	proof
	remote string // the type of the file system, unless that is local
	dir    string // as from [dirOf]
	owner  status // of dir
	bell   *os.File
	asked  atomic.Bool // by a target that has the same directory
}

// newOffer describes a region's root, and changes nothing.
func (p *pass) newOffer(r *region) (o *offer, err error) {
	o = new(offer)
	if o.remote, err = RemoteStorage(r.stored()); err != nil {
		return nil, err
	}
	top, err := r.stat()
	if err != nil {
		return nil, err
	}
	if err := p.kernel.set(); err != nil {
		return nil, err
	}
	o.proof = proof{Dev: top.dev, Ino: top.ino, Born: top.born.Nano(), Kernel: p.kernel.byte}
	if o.Boot, err = bootID(); err != nil || r.flags.has(flagPrivate) {
		return o, err
	}
	mount := p.mounts.of(top)
	at := locate(mount, r.path)
	o.Major, o.Minor, o.Inner, o.Writable = at.major, at.minor, at.path, !isReadOnlyAt(r.path)
	if o.remote != "" {
		o.Handle = serversHandle(r.path, mount)
	}
	o.dir, o.owner, err = dirOf(r.path, top)
	return o, err
}

// makeProbe is for remote storage. If the source may not write there, the target has only the handle to go by.
func (o *offer) makeProbe() {
	name := movePrefix + rand.Text()
	if o.dir != "" && withRights(o.owner, func() error { return os.WriteFile(filepath.Join(o.dir, name), nil, 0o600) }) == nil {
		o.Probe, o.Handle = name, ""
	}
}

// listen lets a target under this kernel say that it shares the files.
func (o *offer) listen(path string) (err error) {
	o.Bell = randomByte()
	o.bell, err = os.OpenFile(path, unix.O_DIRECTORY, 0)
	return err
}

// An answerer lets a target that mounts the source's own disk find that out. It runs beside the rounds, since that target
// holds them up while it waits.
type answerer struct {
	mu      sync.Mutex
	offers  []*offer
	stop    context.CancelFunc // nil until the first offer
	running sync.WaitGroup
}

// answerShare keeps the looking to one part in so many of a core, however many regions there are.
const answerShare = 100

// add gives an offer its question.
func (a *answerer) add(o *offer) {
	if o.dir == "" {
		return
	}
	o.Question = movePrefix + rand.Text()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.offers = append(a.offers, o)
	if a.stop == nil {
		ctx, stop := context.WithCancel(context.Background())
		a.stop = stop
		a.running.Go(func() { a.run(ctx) })
	}
}

func (a *answerer) run(ctx context.Context) {
	for pause := askEvery; wait.For(ctx, pause); {
		began := time.Now()
		a.mu.Lock()
		offers := a.offers
		a.mu.Unlock()
		for _, o := range offers {
			o.answer()
		}
		pause = min(max(askEvery, answerShare*time.Since(began)), probeTimeout/3)
	}
}

func (a *answerer) close() {
	if a.stop != nil {
		a.stop()
	}
	a.running.Wait()
}

// answer opens nothing until there is a question, so a task that watches its files hears nothing.
func (o *offer) answer() {
	if _, err := lstat(filepath.Join(o.dir, o.Question)); err != nil {
		return
	}
	o.asked.Store(true) // first, since the answer lets the move go on
	// Ignore errors: the next look tries again, and a target that gets no answer keeps its doubt.
	_ = root{path: o.dir}.at(filepath.Join(o.Question, o.Question), mkdir)
}

// answered reports whether the target has said that it shares the files.
func (o *offer) answered() bool {
	if o == nil { // as in a survey
		return false
	}
	if asked := o.asked.Load(); asked || o.bell == nil {
		return asked
	}
	rung, _ := isByteLocked(o.bell, o.Bell) // which fails only for a descriptor that is not open
	return rung
}

func (o *offer) withdraw() (err error) {
	if o.bell != nil {
		err = o.bell.Close()
		o.bell = nil
	}
	if o.Probe != "" {
		err = errors.Join(err, withRights(o.owner, func() error { return os.RemoveAll(filepath.Join(o.dir, o.Probe)) }))
	}
	if o.asked.Load() { // in case the target has died with its question open
		err = errors.Join(err, unlessDisplaced(root{path: o.dir}.at(o.Question, removeAll)))
	}
	return err
}
