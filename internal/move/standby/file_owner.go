//go:build amd64

package standby

import (
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/sockets"
)

// An ownerRecord says who gets a file's SIGIO and SIGURG. nginx's first process gets those of its workers' channels.
type ownerRecord struct {
	Identity uint64 `kernel:"f_owner.pid"`
	Type     uint64 `kernel:"f_owner.pid_type"`
	Signal   uint64 `kernel:"f_owner.signum"`
}

// A signalOwner is a struct f_owner_ex, and is zero for a file without one.
type signalOwner struct{ Type, ID int32 }

// mayBeAsync is true of a socket whose signal is SIGIO. Any other signal would tell the number that the descriptor once had.
func (r *fileRecord) mayBeAsync() bool { return r.Magic == unix.SOCKFS_MAGIC && r.Signals.Signal == 0 }

// signalOwnerOf is for a frozen source. It leaves any owner but a process of the tree, or its group, for the witness to refuse.
func (s *Source) signalOwnerOf(r *fileRecord) signalOwner {
	if r.Signals.Identity == 0 {
		return signalOwner{}
	}
	at := slices.IndexFunc(s.tree.all, func(other *Source) bool { return other.relative.kin.Identity == r.Signals.Identity })
	if at < 0 {
		return signalOwner{}
	}
	return signalOwner{int32(r.Signals.Type), int32(s.tree.all[at].relative.id())} // The call numbers its types as the kernel does.
}

// giveSignalOwners follows every process's fills, which would otherwise send those signals.
func giveSignalOwners(t *Standby, all []descriptor) error {
	for i := range all {
		d := &all[i]
		if d.SignalOwner.ID == 0 {
			continue
		}
		if err := t.stub.run(t.pid); err != nil { // Those are the fills' calls.
			return err
		}
		if _, err := t.stub.call(t.threadLike(d.Opener), unix.SYS_FCNTL, uint64(d.FD), unix.F_SETOWN_EX, t.stub.place(bytesOf(&d.SignalOwner))); err != nil {
			return err
		}
	}
	return nil
}

// turnWritersAway follows every process's fills too, since only a Unix socket with data in its peer's queue can lack room.
func turnWritersAway(t *Standby, all []descriptor) error {
	for i := range all {
		d := &all[i]
		if u, isUnix := d.File.(*unixSocket); !isUnix || !u.AwaitsRoom {
			continue
		}
		if err := t.stub.run(t.pid); err != nil {
			return err
		}
		if err := borrow(t.pidfd, d.FD, sockets.TurnWriterAway); err != nil {
			return refuse("descriptor %d is a Unix socket with O_ASYNC: %v", d.FD, err)
		}
	}
	return nil
}
