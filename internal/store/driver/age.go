package driver

import "time"

// Ages are read off the machine's clock, which every leader shares and which never goes back. Only entries advance it,
// so while anything has an age, an idle log gets an empty one every clockTick. So does a state that needs an id.
const clockTick = time.Second

func (l *leader) keepTime(now time.Time) {
	if l.recovery == nil && (l.m.Aging() && now.Sub(l.stamped) >= clockTick || l.m.LacksID() && l.inFlight == 0 && now.Sub(l.stamped) >= beatInterval) {
		l.urgent = true
	}
}
