package router

import (
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

const (
	// A store whose leader was heard within stillServes is serving. One that has been silent for vacantAfter,
	// which is several elections, may be gone.
	stillServes = 250 * time.Millisecond
	vacantAfter = 2 * time.Second
)

// lead is the last word from a leader of the store. At first it has only the time of the router's start.
type lead struct {
	by    addr.Locator
	at    time.Time
	store wire.StoreID
}

// A sheet is the last outline that the router gave.
type sheet struct {
	*census.Sheet
	revision addr.Revision
	digest   uint64
}

// answerCensus tells a store that has lost part of its history how far that history went, unless another is serving.
func (c *Core) answerCensus(now time.Time, from addr.Locator, m *wire.Census) {
	if least := uint64(c.state.Revision()) + 1; m.Base < least {
		c.sender.Send(from, &wire.Holdings{Base: least})
		return
	}
	if silence := now.Sub(c.lead.at); c.lead.by != from && silence < vacantAfter {
		wait := &wire.Holdings{Base: m.Base}
		if silence < stillServes {
			wait.Rival = c.lead.by
		}
		c.sender.Send(from, wait)
		return
	}
	if c.sheet == nil || c.sheet.Base != m.Base || c.sheet.revision != c.state.Revision() {
		outline := census.Outline(c.state)
		outline.Unproven = !c.identity.proven
		c.sheet = &sheet{census.NewSheet(m.Base, outline.Append(nil)), c.state.Revision(), c.state.Digest()}
	}
	page := c.sheet.Page(m.Offset)
	page.Replicas, page.Digest, page.Version = c.Replicas(), c.sheet.digest, c.state.Version()
	c.sender.Send(from, page)
}
