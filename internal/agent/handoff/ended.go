package handoff

import "time"

// CopyEnded says that the processes of a copy which does not run have died. If the store lists it as a checkpoint, that
// ends. Otherwise its move has the word, so say it again later.
func (p *Port) CopyEnded(now time.Time, cause error) {
	if c := p.task.keeper.checkpointOf(p.task); c != nil && c.recorded {
		p.Fail(now, cause)
	}
}
