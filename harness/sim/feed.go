package sim

import (
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/mapping/feed/feednet"
	"perch.example/perch/internal/router"
)

// A feedServer stands in for feednet.Server, on a replica or a router.
type feedServer struct {
	node       *node
	source     feed.Source
	catchingUp bool
	followers  []*feedCall
}

type feedCall struct {
	id    router.Call
	core  *router.Core
	down  *pipe
	after addr.Revision
}

func (s *feedServer) notify() {
	s.followers = slices.DeleteFunc(s.followers, func(c *feedCall) bool { return c.down.closed })
	for _, c := range s.followers {
		s.send(c)
	}
}

func (s *feedServer) heartbeat(c *feedCall) {
	if !c.down.closed && s.send(c) {
		s.node.after(feednet.Heartbeat, func(time.Time) { s.heartbeat(c) })
	}
}

func (s *feedServer) send(c *feedCall) bool {
	changes, head, ok := s.source.Changes(nil, c.after, 1<<20)
	if !ok {
		c.down.send(func(now time.Time) { c.core.Failed(now, c.id, feed.ErrBehind) })
		return false
	}
	changes, err := feed.DecodeChanges(nil, feed.AppendChanges(nil, changes))
	must(err)
	c.after += addr.Revision(len(changes))
	batch := feed.Batch{Store: s.source.StoreID(), Changes: changes, Head: head, CatchingUp: s.catchingUp}
	c.down.send(func(now time.Time) { c.core.Batch(now, c.id, batch) })
	return true
}
