// Package version numbers Perch's releases. Every node supports one, and the store replicates the cluster version:
// the release whose formats and features are in use. A node writes nothing that is later than the cluster version, so
// releases can run side by side, and a node can go back, until the operator raises it.
package version

import (
	"fmt"
	"strconv"
	"strings"
)

// A Number is a release. Zero means that it is not known.
type Number uint8

// The numbers are stored and sent.
const (
	// V4 writes log edition 2 and snapshot 4. Its nodes report no version.
	V4 Number = 4
	// V5 writes log edition 3 and snapshot 5.
	V5 Number = 5
	// V6 writes log edition 4 and snapshot 6.
	V6 Number = 6
	// V7 writes log edition 5 and snapshot 7.
	V7 Number = 7
	// V8 writes log edition 6 and snapshot 8.
	V8 Number = 8

	// Oldest is the earliest release that this build runs beside. Earlier releases' data opens, and rises to it.
	Oldest = V7
	// Latest is this build's release.
	Latest = V8
)

// String returns the release's name, such as "0.5".
func (n Number) String() string { return "0." + strconv.Itoa(int(n)) }

// Parse reads a release's name.
func Parse(name string) (n Number, ok bool) {
	digits, ok := strings.CutPrefix(name, "0.")
	number, err := strconv.ParseUint(digits, 10, 8)
	if !ok || err != nil {
		return 0, false
	}
	return Number(number), true
}

// Reported returns the release that a node's word stands for, since 0.4 sends none.
func Reported(n Number) Number { return max(n, V4) }

// CheckRunning returns an error if a cluster is running at a version that this build cannot take part in.
func CheckRunning(cluster Number) error {
	if Reported(cluster) >= Oldest {
		return nil
	}
	return fmt.Errorf("the cluster is running at version %v, and release %v needs %v; upgrade every node to %[3]v, "+
		"and run its `perch upgrade finish` first", Reported(cluster), Latest, Oldest)
}
