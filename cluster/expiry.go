package cluster

import (
	"fmt"
	"time"
)

// ExpiryWarning is how long before a certificate's end checks begin to fail.
const ExpiryWarning = 30 * 24 * time.Hour

// Expires returns when the certificate that is in force for a role stops working, which is at its own end or its
// authority's. It is zero if the cluster has none for that role.
func (c *Cluster) Expires(role Role) time.Time {
	now := c.keyring.Load()
	cert, ok := now.certs[role]
	if !ok {
		return time.Time{}
	}
	if end := now.issuer(cert).NotAfter; end.Before(cert.Leaf.NotAfter) {
		return end
	}
	return cert.Leaf.NotAfter
}

// Expiring reports whether an end that Expires gave is near, or past.
func Expiring(end time.Time) bool { return !end.IsZero() && time.Until(end) < ExpiryWarning }

// CheckDates returns an error if this machine's clock is outside the life of a role's certificate.
func (c *Cluster) CheckDates(role Role) error {
	cert, ok := c.keyring.Load().certs[role]
	if now := time.Now(); ok && (now.Before(cert.Leaf.NotBefore) || now.After(c.Expires(role))) {
		return fmt.Errorf("the certificate in %s is valid from %s to %s, and the time here is %s", roleFile(role),
			cert.Leaf.NotBefore.Format(time.RFC3339), c.Expires(role).Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	return nil
}
