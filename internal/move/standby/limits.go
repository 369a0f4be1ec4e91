//go:build amd64

package standby

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/linux/kernelstate"
	"perch.example/perch/internal/linux/rlimit"
)

// limitKind carries the limits on resources. It sets them only in the freeze, since a hard one cannot be raised again.
type limitKind struct{}

func (limitKind) send(s *Source) error { return s.put(&s.process.Limits) }

// receive has the standby set its own, since another user's process needs CAP_SYS_RESOURCE for that. Only a hard limit
// that must rise is set from outside, and in the first round, so that a mover without that capability refuses early.
func (limitKind) receive(t *Standby) error {
	var limits [16][2]uint64
	if err := t.get(&limits); err != nil {
		return err
	}
	const soft, hard = 0, 1
	t.hostLimits = 0
	for resource, wanted := range limits {
		has := &t.limits[resource]
		if wanted[hard] > has[hard] {
			err := unix.Prlimit(t.pid, resource, &unix.Rlimit{Cur: has[soft], Max: wanted[hard]}, nil)
			switch {
			case err == nil:
				has[hard] = wanted[hard]
			case rlimit.FollowsMemory(resource):
				t.hostLimits |= 1 << resource
				wanted = [2]uint64{min(wanted[soft], has[hard]), has[hard]}
			default:
				return refuse("the hard limit on resource %d cannot be raised from %d to %d: %v", resource, has[hard], wanted[hard], err)
			}
		}
		if t.frozen && wanted != *has {
			t.stub.add(unix.SYS_SETRLIMIT, uint64(resource), t.stub.place(bytesOf(&wanted)))
		}
	}
	return t.stub.run(t.pid)
}

// isHostLimit reports whether a difference is that of a limit which the standby has from its own host.
func (t *Standby) isHostLimit(d kernelstate.Difference) bool {
	for resource := range eachBit(t.hostLimits) {
		if strings.HasPrefix(d.Member, fmt.Sprintf("signal.rlim[%d].", resource)) {
			return true
		}
	}
	return false
}
