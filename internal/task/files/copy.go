package files

import (
	"cmp"
	"context"
	"io"

	"golang.org/x/sync/errgroup"
)

// Copy makes one Own tree of this machine's match another, which nothing changes meanwhile. It is for a task that starts
// afresh, so it leaves out sockets, whose names that would find in use.
func Copy(ctx context.Context, from, to Tree) error {
	taskOf := func(t Tree) Task {
		t.Key, t.Kind = "copy", Own
		const none = "/proc/none/none" // private trees leave no record
		return Task{Ledger: none, Cold: true, Trees: func() ([]Tree, error) { return []Tree{t}, nil }, Processes: func() ([]int, error) { return nil, nil }}
	}
	sender, receiver := NewSender(taskOf(from)), NewReceiver(taskOf(to))
	sender.dropsSockets, receiver.mounted = true, true
	in, out := io.Pipe()
	var sending errgroup.Group
	sending.Go(func() error { return out.CloseWithError(sender.Send(ctx, out)) })
	err := receiver.Receive(ctx, in, true)
	return cmp.Or(err, in.Close(), sending.Wait(), sender.close(), receiver.close())
}

// mayBeMountedOn reports whether a file may be the point of a container's mount, which would go with it.
func (r *Receiver) mayBeMountedOn(s spot) bool {
	if !r.mounted {
		return false
	}
	now, err := s.stat()
	return err == nil && now.isRegular() && now.links == 1
}
