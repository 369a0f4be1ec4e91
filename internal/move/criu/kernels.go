package criu

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// A kernelFeature is something that moves can do without, at a price. docs/reference/kernels.md has a table that is made from these.
type kernelFeature struct {
	since          release
	gives, without string
	// isMinor says that no operator needs a warning of it.
	isMinor bool
}

type release struct{ major, minor int }

func (r release) String() string { return fmt.Sprintf("%d.%d", r.major, r.minor) }

func (r release) isBefore(other release) bool {
	return r.major < other.major || r.major == other.major && r.minor < other.minor
}

var kernelFeatures = []kernelFeature{
	{since: release{5, 15}, gives: "Perch's own carrying of TCP connections", without: "CRIU restores each connection, in a longer freeze"},
	{since: release{6, 7}, gives: "Copying memory while the task runs", without: "a task that leaves has all its memory copied in the freeze, at about 4 s a GiB"},
	{since: release{6, 9}, gives: "The standby engine", without: "CRIU carries every task that leaves or arrives, in a freeze of at least 50 ms"},
	{since: release{6, 9}, gives: "Killing a CRIU's helpers with it", without: "one can outlive an aborted move", isMinor: true},
	{since: release{6, 12}, gives: "Short time slices for the agent", without: "packets wait longer behind busy tasks"},
	{since: release{6, 14}, gives: "A `pid_max` for each PID namespace", without: "hosts need the same `pid_max`", isMinor: true},
}

// newestTried is the newest series whose structures the standby's tables have been tried on.
var newestTried = release{7, 3}

// kernelWarnings says what a kernel will make slow. It goes by the release, so a vendor's kernel may do better.
func kernelWarnings(running release) (warnings []string) {
	for _, f := range kernelFeatures {
		if running.isBefore(f.since) && !f.isMinor {
			warnings = append(warnings, fmt.Sprintf("this is Linux %v, and before %v %s", running, f.since, f.without))
		}
	}
	if newestTried.isBefore(running) {
		warnings = append(warnings, fmt.Sprintf("this is Linux %v, and this release knows none after %v, so CRIU may carry every task, "+
			"in a longer freeze; `perch drain --dry-run` gives each task's engine", running, newestTried))
	}
	return warnings
}

func runningRelease() (r release, err error) {
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return r, fmt.Errorf("ask for the kernel's release: %w", err)
	}
	if _, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &r.major, &r.minor); err != nil {
		return r, fmt.Errorf("read the kernel's release: %w", err)
	}
	return r, nil
}
