package criu

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAnOpenFileThatTwoTreesShareIsFound(t *testing.T) {
	keep := func(f *os.File) *os.File {
		t.Cleanup(func() { _ = f.Close() })
		return f
	}
	event := func() *os.File { return keep(os.NewFile(uintptr(must(unix.Eventfd(0, unix.EFD_CLOEXEC))), "")) }
	log := keep(must(os.Create(filepath.Join(t.TempDir(), "log"))))
	null, shared := keep(must(os.Open(os.DevNull))), event()
	socket := keep(os.NewFile(uintptr(must(unix.Socket(unix.AF_INET6, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0))), ""))
	reading, writing, err := os.Pipe()
	must(0, err)
	for name, c := range map[string]struct {
		first, second *os.File
		refused       bool
	}{
		"one open file":        {log, log, true},
		"one eventfd":          {shared, shared, true},
		"one socket":           {socket, socket, true},
		"both ends of a pipe":  {keep(reading), keep(writing), true},
		"a file, opened twice": {log, keep(must(os.Open(log.Name()))), false},
		"one output":           {writing, writing, false},
		"the null device":      {null, null, false},
	} {
		first, second := holder(t, event(), event(), c.first, event(), c.first), holder(t, event(), c.second, event())
		if err := checkNoSharedFile([]Tree{{Root: first}, {Name: "1", Root: second}}); (err != nil) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
