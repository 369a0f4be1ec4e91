package router

import (
	"slices"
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

// A sheet is the last answer to a census, and the hosts that it was about.
type sheet struct {
	*census.Sheet
	about []addr.Locator
}

// answerCensus tells a store that has lost part of its history how far that history went, unless another is serving.
func (c *Core) answerCensus(now time.Time, from addr.Locator, m *wire.Census) {
	least := uint64(c.state.Revision()) + 1
	if c.sheet != nil {
		least = max(least, c.sheet.Base)
	}
	if m.Base < least {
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
	switch {
	case c.sheet != nil && c.sheet.Base == m.Base && slices.Equal(c.sheet.about, m.About):
	case len(m.About) > 0:
		c.sheet = &sheet{census.NewSheet(m.Base, census.Hearsay(c.state, m.About).Append(nil)), slices.Clone(m.About)}
	default:
		c.logger.Warn("the store has lost part of its history, and asks for this router's", "revision", c.state.Revision())
		account := census.RouterOf(c.state)
		account.AddNames(c.state)
		account.Unproven = !c.identity.proven
		c.sheet = &sheet{Sheet: census.NewSheet(m.Base, account.Append(nil))}
	}
	page := c.sheet.Page(m.Offset)
	page.Replicas = c.Replicas()
	c.sender.Send(from, page)
}
