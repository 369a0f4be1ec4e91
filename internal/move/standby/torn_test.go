//go:build amd64

package standby

import (
	"testing"

	"perch.example/perch/internal/linux/kernelstate"
)

func TestOnlyAnObstacleThatLastsRefusesARunningTask(t *testing.T) {
	obstacleAt := func(fd int) []kernelstate.Difference {
		entry := kernelstate.Key{Class: kernelstate.Descriptor, Number: uint64(fd)}
		return []kernelstate.Difference{{Kind: kernelstate.Unsupported, Entry: entry, Detail: "no table describes a descriptor of type "}}
	}
	// tornFor gives the same rubbish in so many looks, and then none.
	tornFor := func(looks int) func(int) []kernelstate.Difference {
		return func(look int) []kernelstate.Difference {
			if look > looks {
				return nil
			}
			return obstacleAt(6)
		}
	}
	for _, row := range []struct {
		name              string
		frozen, isRefused bool
		found             func(look int) []kernelstate.Difference
	}{
		{name: "torn in the same way twenty times", found: tornFor(20)},
		{name: "always torn, but elsewhere", found: obstacleAt},
		{name: "lasting", isRefused: true, found: func(look int) []kernelstate.Difference { return append(obstacleAt(0), obstacleAt(look)...) }},
		{name: "frozen", frozen: true, isRefused: true, found: tornFor(1)},
	} {
		var looks int
		err := refuseLasting(row.frozen, func() ([]kernelstate.Difference, error) {
			looks++
			return row.found(looks), nil
		})
		if (err != nil) != row.isRefused {
			t.Errorf("%s: it gave %v after %d looks", row.name, err, looks)
		}
	}
}
