// Package watchdog lets systemd restart a node whose threads have stopped answering. It speaks sd_notify(3).
package watchdog

import (
	"fmt"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// feedings is how many fit in the unit's WatchdogSec, so that a slow answer misses only some.
const feedings = 16

// A Watchdog is fed for as long as its node starts or answers. Without one in the unit, it does nothing.
type Watchdog struct {
	timeout time.Duration
	notify  func(message string) // never blocks
	stop    chan struct{}
	ask     atomic.Pointer[func()]

	mu     sync.Mutex // keeps a feeding from undoing a later Spare
	spared bool
}

// Start takes systemd's variables out of the environment, since a child such as runc would act on them.
func Start() (*Watchdog, error) {
	socket, usec, pid := take("NOTIFY_SOCKET"), take("WATCHDOG_USEC"), take("WATCHDOG_PID")
	if socket == "" || usec == "" || pid != "" && pid != strconv.Itoa(os.Getpid()) {
		return &Watchdog{notify: func(string) {}, stop: make(chan struct{})}, nil
	}
	n, err := strconv.ParseUint(usec, 10, 50)
	if err != nil || n == 0 {
		return nil, fmt.Errorf("$WATCHDOG_USEC cannot be %q", usec)
	}
	// It is opened now, since a node that runs out of descriptors is not stuck.
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, fmt.Errorf("open a socket for systemd's watchdog: %w", err)
	}
	return start(time.Duration(n)*time.Microsecond, func(message string) {
		_ = unix.Sendto(fd, []byte(message), 0, &unix.SockaddrUnix{Name: socket}) // every feeding repeats all
	}), nil
}

func take(variable string) string {
	value := os.Getenv(variable)
	_ = os.Unsetenv(variable) // never fails on Linux
	return value
}

func start(timeout time.Duration, notify func(string)) *Watchdog {
	w := &Watchdog{timeout: timeout, notify: notify, stop: make(chan struct{})}
	var answered atomic.Bool
	go w.repeat(func() {
		if ask := w.ask.Load(); ask != nil {
			(*ask)()
		}
		answered.Store(true)
	})
	go w.repeat(func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if answered.Swap(false) || w.spared {
			w.feed()
		}
	})
	return w
}

func (w *Watchdog) repeat(f func()) {
	for {
		f()
		select {
		case <-w.stop:
			return
		case <-time.After(w.timeout / feedings):
		}
	}
}

// feed stops systemd's timer for a node that is spared, which may then even be frozen.
func (w *Watchdog) feed() {
	timeout := w.timeout
	if w.spared {
		timeout = 0
	}
	w.notify(fmt.Sprintf("WATCHDOG_USEC=%d\nWATCHDOG=1\n", timeout.Microseconds()))
}

// Watch ends the start, which may take any time. From now on the watchdog is fed only when ask has returned.
func (w *Watchdog) Watch(ask func()) { w.ask.Store(&ask) }

// Spare says whether a restart would lose something, in which case there is none. It tells systemd at once, and never blocks.
func (w *Watchdog) Spare(spared bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.spared = spared
	w.feed()
}

// Stop ends the feeding, so that a node which hangs while it closes is restarted too.
func (w *Watchdog) Stop() { close(w.stop) }
