package state

import (
	"testing"

	"perch.example/perch/internal/mapping/census"
)

// Both machines run tasks under one name after the first restore. The backup of the second knows neither.
func TestASecondRestoreKeepsTheTasksOfAHostAndOfItsClone(t *testing.T) {
	for _, order := range [][]int{{2, 1}, {1, 2}} {
		lost := newWorld(t, 1)
		first, second := lost.branch(0), lost.branch(10)
		lost.register(1)
		original := lost.account(1)
		original.Copies = []census.Copy{{ID: 7, Epoch: 1, Kind: "echo", Stage: census.Running}}

		first.as(Key{}, &Seek{Locator: locator(1), Incarnation: original.Incarnation})
		first.rejoin(locator(0), lost.account(0))
		first.must(&Reopen{LeaveSilent: true}, Committed)
		first.must(&RegisterHost{Name: name(1), Locator: locator(2), Kinds: original.Kinds}, Committed)
		onClone := first.createOn(1, 1)
		first.rejoin(locator(1), original)
		accounts := map[int]*census.Host{1: original, 2: first.account(1)}

		for _, w := range []*world{second, second.branch(20)} { // the latter has two blind spots
			for _, i := range order {
				w.rejoin(locator(i), accounts[i])
			}
			w.expectOn(locator(1), 7)
			w.expectOn(locator(2), onClone)
			if h := w.HostAt(locator(1)); h == nil || h.Uncounted != 0 || h.Name != "h1@10.0.0.1:7400" {
				t.Errorf("in the order %v, the original is %+v", order, h)
			}
			if h := w.host(1); h.Uncounted != 0 || h.Locator != locator(2) {
				t.Errorf("in the order %v, the clone is %+v", order, h)
			}
		}
	}
}

// The lost history gave a host up, gave its name to another machine, and restarted its task there. The host never heard of that.
func TestAReplacedHostThatTheBackupLacksGetsNoRestartedTaskBack(t *testing.T) {
	for _, order := range [][]int{{2, 1}, {1, 2}} {
		lost := newWorld(t, 1)
		w := lost.branch(0)
		lost.register(1)
		id := lost.createOn(1, 1)
		replaced := lost.account(1)
		lost.must(&SwitchOff{Host: name(1)}, Committed)
		lost.must(&RegisterHost{Name: name(1), Locator: locator(2), Previous: replaced.Incarnation, Kinds: replaced.Kinds}, Committed)
		replacement := lost.account(1)
		replacement.Copies = []census.Copy{{ID: id, Epoch: lost.task(id).Epoch, Kind: "echo", Stage: census.Running}}
		accounts := map[int]*census.Host{1: replaced, 2: replacement}

		for _, i := range order {
			w.rejoin(locator(i), accounts[i])
		}
		w.expectOn(locator(2), id)
		if h := w.host(1); h.Locator != locator(2) || w.HostAt(locator(1)).Tasks() != 0 {
			t.Errorf("in the order %v, the name is with %+v, beside %+v", order, h, w.HostAt(locator(1)))
		}
	}
}

// An older backup was restored first, and its store gave a clone the name. The newer backup lists only the original.
func TestAListedHostKeepsItsTasksBesideACloneOfAnotherTimeline(t *testing.T) {
	for _, order := range [][]int{{2, 1}, {1, 2}} {
		lost := newWorld(t, 1)
		first := lost.branch(0)
		lost.register(1)
		onOriginal := lost.createOn(1, 1)
		original, w := lost.account(1), lost.branch(10)

		first.rejoin(locator(0), lost.account(0))
		first.must(&Reopen{LeaveSilent: true}, Committed)
		first.must(&RegisterHost{Name: name(1), Locator: locator(2), Kinds: original.Kinds}, Committed)
		onClone := first.createOn(1, 1)
		accounts := map[int]*census.Host{1: original, 2: first.account(1)}
		for _, i := range order {
			w.rejoin(locator(i), accounts[i])
		}
		w.expectOn(locator(1), onOriginal)
		w.expectOn(locator(2), onClone)
		if h := w.HostAt(locator(1)); h == nil || h.Uncounted != 0 || h.Name != "h1@10.0.0.1:7400" {
			t.Errorf("in the order %v, the original is %+v", order, h)
		}
	}
}

// As above, with the clone first, and an original that has been through restores before.
func TestAListedHostKeepsItsTasksWhateverItsPast(t *testing.T) {
	const renamed = "h1@10.0.0.1:7400"
	for _, past := range []string{"it was found after a restore", "its machine was once renamed"} {
		t.Run(past, func(t *testing.T) {
			lost := newWorld(t, 1)
			listing, mistaken, kinds := lost.branch(0), lost.branch(10), lost.account(0).Kinds
			wasFound := past == "it was found after a restore"
			if !wasFound {
				lost.must(&RegisterHost{Name: renamed, Locator: locator(1), Kinds: kinds}, Committed)
				lost.must(&SwitchOff{Host: renamed}, Committed)
			}
			lost.register(1)
			onOriginal := lost.createOn(1, 1)
			original := lost.account(1)
			if wasFound {
				listing.rejoin(locator(1), original)
				listing.rejoin(locator(0), lost.account(0))
				listing.must(&Reopen{LeaveSilent: true}, Committed)
			} else {
				listing = lost
			}

			mistaken.rejoin(locator(0), lost.account(0))
			mistaken.must(&Reopen{LeaveSilent: true}, Committed)
			mistaken.must(&RegisterHost{Name: name(1), Locator: locator(2), Kinds: kinds}, Committed)
			onClone := mistaken.createOn(1, 1)

			w := listing.branch(20)
			w.rejoin(locator(2), mistaken.account(1))
			w.rejoin(locator(1), original)
			w.expectOn(locator(1), onOriginal)
			w.expectOn(locator(2), onClone)
			if h := w.HostAt(locator(1)); h == nil || h.Uncounted != 0 || h.Name != renamed {
				t.Errorf("the original is %+v", h)
			}
		})
	}
}
