package loop

import (
	"log/slog"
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
	load := func() {
		keys, _ := c.DatagramKeys()
		fingerprint := c.Fingerprint(role)
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.codec.SetKeys(keys) == nil { // a reload never takes the keys away
			l.fingerprint = fingerprint
		}
	}
	stop := c.OnReload(load)
	load()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.logger, l.unfollow = logger, stop
}

// answerKeyCheck reports whether a message was a question for the loop itself.
func (l *Loop) answerKeyCheck(from addr.Locator, m wire.Message) bool {
	check, ok := m.(*wire.KeyCheck)
	if ok = ok && !check.Reply; ok {
		l.Send(from, &wire.KeyCheck{Reply: true, Fingerprint: l.fingerprint})
	}
	return ok
}

func (l *Loop) complain(now time.Time, last *time.Time, text string, args ...any) {
	if l.logger != nil && now.Sub(*last) >= complainEvery {
		*last = now
		l.logger.Warn(text, args...)
	}
}

func (l *Loop) wrongVersion(now time.Time, datagram []byte) {
	l.stats.WrongVersion++
	l.complain(now, &l.toldVersion, "wire format mismatch: dropping datagrams of another version; is a node running another release?",
		"theirs", datagram[0], "ours", wire.Version)
}

func (l *Loop) unauthenticated(now time.Time, datagram []byte) {
	l.stats.Unauthenticated++
	l.complain(now, &l.toldKey, "dropping datagrams that no key here opens; see `perch keys check`", "key_id", datagram[2])
}
