package agent

import (
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/internal/wire"
)

func TestADetourEndsAfterTwoHosts(t *testing.T) {
	for name, c := range map[string]struct {
		request wire.Detour
		want    int
	}{
		"from a router with a table": {wire.Detour{Router: router1, Source: store, Revision: 7}, 1},
		"from an empty router":       {wire.Detour{Router: router1, Source: store}, 3},
		"to a source that is a host": {wire.Detour{Router: router1, Source: hostB, Revision: 7}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r, sent := newRig(t), 0
			r.inject(hostA, hostC, &wire.Ping{Reply: true})
			r.inject(hostC, hostA, &wire.Ping{Reply: true})
			r.lose = func(_, _ addr.Locator, m wire.Message) bool {
				if _, ok := m.(*wire.Detour); ok {
					sent++
				}
				return false
			}
			r.inject(router1, hostC, &c.request)
			r.run(time.Second)
			if sent != c.want {
				t.Errorf("hosts sent %d datagrams, want %d", sent, c.want)
			}
		})
	}
}
