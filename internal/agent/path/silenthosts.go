package path

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/base/flat"
)

// One pair's probes show whether a host answers, however many pairs wait for it. More would only fill the socket of a host
// that is paused. So while a host gives no receipt at all, a lane's pairs take turns.

// silentHosts has the latest probe of each host that has given no receipt since.
type silentHosts struct {
	flat.Map[addr.Locator, hostProbe]
}

type hostProbe struct {
	from, to addr.ID
	at       time.Time
}

// mostSilent bounds them. To forget one costs only a probe.
const mostSilent = 1024

// mayProbe reports whether it is a peer's turn to send its host a copy, and if so notes that it does.
func (s *silentHosts) mayProbe(now time.Time, p *peer) bool {
	if p.host == 0 {
		return true
	}
	last, next := s.Get(p.host), hostProbe{p.slot.mapping.ID, p.id, now}
	if now.Sub(last.at) < overdueAfter && (last.from != next.from || last.to != next.to) {
		return false
	}
	if s.Len() == mostSilent {
		*s = silentHosts{}
	}
	*s.Add(p.host) = next
	return true
}

func (s *silentHosts) answered(host addr.Locator) {
	if s.Len() > 0 {
		s.Delete(host)
	}
}
