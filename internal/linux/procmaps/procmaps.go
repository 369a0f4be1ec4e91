// Package procmaps reads what a process has mapped. The kernel takes a millisecond to list a JVM's areas, and several steps of a
// freeze ask for them. So the list of a stopped process is read only once, and a single area is asked for by its address.
package procmaps

import (
	"fmt"
	"os"
	"strings"
	"sync"
)

// Path returns that of the first thread's list, since a dump covers some of the process's own files.
func Path(pid int) string { return fmt.Sprintf("/proc/%d/task/%[1]d/maps", pid) }

// shared has a function that returns the list of each process for which Share is in force, by its id.
var shared sync.Map

// Share has all calls of [Named] for a process give one reading, until end is called. The caller must keep the process stopped
// until then.
func Share(pid int) (end func()) {
	shared.Store(pid, sync.OnceValues(func() (string, error) { return readNamed(pid) }))
	return func() { shared.Delete(pid) }
}

// Named returns the lines of a process's list, without those of anonymous areas that have no name.
func Named(pid int) (string, error) {
	if read, isShared := shared.Load(pid); isShared {
		return read.(func() (string, error))()
	}
	return readNamed(pid)
}

func readNamed(pid int) (string, error) {
	text, err := os.ReadFile(Path(pid))
	var named strings.Builder
	for line := range strings.Lines(string(text)) {
		if !strings.HasSuffix(line, " 00:00 0 \n") || strings.ContainsAny(line, "/[") { // A name may end like that too.
			named.WriteString(line)
		}
	}
	return named.String(), err
}
