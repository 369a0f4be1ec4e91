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
// So they are read at the task's turn, and the freeze only looks for signs of a change since then.

// outskirts are a source's last reading.
type outskirts struct {
	rules netrules.Rules
	// sentAt is zero unless the rules have been sent ahead.
	sentAt time.Time
	// news began just before the reading. The departures close it.
	news *netrules.News
}

// freshOutskirts bounds the time from that reading to the freeze, for the few changes that leave no sign. It is less than a dump by
// CRIU can take.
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
	p.outskirts.news = &p.departures[0].news
	if err := p.inNetwork(t, p.outskirts.news.Listen); err != nil {
		return err
	}
	rules, err := p.readOutskirts(t)
	if err != nil || len(rules.Firewall) > 0 { // which may track connections, and must not meet the packets that restore them
		return err
	}
	p.outskirts.rules, p.outskirts.sentAt = rules, time.Now()
	return writeRules(out, rules)
}

// sendOutskirts does in the freeze what that has left.
func (p *Pipeline) sendOutskirts(t mover.Task, out *sender) error {
	ahead := !p.outskirts.sentAt.IsZero()
	if ahead && time.Since(p.outskirts.sentAt) < freshOutskirts && !p.outskirtsMayHaveChanged(t) {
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

// outskirtsMayHaveChanged takes a failure for a sign, since the reading that follows reports it.
func (p *Pipeline) outskirtsMayHaveChanged(t mover.Task) bool {
	defer stamp.Detail("source: outskirts glanced at")
	return p.outskirts.news.Any() || atOnce(p.workload.(standbyHost).checkCgroupsUnchanged, func() error {
		return p.inNetwork(t, p.settings.checkUnlocked)
	}) != nil
}
