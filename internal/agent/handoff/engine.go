package handoff

import (
	"errors"
	"time"

	"perch.example/perch/internal/wire"
)

// A fallback is the error of a step whose runtime has another engine, which may succeed where the first has failed.
type fallback interface {
	error
	HasFallback()
}

// causeOf returns the cause of a move whose step has failed: the usual one, unless the error is a fallback.
func causeOf(err error, usual wire.Cause) wire.Cause {
	if _, is := errors.AsType[fallback](err); is {
		return wire.CauseFallback
	}
	return usual
}

// arrivalFailed follows a step of the target's.
func (k *Keeper) arrivalFailed(now time.Time, mv *move, err error) {
	if causeOf(err, 0) == wire.CauseFallback {
		k.giveUp(now, mv, wire.CauseFallback, err.Error())
		return
	}
	k.failed(now, mv.task, err)
}

// Fallback returns, once, why either host has given the task's last move up for another engine. It is empty if neither has.
func (p *Port) Fallback() string {
	why := p.task.fallback
	p.task.fallback = ""
	return why
}

// UsesEngine says what carries an arriving task, for the store.
func (p *Port) UsesEngine(e wire.Engine) {
	if mv := p.task.move; mv != nil {
		mv.engine = wire.Engine{Name: e.Name, NotStandby: clipped(e.NotStandby)}
	}
}
