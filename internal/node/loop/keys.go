package loop

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/wire"
)

// complainEvery bounds the log lines about datagrams that cannot be read, since anyone can send those.
const complainEvery = time.Minute

// Follow keeps the loop's keys those of the cluster until Close, answers KeyChecks for a node in a role, and
// logs why datagrams cannot be read. The logger may be nil.
func (l *Loop) Follow(c *cluster.Cluster, role cluster.Role, logger *slog.Logger) {
	l.retired.cluster.Store(c)
	var loading sync.Mutex
	load := func() {
		loading.Lock()
		defer loading.Unlock()
		step := c.Grant().Step // first, so that it is never ahead of the keys
		keys, _ := c.DatagramKeys()
		answer := wire.KeyCheck{
			Reply: true, Step: step, Fingerprint: c.Fingerprint(role), Certificate: c.CertificateSum(role), Expires: uint64(max(c.Expires(role).Unix(), 0)),
		}
		l.retired.setKeys(l.self, c.RetiredKeys())
		if l.SetKeys(keys) == nil { // a reload never takes the keys away
			l.loaded.Store(&answer)
		}
	}
	stop := c.OnReload(load)
	load()
	l.complaints.mu.Lock()
	l.complaints.logger = logger
	l.complaints.mu.Unlock()
	l.control.mu.Lock()
	defer l.control.mu.Unlock()
	l.unfollow = stop
}

// SetKeys replaces the datagram keys. The first one seals. Calls must not overlap, or come from inside a node.
func (l *Loop) SetKeys(keys []wire.Key) error {
	err := l.control.setKeys(keys)
	if err != nil {
		return err
	}
	l.keys.Store(&keys) // first, for a worker that starts meanwhile
	for _, s := range l.driver.stations() {
		err = errors.Join(err, s.setKeys(keys))
	}
	return err
}

// A KeyWatcher hears of signs that the datagram key is changing. Its functions must not block, or call the loop.
type KeyWatcher struct {
	Unreadable func() // a datagram came that no key opens
	Asked      func(*wire.KeyCheck)
	Answered   func(from addr.Locator, step wire.KeyStep) // optional
}

// WatchKeys sets the loop's one watcher.
func (l *Loop) WatchKeys(w KeyWatcher) { l.watcher.Store(&w) }

// unknownKey looks at a datagram that no present key opens.
func (l *Loop) unknownKey(datagram []byte) {
	if w := l.watcher.Load(); w != nil {
		w.Unreadable()
	}
	l.fenceRetired(datagram)
}

// answerKeyCheck reports whether a message was for the loop itself.
func (l *Loop) answerKeyCheck(from addr.Locator, m wire.Message) bool {
	check, ok := m.(*wire.KeyCheck)
	if !ok {
		return false
	}
	switch w := l.watcher.Load(); {
	case check.Reply && w != nil && w.Answered != nil:
		w.Answered(from, check.Step)
		return true
	case check.Reply:
		return false
	case w != nil:
		w.Asked(check)
	}
	l.Send(from, cmp.Or(l.loaded.Load(), &wire.KeyCheck{Reply: true}))
	return true
}

// complaints logs the drops that an operator can cure, or should report.
type complaints struct {
	mu                 sync.Mutex
	logger             *slog.Logger
	version, key, form time.Time // when each was last logged
}

func (c *complaints) explain(datagram []byte, err error) {
	switch {
	case errors.Is(err, wire.ErrVersion):
		c.log(&c.version, "wire format mismatch: dropping datagrams of another version; is a node running another release?",
			"theirs", datagram[0], "ours", wire.Version)
	case errors.Is(err, wire.ErrUnauthenticated):
		c.log(&c.key, "dropping datagrams that no key here opens; see `perch keys check`", "key_id", wire.KeyID(datagram))
	case errors.Is(err, wire.ErrMalformed):
		c.log(&c.form, "dropping datagrams of a length that no node sends", "bytes", len(datagram))
	}
}

// unreadable is for a record that one of the fleet's own nodes has sealed.
func (c *complaints) unreadable(from addr.Locator, steer wire.Steer) {
	c.log(&c.form, "dropping a malformed message from a node of this cluster, which is a bug", "from", from, "steer", uint8(steer))
}

func (c *complaints) log(last *time.Time, text string, args ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.logger != nil && time.Since(*last) >= complainEvery {
		*last = time.Now()
		c.logger.Warn(text, args...)
	}
}
