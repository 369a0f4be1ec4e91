package criu

import "fmt"

// checkArchitecture refuses every live move but on x86-64. A move hides its stop from a program by calls that it has the program
// make, which only that architecture has code for. Without them a wait with no timeout ends with EINTR and a parent hears that its
// children have stopped, and no look at a running task can rule those out. See journal/hosts-differ.md.
func checkArchitecture(architecture string) error {
	if architecture == "amd64" {
		return nil
	}
	return fmt.Errorf("a live move needs x86-64, and this host is %s", architecture)
}
