package driver

import (
	"runtime/metrics"
	"strings"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/mapping/census"
	"perch.example/perch/internal/wire"
)

// Filling tens of megabytes of new memory can outlast an election's timeout, and the next leader starts the census again.
func TestALeaderNeitherCopiesNorUnpacksALargeAccountInOneStep(t *testing.T) {
	const tasks = 600_000
	r := newCensusRig(t, 1)
	h, longKind := r.hosts[0], strings.Repeat("k", wire.MaxKind)
	account := census.Host{Highest: census.Highest{Revision: 1 << 30, ID: 1 << 20, Epoch: 1}, Name: h.name, Incarnation: h.incarnation}
	for id := range addr.ID(tasks) {
		account.Copies = append(account.Copies, census.Copy{ID: id + 1, Version: 1, Epoch: 1, Kind: longKind, Stage: census.Running})
	}
	r.accounts[h.locator] = account.Append(nil)
	size, sheet, answer := uint64(len(r.accounts[h.locator])), census.NewSheet(0, r.accounts[h.locator]), r.asked
	r.asked = func(to addr.Locator, m wire.Census) { // which sums the account only once
		if sheet.Base = m.Base; to == h.locator && m.Offset > 0 {
			r.after(latency, func() { r.Receive(r.now, to, sheet.Page(m.Offset)) })
		} else {
			answer(to, m)
		}
	}
	r.m.Rewind()

	sample := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(sample)
	var large []uint64
	r.until(time.Minute, func() bool {
		before := sample[0].Value.Uint64()
		if metrics.Read(sample); sample[0].Value.Uint64()-before > size*3/4 {
			large = append(large, sample[0].Value.Uint64()-before)
		}
		c := r.leader.counter
		return c.busy && c.nodes[h.locator].done
	})
	if len(large) > 1 { // one sets room aside, which the pages then fill
		t.Errorf("for an account of %d bytes, single steps allocated %v", size, large)
	}
	if r.until(time.Minute, func() bool { return !r.m.Rewound() }); r.m.Counts().Tasks != tasks {
		t.Errorf("found %+v", r.m.Counts())
	}
}
