package sim

import (
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/wire"
)

// A subscription is what a host has asked for under one ticket, and what its router has agreed to.
type subscription struct {
	asked wire.Subscribe            // the latest
	taken map[addr.ID]addr.Revision // no later news of these may be left out
}

func (w *world) newsAt(r addr.Revision) (wire.News, bool) {
	c := w.change(r)
	mapping, _ := c.Mapping()
	switch c.Kind {
	case feed.TaskMoved, feed.TaskLost, feed.TaskUnknown, feed.TaskRestarted, feed.TaskFound, feed.TaskPassed:
		return wire.News{Kind: wire.Mapped, Mapping: mapping}, true
	case feed.TaskDeleted:
		return wire.News{Kind: wire.Removed, Mapping: mapping}, true
	case feed.MoveBegun:
		return wire.News{Kind: wire.Begun, Mapping: addr.Mapping{ID: c.ID, Locator: c.Locator, Version: c.Revision}}, true
	case feed.MoveAborted:
		return wire.News{Kind: wire.Aborted, Mapping: addr.Mapping{ID: c.ID, Version: c.Revision}}, true
	default:
		return wire.News{}, false
	}
}

// checkBulletin demands all the news of its range that the host has asked for, since a host that takes it never
// asks for those again.
func (w *world) checkBulletin(n *node, m *wire.Bulletin) {
	s := w.subscriptions[m.Ticket]
	if m.Through > w.truth.Revision() || m.Ticket != 0 && s == nil {
		w.fail(TrueHints, "%v sends a bulletin up to revision %d, which is not committed, or under an unused ticket", n, m.Through)
		return
	}
	var want []wire.News
	for r := m.After + 1; r <= m.Through; r++ {
		news, ok := w.newsAt(r)
		if ok && s != nil {
			since, taken := s.taken[news.ID]
			ok = taken && r > since || slices.Contains(m.News, news)
		}
		if ok {
			want = append(want, news)
		}
	}
	if !slices.Equal(want, m.News) {
		w.fail(TrueHints, "%v sends %v as the news from %d to %d, which was %v", n, m.News, m.After, m.Through, want)
	}
}

func (w *world) noteSubscribe(m *wire.Subscribe) {
	if m.Stage == wire.Cancelled {
		return
	}
	if w.subscriptions[m.Ticket] == nil {
		w.subscriptions[m.Ticket] = &subscription{taken: map[addr.ID]addr.Revision{}}
	}
	w.subscriptions[m.Ticket].asked = wire.Subscribe{Serial: m.Serial, Interests: slices.Clone(m.Interests)}
}

func (w *world) checkReceipt(n *node, m *wire.Receipt) {
	for _, news := range m.News {
		if news.Version > w.truth.Revision() {
			w.fail(TrueHints, "%v sends %v, which is not committed", n, news)
		} else if truth, _ := w.newsAt(news.Version); news.Kind == wire.Begun && news != truth {
			w.fail(TrueHints, "%v sends %v, when the truth was %v", n, news, truth)
		} else if news.Kind != wire.Begun {
			w.checkHint(n, news.Mapping, news.Version)
		}
	}
	if s := w.subscriptions[m.Ticket]; s != nil && m.Serial == s.asked.Serial {
		for _, i := range s.asked.Interests[:min(int(m.Taken), len(s.asked.Interests))] {
			if _, taken := s.taken[i.ID]; !taken {
				s.taken[i.ID] = w.truth.Revision()
			}
		}
	}
}
