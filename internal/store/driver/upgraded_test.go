package driver

import (
	"os"
	"testing"
	"time"

	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/store/backup"
	"perch.example/perch/internal/wire"
)

// otherUpgrade is the id of another cluster that began under release 0.3, or of a later copy of this one.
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

// Here the router may be of another init, which has deleted the same addresses, and has the same hosts.
func TestABackupOfTheLastReleaseIsKnownFromAnotherInitThatIsAlike(t *testing.T) {
	r, ahead := fromTheLastRelease(t)
	r.accounts[someRouter] = ahead.Append(nil)
	r.m.Rewind()
	r.reconcile(true, someRouter)
	r.expectWaiting(Barrier{Foreign: otherUpgrade})
	r.m.Stamp(otherUpgrade)
	if r.until(time.Minute, func() bool { return !r.m.Rewound() }); r.m.StoreID() != otherUpgrade {
		t.Errorf("the store has id %d", r.m.StoreID())
	}
}
