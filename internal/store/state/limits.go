package state

import (
	"fmt"
	"time"
	"unicode"
	"unicode/utf8"

	"perch.example/perch/internal/wire"
)

// The limits on one request. A request over one is malformed.
const (
	// MaxBulk is the most tasks created or deleted, or hosts named, at once. It keeps one command
	// from holding up the replica's thread for more than about 100 ms.
	MaxBulk = 100_000
	// MaxNamed is the same for tasks that are created with names, or given by them.
	MaxNamed        = 10_000
	MaxName         = 253
	MaxKinds        = 32
	MaxRacks        = 1024
	MaxCommandBytes = 8 << 20
	MaxOver         = 24 * time.Hour
)

// The limits on the state. A request that would pass one is refused as Overloaded. Replicas must
// agree on them, so changing one changes the stored format.
const (
	// Retention is how long at least an outcome is remembered under its request id.
	Retention = 10 * time.Minute
	// MaxOutcomeBytes bounds the memory of remembered outcomes.
	MaxOutcomeBytes = 1 << 30
	// MaxChurnBytes is how much of that may be taken for a creation or deletion to be accepted. The
	// rest is kept for moves, drains and registrations, which a flood of those two must not shut out.
	MaxChurnBytes = MaxOutcomeBytes / 8 * 7
	MaxHosts      = 1 << 20
	MaxRouters    = 128
	MaxOpenMoves  = 1 << 16
	// MaxHostMoves counts the open moves from and to one host.
	MaxHostMoves = 512
	// MaxBacklog is how many unconfirmed orders a host may have and still be given work. The orders
	// of one bulk creation count as one.
	MaxBacklog = 1 << 18
	MaxDrains  = 1024
	// MaxHostDrains is how many of those may name one host. Each keeps its own copy of that host's events.
	MaxHostDrains = 16
	// MaxKeptEvents bounds the memory of the drains that are open or remembered, by Drain.weight.
	MaxKeptEvents = 4 * MaxEvents
	// MaxPlanned is how many tasks the plan of one drain may hold.
	MaxPlanned = 2 * MaxBulk
	// MaxNameBytes bounds the tasks' names, by names.Cost. A name past it is refused as WrongState, since waiting does not help.
	MaxNameBytes = 256 << 20
	// MaxReasons is how many a host or rack may be cordoned for.
	MaxReasons = 16
	// MaxEvents is how many of its latest events a drain keeps.
	MaxEvents = 1 << 20

	// maxElapsed keeps a leader whose clock jumps from expiring every outcome at once.
	maxElapsed = 30 * time.Second
)

// maxTasks returns how many tasks a fleet of so many hosts may have. Replicas' memory is sized by the fleet, so a
// runaway scheduler is refused before it fills them. The ceiling keeps a snapshot within its 2 GiB.
func maxTasks(hosts int) int { return min(max(hosts*256, 3_000_000), 128_000_000) }

func checkText(what, s string, limit int) error {
	if s == "" || len(s) > limit {
		return fmt.Errorf("%s must be 1 to %d bytes, not %d", what, limit, len(s))
	}
	for _, r := range s {
		if r == utf8.RuneError || !unicode.IsPrint(r) {
			return fmt.Errorf("%s must be printable text, not %q", what, s)
		}
	}
	return nil
}

func checkOptional(what, s string) error {
	if s == "" {
		return nil
	}
	return checkText(what, s, MaxName)
}

func checkTexts(what string, all []string, most, limit int) error {
	if len(all) > most {
		return fmt.Errorf("%s is given %d times, and the limit is %d", what, len(all), most)
	}
	for _, s := range all {
		if err := checkText(what, s, limit); err != nil {
			return err
		}
	}
	return nil
}

func checkArgs(args string) error {
	if len(args) > wire.MaxArgs {
		return fmt.Errorf("the arguments take %d bytes, and the limit is %d", len(args), wire.MaxArgs)
	}
	return nil
}
