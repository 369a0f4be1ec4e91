package containers

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"perch.example/perch/harness/scenario"
	"perch.example/perch/internal/base/wait"
)

// playHog runs an event's busy loops on each of the site's hosts. Each has a cgroup beside the containers', so it
// competes as one more of them would.
func (s *site) playHog(ctx context.Context, index int, e scenario.Event) error {
	if !wait.For(ctx, e.At-s.traffic.now()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, e.Hog.For)
	defer cancel()
	var loops errgroup.Group
	for _, m := range s.own(hostRole) {
		for loop := range e.Hog.Loops {
			cgroup := fmt.Sprintf("%s/hog-%d-%d", cgroupParent, index, loop)
			m.cpu.leaveOut(cgroup)
			loops.Go(func() error {
				if err := m.Spin(ctx, cgroup); !m.off.Load() {
					return err
				}
				return nil
			})
		}
	}
	return loops.Wait()
}
