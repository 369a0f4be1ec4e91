package state

import (
	"fmt"
	"testing"

	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/tests/known"
)

// Both machines run tasks under one name after the first restore. The backup of the second knows neither.
func TestASecondRestoreKeepsTheTasksOfAHostAndOfItsClone(t *testing.T) {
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
	first.expectOn(locator(1), 7)
	first.expectOn(locator(2), onClone)

	second.rejoin(locator(2), first.account(1))
	second.rejoin(locator(1), original)
	var symptom error
	if h := second.HostAt(locator(1)); h == nil || h.Off {
		symptom = fmt.Errorf("the original is %+v", h)
	}
	known.Fails(t, "second-restore-fences-the-original", symptom)
}
