package host

import (
	"context"
	"math/rand/v2"
	"time"

	"perch.example/perch/client"
)

// An agent shows its certificate again after firstShowRest, doubling up to lastShowRest. That also spreads a fleet's
// calls after an upgrade.
const firstShowRest, lastShowRest = time.Second, 30 * time.Second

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
		due := a.cfg.Cluster.Member()
		if due != shown && a.showCertificate(ctx) == nil {
			shown = due
		}
		var again <-chan time.Time
		if due != shown {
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
