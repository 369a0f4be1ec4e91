package bulletin

import (
	"slices"
	"sort"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/feed"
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
	first      serial // of news[0]
}

// A serial numbers a piece of news. It wraps, so only the difference of two means anything.
type serial uint32

// newsOf picks the changes that hosts are told of. Creations are left to hints, since nobody has a new task cached.
// A deleted task draws no hint while its host has not heard of the deletion.
func newsOf(c feed.Change) (wire.News, bool) {
	n := wire.News{Mapping: addr.Mapping{ID: c.ID, Version: c.Revision}}
	switch c.Kind {
	case feed.TaskMoved, feed.TaskLost, feed.TaskUnknown, feed.TaskRestarted, feed.TaskFound, feed.TaskPassed:
		n.Kind = wire.Mapped
		n.Mapping, _ = c.Mapping()
	case feed.TaskDeleted:
		n.Kind = wire.Removed
		n.Mapping, _ = c.Mapping()
	case feed.MoveBegun:
		n = begun(feed.Move{ID: c.Revision, Task: c.ID, Target: c.Locator})
	case feed.MoveAborted:
		n.Kind = wire.Aborted
	default:
		return n, false
	}
	return n, true
}

func begun(m feed.Move) wire.News {
	return wire.News{Kind: wire.Begun, Mapping: addr.Mapping{ID: m.Task, Locator: m.Target, Version: m.ID}}
}

func (a *archive) add(n wire.News) serial {
	if len(a.news) == 2*keptNews {
		a.base, a.first = a.news[keptNews-1].Version, a.first+keptNews
		a.news, a.sizes = slices.Delete(a.news, 0, keptNews), slices.Delete(a.sizes, 0, keptNews)
	}
	a.sizes = append(a.sizes, uint8(n.Size(a.latest())))
	a.news = append(a.news, n)
	return a.first + serial(len(a.news)-1)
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

// latest returns the revision of the last news. A bulletin starts at the previous news, not at the previous
// bulletin's end, so that revisions without news never look like a gap.
func (a *archive) latest() addr.Revision { return a.before(len(a.news)) }

// page returns one datagram's worth from position i, to follow a revision, and the position after it.
func (a *archive) page(after addr.Revision, i int) ([]wire.News, int) {
	if i == len(a.news) {
		return nil, i
	}
	end := i + 1
	for room := wire.NewsRoom - a.news[i].Size(after); end < len(a.news) && int(a.sizes[end]) <= room; end++ {
		room -= int(a.sizes[end])
	}
	return a.news[i:end], end
}

// sift is page for a host that has a filter. It appends to dst.
func (a *archive) sift(dst []wire.News, after addr.Revision, i int, f filter) ([]wire.News, int) {
	for room := wire.NewsRoom; i < len(a.news); i++ {
		if n := &a.news[i]; f.has(keyOf(n.ID)) {
			if room -= n.Size(after); room < 0 {
				break
			}
			dst, after = append(dst, *n), n.Version
		}
	}
	return dst, i
}

// pick is sift for a host whose news is known. The archive must still have all of it.
func (a *archive) pick(dst []wire.News, after addr.Revision, from int, owed []serial) ([]wire.News, int) {
	room := wire.NewsRoom
	for _, s := range owed {
		if i := int(s - a.first); i >= from {
			n := &a.news[i]
			if room -= n.Size(after); room < 0 {
				return dst, i
			}
			dst, after = append(dst, *n), n.Version
		}
	}
	return dst, len(a.news)
}
