package files

import (
	"context"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"perch.example/perch/internal/linux/headroom"
)

// An agent reserves room on one file system, and a task's files may be on any. So for its first round an arrival claims
// room on each, and others that might not fit beside it wait until that has been taken.

func (p *pass) askForRoom(names []*name) {
	for len(names) > 0 {
		c, end := names[0].channel, len(names)
		if next := slices.IndexFunc(names, func(n *name) bool { return n.channel != c }); next >= 0 {
			end = next
		}
		if size := sizeOf(names[:end]); size >= minRoomClaim && !c.silent {
			p.put(c, message{op: opExpect, attrs: attrs{size: int64(size)}})
		}
		names = names[end:]
	}
}

func noRoom(path string, need, free uint64) *Obstacle {
	return obstacle("make room there, as by deleting what the task has left", "%s needs %s, and its file system has %s free", path, humanize.IBytes(need), humanize.IBytes(free))
}

// A need is what an arrival asks of one file system. It certainly takes least, since the machine has none of those files.
type need struct {
	path        string
	least, most uint64
}

// claimRoom claims all that the source has asked for, at once.
func (r *Receiver) claimRoom(ctx context.Context) error {
	if len(r.needs) == 0 {
		return nil
	}
	defer clear(r.needs)
	return r.awaitClaims(ctx, func(others []message) error {
		var ours []message
		for system, n := range r.needs {
			free, err := headroom.Disk(n.path)
			var claimed uint64
			for _, theirs := range others {
				if theirs.op == opExpect && theirs.offset == system {
					claimed += uint64(theirs.size)
				}
			}
			switch {
			case err != nil:
				return err
			case claimed > 0 && claimed+n.most > free:
				return obstacle(remedyRetry, "other tasks that are arriving may take the room for %s", n.path)
			case n.least > free:
				return noRoom(n.path, n.least, free)
			}
			ours = append(ours, message{op: opExpect, path: "room", offset: system, attrs: attrs{size: int64(n.most)}}) // which overlaps no path
		}
		f, err := r.task.Ledger.addClaim(ours)
		if f != nil {
			r.room = append(r.room, f)
		}
		return err
	})
}

func (r *Receiver) addNeed(p *place, size uint64) error {
	if size == 0 || p.disk == nil {
		return nil
	}
	disk, err := fstat(p.disk)
	if err != nil {
		return err
	}
	mounts, err := r.mounts()
	n := r.needs[mounts.systemOf(disk)]
	if has, unread := os.ReadDir(p.path); p.flags.has(flagPrivate) || len(has) == 0 && (unread == nil || os.IsNotExist(unread)) {
		n.least += size
	}
	n.path, n.most = p.stored(), n.most+size
	r.needs[mounts.systemOf(disk)] = n
	return err
}
