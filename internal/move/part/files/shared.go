package files

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"perch.example/perch/internal/base/wait"
)

// These judge a [proof] at the target. A place is shared, or is proved to be another than the source's, or else has a
// doubt. Only the second is ever changed.

// A network file system that caches may show a new name late. These bound the wait for one, which comes before a refusal
// or a comparison.
const probeTimeout, probeTimeoutInFreeze = 3 * time.Second, 250 * time.Millisecond

const remedyPrivate = "keep the runtime's storage on a local disk, and give the container shared files as a bind mount"

func remotePrivate(path, fsType string) *Obstacle {
	return obstacle(remedyPrivate, "the container's own files at %s are on %s storage, where a move cannot tell two hosts' copies apart", path, fsType)
}

// ofThisKernel reports whether the source certainly runs under this kernel. Release 0.6 gives only its boot id.
func (p proof) ofThisKernel() (bool, error) {
	boot, err := bootID()
	if err != nil || boot != p.Boot {
		return false, err
	}
	if p.Kernel == 0 {
		return true, nil
	}
	return hasKernelMark(p.Kernel)
}

// judgePrivate fails unless a tree that the runtime has just made is another than the source's. The source would delete
// what is shared, and so would an abort.
func (p *place) judgePrivate() error {
	remote, err := RemoteStorage(p.stored())
	if err != nil {
		return err
	}
	if remote != "" {
		return remotePrivate(p.path, remote)
	}
	top, err := stat(p.path)
	if err != nil || top.inode != (inode{p.proof.Dev, p.proof.Ino}) {
		return unlessDisplaced(err)
	}
	if same, err := p.proof.ofThisKernel(); err != nil || !same {
		return err
	}
	return obstacle("give each host's runtime storage of its own", "both hosts keep the container's own files in one %s", p.path)
}

// locateShared finds a Shared tree. Unless that proves to be the source's, the source's refusal ends the move.
func (r *Receiver) locateShared(ctx context.Context, p *place) error {
	if r.task.Trees == nil {
		return errors.New("a program has no volume of a runtime's")
	}
	trees, err := r.trees()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(trees, func(t Tree) bool { return t.Key == p.given && t.Kind == Shared })
	if i < 0 {
		return fmt.Errorf("the target has not mounted the container's volume %.200q", p.given)
	}
	if p.root, err = trees[i].root(); err != nil {
		return err
	}
	return r.judge(ctx, p)
}

// judge finds whether a place among the machine's files is shared, or in doubt.
func (r *Receiver) judge(ctx context.Context, p *place) error {
	remote, err := RemoteStorage(p.path)
	if err != nil {
		return err
	}
	found, top, err := nearest(p.path)
	if err != nil {
		return err
	}
	oneKernel, err := p.proof.ofThisKernel()
	if err != nil {
		return err
	}
	exists := found == p.path
	oneNumber := exists && top.inode == inode{p.proof.Dev, p.proof.Ino}
	if oneKernel && oneNumber {
		return errors.Join(p.share(), r.ring(p, top))
	}
	if exists {
		seen, err := r.seesProbe(ctx, p, top)
		if err != nil {
			return err
		}
		if seen {
			return p.share()
		}
	}
	boot, err := bootID()
	switch {
	case err != nil:
		return err
	case remote != "":
		p.doubt = obstacle(remedyMount, "the target has %s on %s storage, and cannot prove whether that is the source's", p.given, remote)
		p.mayAsk = exists
	case oneNumber && boot == p.proof.Boot && top.born.Nano() == p.proof.Born: // or the source has just ended, and its mark with it
		p.doubt = obstacle("reboot one of them", "the hosts seem to be clones of one running machine, so the target cannot prove whether its %s is the source's", p.given)
	case boot == p.proof.Boot: // A source that has just died has no mark, and its files must still be spared.
		return r.judgeOverlap(p, top, oneKernel)
	}
	return nil
}

// judgeOverlap doubts a place that lies in the source's region, or around it, if both hosts have one boot id. top is the nearest
// file. Clones have all their paths at equal locations, so an equal location counts only if the hosts certainly have one kernel.
func (r *Receiver) judgeOverlap(p *place, top status, oneKernel bool) error {
	if p.proof.Inner == "" {
		return nil
	}
	mounts, err := r.mounts()
	if err != nil {
		return err
	}
	ours, theirs := locate(mounts.of(top), p.path), location{system{p.proof.Major, p.proof.Minor}, p.proof.Inner}
	switch {
	case ours == theirs && oneKernel:
		p.doubt = obstacle(remedyRetry, "the hosts share %s, and it was replaced during the move", p.given)
	case ours != theirs && !p.flags.has(flagPartial) && (ours.within(theirs) || theirs.within(ours)):
		p.doubt = obstacle(remedyMount, "one host's %s lies inside the other's", p.given)
	}
	return nil
}

// share notes that a place is the source's own.
func (p *place) share() error {
	p.shared, p.doubt = true, nil
	if p.proof.Writable && p.flags.letWrite(false) && isReadOnlyAt(p.path) {
		return obstacle("mount it for writing, or choose another host", "the hosts share %s, but the target has it read-only", p.given)
	}
	return nil
}

// ring tells a source under this kernel that a place is shared, until the arrival ends.
func (r *Receiver) ring(p *place, top status) error {
	if p.proof.Bell <= 0 {
		return nil
	}
	dir, err := os.Open(bellDir(p.path, top))
	if err != nil {
		return err
	}
	r.bells = append(r.bells, dir)
	return lockByte(dir, p.proof.Bell)
}

func bellDir(path string, s status) string {
	if s.isDir() {
		return path
	}
	return filepath.Dir(path)
}

// seesProbe reports whether a place is on the source's remote storage.
func (r *Receiver) seesProbe(ctx context.Context, p *place, top status) (bool, error) {
	if p.proof.Handle != "" {
		mounts, err := r.mounts()
		return err == nil && p.proof.Handle == serversHandle(p.path, mounts.of(top)), err
	}
	if !isMoves(p.proof.Probe) {
		return false, nil
	}
	dir, owner, err := dirOf(p.path, top)
	if err != nil || dir == "" {
		return false, err
	}
	return r.awaitName(ctx, dir, owner, p.proof.Probe), nil
}

// awaitName reports whether a directory comes to have a name. It also lists the directory, since a client may remember
// for long that it has looked for the name in vain.
func (r *Receiver) awaitName(ctx context.Context, dir string, owner status, name string) bool {
	look := func() error {
		if _, err := lstat(filepath.Join(dir, name)); !absent(err) {
			return err
		}
		all, err := os.ReadDir(dir)
		if err == nil && !slices.ContainsFunc(all, func(e os.DirEntry) bool { return e.Name() == name }) {
			return os.ErrNotExist
		}
		return err
	}
	end := time.Now().Add(probeTimeout)
	if r.final {
		end = time.Now().Add(probeTimeoutInFreeze)
	}
	for withRights(owner, look) != nil {
		if time.Now().After(end) || !wait.For(ctx, askEvery) {
			return false
		}
	}
	return true
}

// ask finds whether a place on remote storage is a directory of the source's own disk. It asks only once.
func (r *Receiver) ask(ctx context.Context, p *place) error {
	name := p.proof.Question
	if !p.mayAsk || !isMoves(name) {
		return nil
	}
	p.mayAsk = false
	top, err := lstat(p.path)
	if err != nil {
		return err
	}
	dir, owner, err := dirOf(p.path, top)
	if err != nil || dir == "" {
		return err
	}
	question := filepath.Join(dir, name)
	if withRights(owner, func() error { return os.Mkdir(question, 0o700) }) != nil {
		return nil // as on a read-only share, and the doubt stays
	}
	answered := r.awaitName(ctx, question, owner, name)
	err = withRights(owner, func() error { return os.RemoveAll(question) })
	if !answered {
		return err
	}
	return p.share() // and the source removes a question that is left
}

// settleDoubt comes before each message about a place in doubt. It fails if the task may write there, unless the place
// turns out to be shared. What the task only reads can be compared, whosever it is.
func (r *Receiver) settleDoubt(ctx context.Context, p *place, m message) error {
	writes := p.flags.letWrite(m.flags.has(flagMine))
	if writes || m.op == opRefuse || !p.flags.has(flagPartial) {
		if err := r.ask(ctx, p); err != nil {
			return err
		}
	}
	if writes && m.op != opRefuse {
		return p.checkProved()
	}
	return nil
}

// checkProved comes before each change to a place.
func (p *place) checkProved() error {
	if p.doubt != nil {
		return p.doubt
	}
	return nil
}
