package criu

import (
	"errors"
	"reflect"
	"time"

	"perch.example/perch/internal/base/stamp"
	"perch.example/perch/internal/net/netrules"
	"perch.example/perch/mover"
)

// A task's outskirts are what only its operator can change, unless it has the capability: its network's settings and rules,
// its limits, and which containers share its namespace. Reading them takes longer than all the rest of a standby's freeze.
// Stopping the task does not stop its operator, so they are read just before the freeze wherever that is as exact.

// outskirts are a source's last reading.
type outskirts struct {
	rules netrules.Rules
	// sentAt is zero unless the rules have been sent ahead.
	sentAt time.Time
}

// freshOutskirts bounds the time from that reading to the freeze. It is less than a dump by CRIU can take.
const freshOutskirts = 100 * time.Millisecond

func (p *Pipeline) readOutskirts(t mover.Task) (rules netrules.Rules, err error) {
	defer stamp.At("source: outskirts read")
	err = atOnce(
		func() error { return p.workload.(standbyHost).checkUnchanged(t) },
		func() error { return p.inNetwork(t, func() error { return p.checkSettings(t) }) },
		func() (err error) {
			rules, err = p.readRules(t)
			return err
		},
	)
	return rules, err
}

// sendOutskirtsAhead comes at the task's turn to freeze, while its rounds go on.
func (p *Pipeline) sendOutskirtsAhead(t mover.Task, out *sender) error {
	p.outskirts = outskirts{}
	if p.departures == nil || p.workload.(standbyHost).isPrivileged() {
		return nil
	}
	rules, err := p.readOutskirts(t)
	if err != nil || len(rules.Firewall) > 0 { // which may track connections, and must not meet the packets that restore them
		return err
	}
	p.outskirts = outskirts{rules, time.Now()}
	return writeRules(out, rules)
}

// sendOutskirts does in the freeze what that has left.
func (p *Pipeline) sendOutskirts(t mover.Task, out *sender) error {
	ahead := !p.outskirts.sentAt.IsZero()
	if ahead && time.Since(p.outskirts.sentAt) < freshOutskirts {
		return nil
	}
	rules, err := p.readOutskirts(t)
	switch {
	case err != nil:
		return err
	case !ahead:
		return writeRules(out, rules)
	case !reflect.DeepEqual(rules, p.outskirts.rules):
		return errors.New("the task's routes or firewall changed during the move")
	}
	return nil
}
