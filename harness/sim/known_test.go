package sim

import (
	"fmt"
	"testing"
	"time"

	"perch.example/perch/tests/known"
)

// The sender reaches a router that has the mapping, and the task's host. The router reaches only the sender, and no host
// reaches the store or the other router.
func TestARouterThatReachesOnlyTheSenderNamesTheTasksHost(t *testing.T) {
	var symptom error
	directOnce(t, 1, shape{replicas: 3, routers: 2, hosts: 4, diskTime: ms}, func(s stage) {
		x, y, r := s.start(s.a), s.start(s.b), s.routers[0]
		mendRouter := s.part(nodesOf(r), s.others(s.a.node, r.node))
		mendStore := s.part(nodesOf(s.hosts...), append(nodesOf(s.stores...), s.routers[1].node))
		s.run(2 * time.Second)
		f := s.newFlow(x, y.id)
		if s.say(f); !s.runUntil(resumeWithin, func() bool { return f.echoed == 1 }) {
			symptom = fmt.Errorf("no echo came in %v", resumeWithin)
		}
		mendRouter()
		mendStore()
	})
	known.Fails(t, "cut-off-router-names-no-host", symptom)
}
