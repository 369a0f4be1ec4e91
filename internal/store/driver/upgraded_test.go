package driver

import (
	"errors"
	"os"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/mapping/feed"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/wire"
	"perch.example/perch/tests/known"
)

// otherUpgrade is the id of another cluster that began under the last release, or of a later copy of this one.
const otherUpgrade wire.StoreID = 42

// fromTheLastRelease returns a store that has yet to take an id, and the account of a router that is further on.
func fromTheLastRelease(t *testing.T) (*censusRig, *census.Router) {
	file, err := os.ReadFile("../testdata/formats/backup-1/backup")
	if err != nil {
		t.Fatal(err)
	}
	saved, err := backup.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	r := newCensusRig(t, 0)
	r.Driver = New(r.now, Config{Machine: saved.Machine, Log: r.rig, Sender: r.rig, Rand: r.rng})
	r.elect()
	ahead := census.RouterOf(r.m.Feed())
	ahead.Revision, ahead.Store, ahead.Routers = ahead.Revision+100, otherUpgrade, nil
	return r, ahead
}

func TestAnotherUpgradedTableIsAWitnessOnlyUntilARouterHasTheStoresID(t *testing.T) {
	for _, followed := range []bool{true, false} {
		r, ahead := fromTheLastRelease(t)
		if r.run(time.Minute); followed {
			r.Receive(r.now, someRouter+1, &wire.RouterStatus{Applied: r.m.Feed().Revision(), Store: r.m.StoreID()})
		}
		r.Receive(r.now, someRouter, &wire.RouterStatus{Applied: ahead.Revision, Store: ahead.Store, Unproven: true})
		if r.run(time.Second); r.m.Rewound() == followed {
			t.Errorf("a router follows the store: %v, and it halted: %v", followed, r.m.Rewound())
		}
	}
}

// halts reports whether the census finds that a router is of another history.
func (r *censusRig) halts(router *census.Router) bool {
	r.accounts[someRouter] = router.Append(nil)
	r.m.Rewind()
	r.run(time.Second)
	r.reconcile(true, someRouter)
	r.run(time.Minute)
	return r.Progress().Foreign
}

func TestABackupOfTheLastReleaseTakesTheFleetsIDUnlessARouterContradictsIt(t *testing.T) {
	r, ahead := fromTheLastRelease(t)
	if r.halts(ahead) || r.m.StoreID() != otherUpgrade {
		t.Errorf("the store has id %d, and progress %+v", r.m.StoreID(), r.Progress())
	}
	r, ahead = fromTheLastRelease(t)
	if ahead.Tasks = []census.Run{{First: 1, Last: ahead.ID}}; !r.halts(ahead) {
		t.Error("a router has a task that the backup has deleted, and the census goes on")
	}
}

func TestARouterThatHasAnEarlierLifeContradictsABackup(t *testing.T) {
	r, ahead := fromTheLastRelease(t)
	if len(ahead.Lives) == 0 {
		t.Fatal("the backup has no task past its first epoch")
	}
	if ahead.Lives = nil; !r.halts(ahead) {
		t.Error("the census goes on")
	}
}

func TestARouterThatHasAnOlderHostContradictsABackup(t *testing.T) {
	for _, older := range []bool{true, false} {
		r, ahead := fromTheLastRelease(t)
		added := feed.Occupant{Incarnation: r.m.Feed().Revision() + 1}
		if older {
			added.Incarnation = addr.Revision(r.m.HostNamed("b").Incarnation)
		}
		ahead.Hosts, ahead.Occupants = append(ahead.Hosts, 9000), append(ahead.Occupants, added)
		if r.halts(ahead) != older {
			t.Errorf("the host registered before the backup: %v, and the progress is %+v", older, r.Progress())
		}
	}
}

// Here the router is of another init, which has deleted the same addresses, and has the same hosts.
func TestABackupOfTheLastReleaseIsKnownFromAnotherInitThatIsAlike(t *testing.T) {
	r, ahead := fromTheLastRelease(t)
	var symptom error
	if !r.halts(ahead) {
		symptom = errors.New("the census goes on")
	}
	known.Fails(t, "last-releases-files-name-no-store", symptom)
}
