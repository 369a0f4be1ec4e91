package feed

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/table"
	"perch.example/perch/internal/wire"
)

// Account answers a trace's question about a task. It is valid until the next Apply.
func (s *State) Account(q *wire.Query, standing wire.Standing) *wire.Account {
	known, status := s.table.Get(q.Task)
	missing := s.table.Missing(q.Task)
	if missing {
		known, status = addr.Mapping{ID: q.Task}, table.Unissued
	}
	move, _ := s.Move(q.Task)
	return &wire.Account{
		Nonce: q.Nonce, Standing: standing, Revision: s.revision, Known: known, Deleted: status == table.Deleted,
		Target: move.Target, Presence: wire.TaskAbsent, Routers: s.routers,
		Unknown: missing || status == table.Present && s.Unclaimed(known),
	}
}
