package driver

import "time"

// Ages are read off the machine's clock, which every leader shares and which never goes back. Only entries advance it,
// so while anything has an age, an idle log gets an empty one every clockTick. So does the state of an earlier release,
// which that entry brings up to date.
const clockTick = time.Second

func (l *leader) keepTime(now time.Time) {
	if l.recovery != nil {
		return
	}
	idle := now.Sub(l.stamped)
	if l.m.Aging() && idle >= clockTick || l.m.Outdated() && l.inFlight == 0 && idle >= beatInterval {
		l.urgent = true
	}
}
