package files

import (
	"cmp"
	"context"
	"errors"
	"hash/crc32"
	"io"
	"path/filepath"
	"slices"
	"sync"

	"perch.example/perch/internal/base/packed"
	"perch.example/perch/internal/linux/headroom"
	"perch.example/perch/internal/linux/inodes"
)

// A Survey tells beforehand what moving a task's files would take.
type Survey struct {
	// Size is what a target that shares nothing but remote storage needs, if it has the files that the task only reads.
	Size
	// OtherDisk is the part of Disk that is not on the ledger's file system.
	OtherDisk uint64
	// Names counts those that a move would list.
	Names int
	// Paths are the first of those among the machine's files that the task may write.
	Paths []string
	// Obstacles hold for every target.
	Obstacles []*Obstacle
	// Needs is for [CheckTarget].
	Needs []byte
}

// A claim is a path that a target must share, or else have free. With a refusal, it must share it.
type claim struct {
	path    string
	inode   // of the directory that holds it, which outlasts a rename; with a refusal, its own
	size    int64
	refusal Obstacle
	// room says that it asks for size bytes on the path's file system, and has the path's own inode. Its remedy is then
	// an encoded outline, which 0.5 ignores.
	room bool
}

// weight puts first what is likeliest to be in the way. Hosts mostly have the same system.
func (c claim) weight() int {
	switch {
	case !c.room:
		return 1
	case c.size == 0 && isSystems(c.path):
		return 0
	}
	return 2
}

// minRoomClaim lets small regions move to a crowded disk.
const minRoomClaim = 1 << 20

// maxPaths is more than a report to the store has room for.
const maxPaths = 64

// Look surveys a running task's files, and changes nothing. Needs gets as many claims as fit in maxNeeds bytes, the
// weightiest first. A move checks them all before the freeze.
func Look(ctx context.Context, task Task, maxNeeds int) (survey Survey, err error) {
	inodes.Load() // A mover's first task is mostly a check, after which it would have to read the kernel's types again.
	p, regions, err := NewSender(task).begin(ctx, newEncoder(io.Discard), false)
	if o, ok := errors.AsType[*Obstacle](err); ok {
		return Survey{Obstacles: []*Obstacle{o}}, nil
	} else if err != nil {
		return survey, err
	}
	var claims []claim
	for _, r := range regions {
		found, err := p.survey(r, &survey)
		if err := cmp.Or(context.Cause(ctx), unlessDisplaced(err)); err != nil {
			return survey, err
		}
		claims = append(claims, found...)
	}
	if len(claims) == 0 {
		return survey, nil
	}
	slices.SortStableFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(len(b.refusal.Reason), len(a.refusal.Reason)), cmp.Compare(b.weight(), a.weight()), cmp.Compare(b.size, a.size))
	})
	boot, err := bootID()
	survey.Needs = packed.AppendUints(nil, uint64(crc32.ChecksumIEEE([]byte(boot))))
	for _, c := range claims {
		more := appendString(appendString(appendString(packed.AppendUints(survey.Needs, c.dev, c.ino, uint64(c.size)), c.path), c.refusal.Reason), c.refusal.Remedy)
		if more = packed.AppendBools(more, c.room); len(more) <= maxNeeds {
			survey.Needs = more
		}
	}
	return survey, err
}

func (p *pass) survey(r *region, survey *Survey) (claims []claim, err error) {
	top, err := lstat(r.path)
	private := r.flags.has(flagPrivate)
	if err != nil {
		return nil, err
	}
	if remote, err := RemoteStorage(r.stored()); err != nil || remote != "" { // of which only a move can prove anything
		if err == nil && private {
			survey.Obstacles = append(survey.Obstacles, remotePrivate(r.path, remote))
		}
		return nil, err
	}
	if r.flags.has(flagKeyed) { // whose path at the target only a move has
		return nil, nil
	}
	if r.refusal != nil {
		return []claim{{r.given, top.inode, 0, *r.refusal, false}}, nil
	}
	names, err := p.list(&channel{region: r})
	if o, ok := errors.AsType[*Obstacle](err); ok && private {
		survey.Obstacles = append(survey.Obstacles, o)
		return nil, nil
	} else if ok {
		return []claim{{r.given, top.inode, 0, *o, false}}, nil
	}
	survey.Names += len(names)
	sent := slices.DeleteFunc(slices.Clone(names), func(n *name) bool { // the target may have its own
		return !private && !n.mine && r.flags&(flagReadOnly|flagPartial) != 0
	})
	size := sizeOf(sent)
	if steps := journalSize(sent); steps >= minRoomClaim && (r.exclusive || !private) { // as in [place.journalled]
		survey.Disk += steps
	}
	if stored := r.stored(); inMemory(stored) {
		survey.Memory += size
	} else if survey.Disk += size; size >= minRoomClaim {
		if mount, other := p.otherDisk(stored); other {
			survey.OtherDisk += size
			if private { // whose place only the target's runtime knows
				claims = append(claims, claim{path: mount.path, inode: mount.inode, size: int64(size), room: true})
			}
		}
	}
	own := func(path string) { survey.Paths = append(survey.Paths, path)[:min(len(survey.Paths)+1, maxPaths)] }
	if !private && r.flags.letWrite(false) {
		own(r.given)
	}
	dirs := map[string]status{}
	for _, n := range names {
		if !private && n.mine && n.isRegular() {
			if r.flags.has(flagPartial) {
				own(n.path)
			}
			dir := filepath.Dir(n.path)
			if _, known := dirs[dir]; !known {
				dirs[dir], _ = lstat(dir)
			}
			claims = append(claims, claim{path: filepath.Join(r.given, n.rel), inode: dirs[dir].inode, size: n.size})
		}
	}
	if size < minRoomClaim {
		size = 0
	}
	if outline := p.outline(r, names); !private && (size > 0 || outline != nil) {
		claims = append(claims, claim{path: r.given, inode: top.inode, size: int64(size), refusal: Obstacle{Remedy: string(outline)}, room: true})
	}
	return claims, err
}

// journalSize estimates what the arrival of some names takes on the ledger's file system.
func journalSize(names []*name) (total uint64) {
	const steps, perStep, hiddenName = 6, 40, len(hiddenPrefix) + 27
	for _, n := range names { // a file's steps have its hidden path five times, and its own twice
		total += uint64(steps*perStep + 5*(len(filepath.Dir(n.path))+hiddenName) + 2*len(n.path))
	}
	return total
}

// otherDisk returns the root of a path's mount, if that is certainly of another file system than the ledger's.
func (p *pass) otherDisk(path string) (mount entry, other bool) {
	s, err := stat(path)
	dir, _ := resolve(p.task.Ledger.dir())
	_, ledger, ledgerErr := nearest(dir)
	if mount.path = p.mounts.of(s).Mountpoint; err == nil {
		mount.status, err = stat(mount.path)
	}
	return mount, err == nil && ledgerErr == nil && p.mounts.systemOf(s) != p.mounts.systemOf(ledger)
}

// eachClaim visits those among a survey's needs that this machine does not share, each with its path here. It passes over
// remote storage, which may be the source's disk.
func eachClaim(needs []byte, visit func(c claim, path string)) error {
	if len(needs) == 0 {
		return nil
	}
	boot, err := bootID()
	r := packed.NewReader(needs)
	sameKernel := r.Uint() == uint64(crc32.ChecksumIEEE([]byte(boot)))
	for r.Len() > 0 && r.Err() == nil {
		c := claim{inode: inode{r.Uint(), r.Uint()}, size: int64(r.Uint()), path: string(r.Blob()), refusal: Obstacle{string(r.Blob()), string(r.Blob())}, room: r.Bool()}
		path, _ := resolve(c.path)
		proved, _ := lstat(path)
		if c.refusal.Reason == "" && !c.room {
			proved, _ = lstat(filepath.Dir(path))
		}
		if r.Err() != nil || sameKernel && proved.inode == c.inode {
			continue
		}
		remote, unknown := RemoteStorage(path)
		if err = errors.Join(err, unknown); remote == "" && unknown == nil {
			visit(c, path)
		}
	}
	return errors.Join(err, r.Err())
}

// CheckTarget returns what on this machine is certainly in the way of the task whose survey had those needs.
func CheckTarget(task Task, needs []byte) (obstacles []*Obstacle, err error) {
	if len(needs) == 0 {
		return nil, nil
	}
	ledger, receiver := task.Ledger, NewReceiver(task)
	receiver.mounts = sync.OnceValues(readMounts)
	record, err := ledger.read()
	arriving, _ := lstat(string(ledger) + journalSuffix) // then what is there may be its own, from a move that is ending
	unread := eachClaim(needs, func(c claim, path string) {
		switch there, missing := lstat(path); {
		case c.room:
			if c.refusal.Remedy != "" {
				unfit := receiver.foresee(path, []byte(c.refusal.Remedy))
				if o, is := errors.AsType[*Obstacle](unfit); is {
					obstacles, unfit = append(obstacles, o), nil
				}
				err = errors.Join(err, unfit)
			}
			// Files that the task has left here would be replaced.
			if free, err := headroom.Disk(c.path); err == nil && free < uint64(c.size) && len(record.left) == 0 {
				obstacles = append(obstacles, noRoom(c.path, uint64(c.size), free))
			}
		case c.refusal.Reason != "":
			obstacles = append(obstacles, &c.refusal)
		case missing == nil && there.size != 0 && there.size != c.size && record.left[path].stamp != stampOf(there) && arriving.mode == 0:
			obstacles = append(obstacles, occupied(c.path))
		}
	})
	return obstacles, errors.Join(err, unread)
}

// Demands returns what the task whose survey had those needs would take of this machine's file systems. If there are any,
// the first is of the one that has dataDir.
func Demands(needs []byte, dataDir string) ([]headroom.Demand, error) {
	var claims []claim
	if err := eachClaim(needs, func(c claim, path string) {
		if c.room && c.size > 0 {
			claims = append(claims, claim{path: path, size: c.size})
		}
	}); err != nil || len(claims) == 0 {
		return nil, err
	}
	mounts, err := readMounts()
	if err != nil {
		return nil, err
	}
	if dataDir, err = resolve(dataDir); err != nil {
		return nil, err
	}
	var all []headroom.Demand
	for _, c := range slices.Insert(claims, 0, claim{path: dataDir}) {
		path, there, err := nearest(c.path)
		if err != nil {
			return nil, err
		}
		device := mounts.systemOf(there)
		if i := slices.IndexFunc(all, func(d headroom.Demand) bool { return d.Device == device }); i >= 0 {
			all[i].Need += uint64(c.size)
			continue
		}
		free, err := headroom.Disk(path)
		if err != nil {
			return nil, err
		}
		all = append(all, headroom.Demand{Device: device, Need: uint64(c.size), Free: free})
	}
	all[0].Device = headroom.RoomDevice
	return all, nil
}
