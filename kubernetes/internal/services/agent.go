package services

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/net/netns"
)

const (
	// An agent is asked every askEvery, and is taken to be paused once an answer takes answerPatience.
	askEvery, answerPatience = 250 * time.Millisecond, 500 * time.Millisecond
	// settling is how long one that is back may need until it forwards for every pod.
	settling = 2 * time.Second
)

// An agentWatch tells whether kubelet's probes can get through the node's agent.
type agentWatch struct {
	asked  atomic.Pointer[time.Time] // nil unless an answer is due
	missed time.Time                 // when it was last seen to be away
}

func watchAgent(ctx context.Context, address string) *agentWatch {
	w := new(agentWatch)
	go func() {
		for more := address != ""; more; more = wait.For(ctx, askEvery) {
			w.ask(ctx, address)
		}
	}()
	return w
}

// ask waits for any answer. Only silence on an open connection counts, so a wrong address hides no failed probe.
func (w *agentWatch) ask(ctx context.Context, address string) {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer func() { _ = c.Close() }()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	w.asked.Store(new(time.Now()))
	defer w.asked.Store(nil)
	if _, err := io.WriteString(c, "GET /livez HTTP/1.0\r\n\r\n"); err == nil {
		_, _ = io.Copy(io.Discard, c)
	}
}

func (w *agentWatch) isAway() bool {
	if asked := w.asked.Load(); asked != nil && time.Since(*asked) > answerPatience || isUnattended() {
		w.missed = time.Now()
	}
	return time.Since(w.missed) < settling
}

// isUnattended reports whether no process has the machine's device open, which takes its carrier away.
func isUnattended() bool {
	link, err := netlink.LinkByName(netns.MachineDevice)
	if errors.As(err, new(netlink.LinkNotFoundError)) { // so probes take no way that an agent would reopen
		return false
	} else if err != nil {
		slog.Warn("cannot tell whether the agent runs", "err", err)
		return false
	}
	return link.Attrs().RawFlags&unix.IFF_LOWER_UP == 0
}
