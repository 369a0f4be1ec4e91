package cores

import (
	"os"
	"time"

	"perch.example/perch/internal/linux/cgroup"
)

const (
	sparePeriod = 50 * time.Millisecond
	// quotaCounts outlasts a quota's period, which is 1 s at most.
	quotaCounts = time.Second
)

// Spare returns a function that reports whether another thread of this process would get a core of its own: one is idle,
// and no quota has lately stopped the process. That function is not safe for concurrent use.
func Spare() func(now time.Time) bool {
	gauge := Gauge{Period: sparePeriod}
	var (
		throttlings       uint64
		looked, throttled time.Time
	)
	return func(now time.Time) bool {
		if _, idle := gauge.Read(now); idle < 1 {
			return false
		}
		if now.Sub(looked) >= sparePeriod {
			looked = now
			if n := ownThrottlings(); n != throttlings {
				throttlings, throttled = n, now
			}
		}
		return now.Sub(throttled) > quotaCounts
	}
}

func ownThrottlings() uint64 {
	all, _ := cgroup.Of(os.Getpid()) // then none is found
	if own, found := all.CPU(); found {
		return own.Throttlings()
	}
	return 0
}
