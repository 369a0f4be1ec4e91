package tcpload

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/mover"
)

// gates is how many namespaces all the movers of a machine make at once. Real hosts each have a kernel. Here a hundred
// or more share one, and its network lock, and so many waiting for that only cost the others their cores.
const gates = 8

// newNamespace takes one of the gates, which are files beside the hosts' directories. A mover that is paused with
// one in hand holds it up, and a kill frees it.
func (h *Host) newNamespace(id addr.ID) (*mover.Namespace, error) {
	h.making.Lock()
	defer h.making.Unlock()
	gate, err := os.Create(filepath.Join(filepath.Dir(h.dir), fmt.Sprint("gate-", uint64(id)%gates)))
	if err != nil {
		return nil, err
	}
	defer func() { _ = gate.Close() }()
	for err = unix.EINTR; errors.Is(err, unix.EINTR); {
		err = unix.Flock(int(gate.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return nil, os.NewSyscallError("flock", err)
	}
	return mover.NewNamespace(h.dir, id)
}
