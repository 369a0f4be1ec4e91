package driver

import (
	"time"

	"perch.example/perch/internal/store/state"
)

// deletionLines a second are logged at most, since a scheduler may delete thousands. History has them all.
const deletionLines = 100

// deletions paces the lines about deletions.
type deletions struct {
	second          time.Time
	logged, skipped int
}

// logDestruction says who asked for a request that has deleted or lost tasks, or revoked a machine.
func (l *leader) logDestruction(now time.Time, cmd state.Command, o state.Outcome) {
	if _, revokes := cmd.Op().(*state.Revoke); o.Status != state.Committed || o.Count+o.Moving == 0 && !revokes {
		return
	}
	origin := cmd.Origin()
	who := func(more ...any) []any {
		return append(more, "tasks", o.Count, "revision", uint64(o.Revision), "caller", origin.Caller, "request", origin.RequestID, "term", origin.Term)
	}
	switch op := cmd.Op().(type) {
	case *state.SwitchOff:
		l.logger.Warn("tasks lost: stated to be switched off", who("host", op.Host, "rack", op.More.Rack, "hosts", len(op.More.Hosts), "moving", o.Moving)...)
	case *state.RegisterHost:
		l.logger.Warn("tasks lost: their host registered again", who("host", op.Name)...)
	case *state.Revoke:
		l.logger.Warn("a machine is revoked, and its tasks are lost", who("host", op.Name)...)
	case *state.Reopen:
		l.logger.Warn("tasks lost: no host had claimed them at the reopening", who()...)
	case *state.Delete:
		d := &l.deletions
		if now.Sub(d.second) >= time.Second {
			d.second, d.logged = now, 0
		}
		if d.logged == deletionLines {
			d.skipped++
			return
		}
		var first any = op.Tasks[0].ID
		if op.Tasks[0].ID == 0 && len(cmd.Names()) > 0 {
			first = cmd.Names()[0]
		}
		l.logger.Info("tasks deleted", who("first", first, "requests_not_logged", d.skipped)...)
		d.logged, d.skipped = d.logged+1, 0
	}
}
