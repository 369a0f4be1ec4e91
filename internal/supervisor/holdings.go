package supervisor

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A mover's exit frees whatever it has forgotten: a lock, a lease, a copy of the task's socket, a tracer. So a mover is used
// again only if it can show that it has forgotten nothing.

// settleTimeout is how long the goroutines of a finished task have to end. They wait for nothing but a core.
const settleTimeout = 500 * time.Millisecond

// holdings are what a process has that could belong to a task.
type holdings struct {
	// descriptors has the name of each one's file, which changes with the mounts.
	descriptors map[openFile]string
	goroutines  int
}

type openFile struct {
	fd            int
	device, inode uint64
}

func listHoldings() (holdings, error) {
	const dir = "/proc/self/fd/"
	h := holdings{descriptors: map[openFile]string{}, goroutines: runtime.NumGoroutine()}
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		name, closed := os.Readlink(dir + e.Name())
		if closed != nil || isLoadedBPF(name) {
			continue
		}
		var file unix.Stat_t
		fd, _ := strconv.Atoi(e.Name())
		_ = unix.Fstat(fd, &file) // or else it matches nothing
		h.descriptors[openFile{fd, file.Dev, file.Ino}] = name
	}
	return h, err
}

// isLoadedBPF reports whether a descriptor is of what a mover loads at its first need, and keeps for every task.
func isLoadedBPF(target string) bool {
	kind, _ := strings.CutPrefix(target, "anon_inode:")
	return kind == "bpf-prog" || kind == "bpf-map" || kind == "bpf_link" || kind == "btf"
}

// awaitReturn fails unless the process soon has no more than it had.
func (h holdings) awaitReturn() error {
	deadline := time.Now().Add(settleTimeout)
	for pause := 100 * time.Microsecond; ; pause *= 2 {
		err := h.checkNoMore()
		if err == nil || time.Now().After(deadline) {
			return err
		}
		time.Sleep(pause)
	}
}

func (h holdings) checkNoMore() error {
	now, err := listHoldings()
	if err != nil {
		return err
	}
	if now.goroutines > h.goroutines {
		return fmt.Errorf("%d more goroutines run", now.goroutines-h.goroutines)
	}
	err = unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil)
	if !errors.Is(err, unix.ECHILD) {
		return errors.New("a process is still its child, or traced by it")
	}
	for file, name := range now.descriptors {
		if _, had := h.descriptors[file]; !had {
			return fmt.Errorf("%s is still open", name)
		}
	}
	return nil
}
