package host

import (
	"context"
	"math/rand/v2"
	"time"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/version"
)

// An agent shows its certificate again after firstShowRest, doubling up to lastShowRest. That also spreads a fleet's
// calls after an upgrade.
const firstShowRest, lastShowRest = time.Second, 30 * time.Second

// A showing is a certificate that the store has seen, and the cluster version then, which decides what it could record.
type showing struct {
	member  cluster.Member
	version version.Number
}

// showCertificates keeps the store told of the host's certificate, so that revoking the host ends the right one.
func (a *Agent) showCertificates(ctx context.Context) {
	reloaded := make(chan struct{}, 1)
	defer a.cfg.Cluster.OnReload(func() {
		select {
		case reloaded <- struct{}{}:
		default:
		}
	})()
	for shown, rest := a.registeredWith, firstShowRest; ; rest = min(2*rest, lastShowRest) {
		due := showing{a.cfg.Cluster.Member(), a.core.Version()}
		if due != shown && (a.showCertificate(ctx) == nil || due.version < version.V6) {
			shown = due
		}
		var again <-chan time.Time
		if due != shown || due.version < version.V6 {
			again = time.After(rest/2 + rand.N(rest/2))
		}
		select {
		case <-ctx.Done():
			return
		case <-reloaded:
		case <-again:
		}
	}
}

func (a *Agent) showCertificate(ctx context.Context) error {
	if err := a.cfg.Cluster.AdoptOwn(); err != nil { // or it would undo its directory's change-over
		return err
	}
	return a.callStore(lastShowRest, func(c *client.Client) error { return c.ShowCertificate(ctx, a.cfg.Listen, a.incarnation) })
}
