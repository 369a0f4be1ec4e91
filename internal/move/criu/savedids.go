package criu

import (
	"errors"
	"fmt"
	"math"

	core "github.com/checkpoint-restore/go-criu/v8/crit/images/criu-core"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/trace"
)

// Only a process that can take a connection's user again can be named as its maker. One that has given that user up for
// good is therefore restored with it as its first thread's saved user, which it gives back before it runs.

// A loan is of a user and a group, to a process whose own real, effective and saved ones are all alike.
type loan struct {
	Process           int
	User, Group       uint32
	OwnUser, OwnGroup uint32
}

// planLoans looks at a dumped tree. A thread has one saved user, so a process that has given up several gets the first.
func planLoans(tree Tree, peers []unixPeer) (all []loan, _ error) {
	if len(peers) == 0 {
		return nil, nil
	}
	ids, err := tree.ids(false)
	if err != nil {
		return nil, err
	}
	makers := cast{tree.Root, ids, map[string]*bearer{}}
	byMaker := func(p unixPeer) string { return fmt.Sprint(p.Peer.Process) }
	for _, made := range groupBy(peers, byMaker) {
		for _, p := range made {
			b, err := makers.bearer(p.Peer)
			if err != nil {
				return nil, err
			}
			if b != nil || ids[p.Peer.Process] == 0 {
				continue
			}
			l, err := planLoan(ids[p.Peer.Process], p.Peer)
			if err != nil {
				return nil, err
			}
			if l != nil {
				all = append(all, *l)
				break
			}
		}
	}
	return all, nil
}

// planLoan returns nil if giving it back would change anything else.
func planLoan(pid int, maker identity) (*loan, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return nil, err
	}
	s, err := process.NewStatus()
	if err != nil {
		return nil, err
	}
	alike := func(ids [4]uint64) bool { return ids == [4]uint64{ids[0], ids[0], ids[0], ids[0]} }
	// Linux clears a thread's capabilities as its last user stops being root.
	losesCapabilities := maker.User == 0 && s.UIDs[0] != 0 && s.CapPrm != 0
	if !alike(s.UIDs) || !alike(s.GIDs) || losesCapabilities {
		return nil, nil
	}
	return &loan{maker.Process, maker.User, maker.Group, uint32(s.UIDs[0]), uint32(s.GIDs[0])}, nil
}

// lendIDs edits the images at the target, since one of an older release would never take the loans back.
func lendIDs(images Images, all []loan) error {
	for _, l := range all {
		var entry core.CoreEntry
		magic, err := readImage(images.core(l.Process), &entry)
		if err != nil {
			return err
		}
		credentials := entry.GetThreadCore().GetCreds()
		if credentials == nil {
			return errors.New("CRIU's images lack a process's credentials")
		}
		credentials.Suid, credentials.Sgid = &l.User, &l.Group
		if err := writeImage(images.core(l.Process), magic, &entry); err != nil {
			return err
		}
	}
	return nil
}

// takeBackIDs takes the caller's id for each process of the restored tree.
func takeBackIDs(ids map[int]int, all []loan) error {
	const keep = math.MaxUint32
	for _, l := range all {
		err := trace.VisitCopy(ids[l.Process], func(g trace.Copy) error {
			return g.CallAll(nil, []trace.Call{
				trace.NewCall(unix.SYS_SETRESGID, keep, keep, uint64(l.OwnGroup)),
				trace.NewCall(unix.SYS_SETRESUID, keep, keep, uint64(l.OwnUser)),
			})
		})
		if err != nil {
			return fmt.Errorf("take back the saved user of process %d: %w", l.Process, err)
		}
	}
	return nil
}
