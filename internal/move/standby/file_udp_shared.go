//go:build amd64

package standby

import (
	"errors"
	"os"
	"slices"

	"perch.example/perch/internal/linux/peek"
	"perch.example/perch/internal/move/part/udpports"
)

// maySharePort is true of a UDP socket that others may be chosen over.
func (r *socketRecord) maySharePort() bool {
	return r.Ends.LocalPort != 0 && r.Options.ReuseAddress+r.Options.ReusePort != 0
}

func (s *Source) placeOf(r *fileRecord) (udpports.Place, error) {
	if r.Socket.Ends.RemotePort != 0 {
		return udpports.Connected, nil
	}
	return s.tree.company().ports.Place(s.fileAt(r), s.hasTargetOf08())
}

// foresee spares the freeze the search for this host's keys.
func (*udpSocket) foresee(s *Source, r *fileRecord) error {
	if r.Socket.maySharePort() && r.Socket.Options.ReusePort != 0 && s.hasTargetOf08() && !s.tree.isTrial {
		udpports.Prepare()
	}
	return nil
}

// sharedPortKind binds such sockets in their sources' order, whichever processes have them. descriptorKind has sent their places.
type sharedPortKind struct{}

func (sharedPortKind) sendAll(*SourceTree) error { return nil }

func (sharedPortKind) receiveAll(tree *StandbyTree) error {
	type waiting struct {
		holder *Standby
		fd     int
		*udpSocket
	}
	var all []waiting
	for i := 0; i < len(tree.all) && tree.frozen; i++ {
		for _, d := range tree.all[i].descriptors.message.Descriptors {
			if u, isUDP := d.File.(*udpSocket); isUDP && u.Place != nil {
				all = append(all, waiting{tree.all[i], d.FD, u})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b waiting) int { return udpports.Compare(*a.Place, *b.Place) })
	for _, w := range all {
		if err := borrow(w.holder.pidfd, w.fd, func(own int) error { return w.start(w.fd, own) }); err != nil {
			return err
		}
	}
	bound := udpports.Tally{}
	for _, w := range all { // Only now, since queues are filled by the kernel's own choice.
		if !bound.Completes(*w.Place) {
			continue
		}
		if err := borrow(w.holder.pidfd, w.fd, func(own int) error { return tree.engine.steer(own, *w.Place.Keys) }); err != nil {
			return err
		}
	}
	return nil
}

// steer takes one of the mover's own descriptors.
func (e *Engine) steer(own int, keys udpports.Keys) error {
	records, err := peek.OfProcess[fileRecord](e.files, os.Getpid())
	if err != nil {
		return err
	}
	at := slices.IndexFunc(records, func(r fileRecord) bool { return r.fd() == own })
	if at < 0 {
		return errors.New("the mover cannot find its copy of a UDP socket")
	}
	return udpports.Steer(own, e.probe.ThreadAt(0).FileAt(records[at].Address), keys)
}
