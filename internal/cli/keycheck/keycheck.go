// Package keycheck asks running nodes which keys they have loaded, so that an operator knows when one stage
// of a rotation is over.
package keycheck

import (
	"context"
	"slices"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/wire"
)

// A Verdict is what is known of one node.
type Verdict string

// The verdicts.
const (
	Current  Verdict = "current"
	Differs  Verdict = "differs"
	Expiring Verdict = "expiring" // current, but its certificate is near its end
	Silent   Verdict = "silent"   // it is down or cut off, or shares no key
)

const (
	// batch questions leave each millisecond, so that the answers fit the socket's buffer.
	batch      = 64
	askAgainIn = 100 * time.Millisecond
)

// Run asks each node, from a socket at self, until all are current or the wait is over.
func Run(ctx context.Context, c *cluster.Cluster, self addr.Locator, nodes map[addr.Locator]cluster.Role, wait time.Duration) (map[addr.Locator]Verdict, error) {
	keys, err := c.DatagramKeys()
	if err != nil {
		return nil, err
	}
	l, err := loop.Listen(nil, self, keys)
	if err != nil {
		return nil, err
	}
	k := &checker{want: make(map[addr.Locator]wire.KeyCheck), verdicts: make(map[addr.Locator]Verdict)}
	byRole := make(map[cluster.Role]wire.KeyCheck)
	for _, role := range cluster.Roles() {
		byRole[role] = wire.KeyCheck{Fingerprint: c.Fingerprint(role), Certificate: c.CertificateSum(role)}
	}
	var left []addr.Locator
	for at, role := range nodes {
		k.want[at], k.verdicts[at], left = byRole[role], Silent, append(left, at)
	}
	l.Start(k)
	for end := time.Now().Add(wait); ctx.Err() == nil; {
		for some := range slices.Chunk(left, batch) {
			l.Do(func(time.Time) {
				for _, at := range some {
					l.Send(at, new(wire.KeyCheck))
				}
			})
			time.Sleep(time.Millisecond)
		}
		time.Sleep(askAgainIn)
		l.Read(func() {
			left = slices.DeleteFunc(left, func(at addr.Locator) bool { return k.verdicts[at] == Current })
		})
		if len(left) == 0 || time.Now().After(end) {
			break
		}
	}
	if err := l.Close(); err != nil {
		return nil, err
	}
	return k.verdicts, ctx.Err()
}

type checker struct {
	want     map[addr.Locator]wire.KeyCheck
	verdicts map[addr.Locator]Verdict
}

func (k *checker) Receive(_ time.Time, from addr.Locator, m wire.Message) {
	answer, ok := m.(*wire.KeyCheck)
	want, asked := k.want[from]
	if !ok || !asked {
		return
	}
	// A directory that lacks the node's certificate cannot tell whether that was renewed.
	renewed := want.Certificate == 0 || answer.Certificate == 0 || answer.Certificate == want.Certificate
	switch same := answer.Fingerprint == want.Fingerprint && renewed; {
	case same && cluster.Expiring(time.Unix(int64(answer.Expires), 0)):
		k.verdicts[from] = Expiring
	case same:
		k.verdicts[from] = Current
	case k.verdicts[from] != Current:
		k.verdicts[from] = Differs
	}
}

func (*checker) Tick(time.Time)      {}
func (*checker) Deadline() time.Time { return time.Time{} }
