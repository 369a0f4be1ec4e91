package watchdog

import (
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const timeout = 2 * time.Minute

// A manager keeps systemd's timer.
type manager struct {
	mu     sync.Mutex
	timer  *time.Timer
	killed bool
	deaf   bool
}

func (m *manager) notify(message string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	var usec int64
	if _, err := fmt.Sscanf(message, "WATCHDOG_USEC=%d\nWATCHDOG=1\n", &usec); err != nil || m.deaf {
		return
	}
	if m.timer.Stop(); usec > 0 {
		m.timer.Reset(time.Duration(usec) * time.Microsecond)
	}
}

func (m *manager) set(field *bool, to bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	*field = to
}

func TestOnlyANodeThatIsStuckAndHasNothingToLoseIsKilled(t *testing.T) {
	for name, c := range map[string]struct {
		killed bool
		live   func(w *Watchdog, m *manager, hang func())
	}{
		"starting": {false, func(*Watchdog, *manager, func()) {}},
		"slow":     {false, func(w *Watchdog, _ *manager, _ func()) { w.Watch(func() { time.Sleep(timeout * 3 / 4) }) }},
		"stuck":    {true, func(w *Watchdog, _ *manager, hang func()) { w.Watch(hang) }},
		"frozen just after a task came": {false, func(w *Watchdog, m *manager, _ func()) {
			w.Spare(true)
			m.set(&m.deaf, true)
		}},
		"stuck with a task, of which the first word was lost": {false, func(w *Watchdog, m *manager, hang func()) {
			m.set(&m.deaf, true)
			w.Spare(true)
			w.Watch(hang)
			m.set(&m.deaf, false)
		}},
		"stuck after its tasks left": {true, func(w *Watchdog, _ *manager, hang func()) {
			w.Spare(true)
			w.Spare(false)
			w.Watch(hang)
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			m, freed := new(manager), make(chan struct{})
			m.timer = time.AfterFunc(timeout, func() { m.set(&m.killed, true) })
			w := start(timeout, m.notify)
			c.live(w, m, func() { <-freed })
			time.Sleep(time.Hour)
			m.mu.Lock()
			if m.killed != c.killed {
				t.Errorf("%s: killed is %v", name, m.killed)
			}
			m.mu.Unlock()
			w.Stop()
			close(freed)
			time.Sleep(timeout)
		})
	}
}

func TestItFeedsTheSocketThatSystemdNamesAndHidesIt(t *testing.T) {
	name := fmt.Sprint("@perch-watchdog-test-", os.Getpid())
	socket, err := net.ListenPacket("unixgram", name)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	t.Setenv("NOTIFY_SOCKET", name)
	t.Setenv("WATCHDOG_USEC", "16000")
	t.Setenv("WATCHDOG_PID", fmt.Sprint(os.Getpid()))
	w, err := Start()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Stop()
	message := make([]byte, 100)
	_ = socket.SetReadDeadline(time.Now().Add(time.Minute))
	if n, _, err := socket.ReadFrom(message); err != nil || !strings.Contains(string(message[:n]), "WATCHDOG=1\n") {
		t.Errorf("got %q, %v", message[:n], err)
	}
	if os.Getenv("NOTIFY_SOCKET") != "" {
		t.Error("children inherit the socket")
	}
}
