package replica

import (
	"fmt"
	"time"

	"perch.example/perch/internal/store/replica/roster"
)

// roomPatience is how long a proven replica with a full disk listens for whether the others need its log, before it exits.
const roomPatience = 2 * time.Second

// showLog has an unproven replica with a full disk take part in founding an era. See diskQueue.full.
func (c *Core) showLog(noRoom error) {
	c.logger.Error("no room to write the log; showing it to the other replicas, in case they need it to start", "error", noRoom)
	c.disk.full, c.saved.Reserved, c.phase = true, true, stopped
}

// reviewProof gives up the proof of a replica with a full disk, if the others then found an era. Otherwise it keeps the
// proof and exits, since with room it may complete a majority.
func (c *Core) reviewProof() {
	v, noRoom := c.survey(), c.disk.noRoom
	runs := func(m roster.Member) bool {
		return nil != v.first(func(s *sighting) bool { return s.address == m.Address && s.phase == running })
	}
	needless := v.newest().Majority(func(m roster.Member) bool { return runs(m) && v.inUse(m) })
	switch {
	case v.leader != nil || needless || c.clock >= roomPatience:
		c.fail(fmt.Errorf("write the log: %w", noRoom))
	case len(v.absent) == 0 && (v.newest().Majority(runs) || !v.viable()):
		c.disk.noRoom = nil
		c.background(c.disk.writer.Disown, func(err error) {
			if err != nil {
				c.fail(fmt.Errorf("write the mark: %w", err))
				return
			}
			c.saved.ID = c.freshID()
			c.showLog(noRoom)
		})
	}
}
