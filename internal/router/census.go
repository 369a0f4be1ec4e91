package router

import (
	"perch.example/perch/addr"
	"perch.example/perch/internal/census"
	"perch.example/perch/internal/wire"
)

// answerCensus tells a store that has lost part of its history how far that history went.
func (c *Core) answerCensus(from addr.Locator, m *wire.Census) {
	least := uint64(c.state.Revision()) + 1
	if c.sheet != nil {
		least = max(least, c.sheet.Base)
	}
	if m.Base < least {
		c.sender.Send(from, &wire.Holdings{Base: least})
		return
	}
	if c.sheet == nil || c.sheet.Base != m.Base {
		c.logger.Warn("the store has lost part of its history, and asks for this router's", "revision", c.state.Revision())
		c.sheet = census.NewSheet(m.Base, census.RouterOf(c.state).Append(nil))
	}
	c.sender.Send(from, c.sheet.Page(m.Offset))
}
