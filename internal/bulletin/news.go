package bulletin

import (
	"slices"
	"sort"

	"perch.example/perch/addr"
	"perch.example/perch/internal/feed"
	"perch.example/perch/internal/wire"
)

// keptNews is the least history that a host can ask for: ten rack drains, or an hour and a half at
// 20,000 moves an hour.
const keptNews = 1 << 16

// archive holds the recent news.
type archive struct {
	base, head addr.Revision // it has all the news above base, up to head
	news       []wire.News
	sizes      []uint8
}

// newsOf picks the changes that hosts are told of. Creations and deletions are left to hints: nobody has
// a new task cached, and a stream to a deleted one has nothing to gain.
func newsOf(c feed.Change) (wire.News, bool) {
	n := wire.News{Mapping: addr.Mapping{ID: c.ID, Version: c.Revision}}
	switch c.Kind {
	case feed.TaskMoved, feed.TaskLost, feed.TaskRestarted:
		n.Kind = wire.Mapped
		n.Mapping, _ = c.Mapping()
	case feed.MoveBegun:
		n.Kind, n.Locator = wire.Begun, c.Locator
	case feed.MoveAborted:
		n.Kind = wire.Aborted
	default:
		return n, false
	}
	return n, true
}

func (a *archive) add(n wire.News) {
	if len(a.news) == 2*keptNews {
		a.base = a.news[keptNews-1].Version
		a.news, a.sizes = slices.Delete(a.news, 0, keptNews), slices.Delete(a.sizes, 0, keptNews)
	}
	a.sizes = append(a.sizes, uint8(n.Size(a.before(len(a.news)))))
	a.news = append(a.news, n)
}

// before returns the revision of the news that precedes position i.
func (a *archive) before(i int) addr.Revision {
	if i == 0 {
		return a.base
	}
	return a.news[i-1].Version
}

// find returns the position of the first news above a revision.
func (a *archive) find(after addr.Revision) int {
	return sort.Search(len(a.news), func(i int) bool { return a.news[i].Version > after })
}

// page returns one datagram's worth from position i. It starts at the previous news, not at the reader's
// place, so that revisions without news never look like a gap.
func (a *archive) page(i int) wire.Bulletin {
	end := i
	for room := wire.NewsRoom; end < len(a.news) && int(a.sizes[end]) <= room; end++ {
		room -= int(a.sizes[end])
	}
	b := wire.Bulletin{After: a.before(i), Through: a.head, News: a.news[i:end]}
	if end < len(a.news) {
		b.Through = a.before(end)
	}
	return b
}
