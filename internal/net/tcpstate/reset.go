package tcpstate

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/net/segment"
)

// Reset ends every connection through the device, which must be paused. Listeners, and connections within the task, stay.
// It returns the resets that the kernel does not send by itself.
func (w *Watch) Reset() (resets [][]byte, err error) {
	w.mu.Lock()
	kernel := w.kernel
	w.mu.Unlock()
	if kernel == nil {
		return nil, nil
	}
	err = withTable(kernel, w.self, func(t *table) error {
		open, err := t.flows(connections)
		for i := 0; i < len(open) && err == nil; i++ {
			err = t.destroy(open[i])
		}
		if errors.Is(err, unix.EOPNOTSUPP) {
			resets, err = resetByPackets(kernel, t)
		}
		return err
	})
	return resets, err
}

func (t *table) flows(states uint32) (all []flow, err error) {
	sockets, err := t.list(states, func(socket) bool { return true })
	for _, s := range sockets {
		all = append(all, s.flow)
	}
	return all, err
}

// destroy aborts a socket, which sends its peer a reset.
func (t *table) destroy(f flow) error {
	// The kernel would take the listener in place of a connection that has just ended.
	s, err := t.find(f)
	if err != nil || !s.exists() {
		return err
	}
	err = t.exchange(t.request(unix.SOCK_DESTROY, unix.NLM_F_ACK, f, s.cookie), nil)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ESTALE) {
		return nil
	}
	return err
}

// resetByPackets is for a kernel without CONFIG_INET_DIAG_DESTROY. It leaves handshakes, which hold no data.
func resetByPackets(kernel Kernel, t *table) (resets [][]byte, err error) {
	const synchronized = connections &^ (1<<stateSynSent | 1<<stateSynReceived)
	open, err := t.flows(synchronized)
	if err != nil {
		return nil, err
	}
	for f, state := range newStill(kernel, t.self).states(open) {
		if state.Packet != nil {
			err = errors.Join(err, kernel.Inject(f.toward(t.self, segment.RST, state.Ack(), 0).Build().Packet))
			resets = append(resets, state.Carrying(state.Seq(), segment.RST|segment.ACK, nil).Packet)
		}
	}
	left, unlisted := t.flows(synchronized)
	if len(left) > 0 {
		return nil, errors.Join(err, fmt.Errorf("the one at port %d takes no reset", left[0].local))
	}
	return resets, unlisted
}
