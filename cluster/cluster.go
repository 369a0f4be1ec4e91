// Package cluster generates and loads what the nodes of one cluster share: the
// replicas' addresses, a certificate for each role, and the datagram keys.
//
// A cluster directory holds:
//
//	cluster.yaml   the replicas' addresses; not secret
//	ca.crt         the authority that every certificate is checked against
//	ca.key         its key; no node reads it
//	keys.yaml      the datagram keys, for hosts, routers and replicas
//	ROLE.pem       a role's certificate and key
//	issued/        what the store has given this machine: its own certificate, and new datagram keys
//
// Only cluster.yaml and ca.crt are required, so that each machine can be given
// no more than its role needs.
package cluster

import (
	"errors"
	"fmt"
	"slices"

	"perch.example/perch/addr"
	"perch.example/perch/internal/node/grant"
	"perch.example/perch/internal/wire"
)

// MaxReplicas is the most replicas that a store may have.
const MaxReplicas = 9

// KeySize is the length of a datagram key's secret in bytes.
const KeySize = len(Key{}.Secret)

// A Key authenticates datagrams. It has an ID, which travels in each datagram,
// and a Secret.
type Key = wire.Key

// A Cluster is a cluster directory in memory. It is safe for concurrent use as
// long as its fields are not changed.
type Cluster struct {
	// Replicas are the addresses of the store's replicas.
	Replicas []addr.Locator

	keyring *keyring
}

// Generate makes a new cluster, with fresh keys for every role, in memory.
func Generate(replicas []addr.Locator) (*Cluster, error) {
	if err := checkReplicas(replicas); err != nil {
		return nil, err
	}
	c := &Cluster{Replicas: slices.Clone(replicas)}
	fresh, err := c.issueCertificates()
	if err != nil {
		return nil, fmt.Errorf("generate certificates: %w", err)
	}
	fresh.keys, fresh.seed = []Key{newKey(1)}, newSeed()
	c.keyring = newKeyring("", fresh)
	return c, nil
}

// WithReplicas returns the same cluster, to be looked for at other addresses. The
// two share their keys, also after a Reload.
func (c *Cluster) WithReplicas(replicas []addr.Locator) *Cluster {
	return &Cluster{Replicas: slices.Clone(replicas), keyring: c.keyring}
}

// Dir returns the directory that the cluster was loaded from, or "".
func (c *Cluster) Dir() string { return c.keyring.dir }

// Has reports whether the cluster holds the certificate of a role.
func (c *Cluster) Has(role Role) bool {
	_, ok := c.keyring.Load().certs[role]
	return ok
}

// DatagramKeys returns the datagram keys, or an error that says what is missing.
// Nodes send with the first and accept them all, which lets one be replaced in stages.
func (c *Cluster) DatagramKeys() ([]Key, error) {
	keys, err := c.fileKeys()
	return c.Grant().Keys(keys), err
}

func (c *Cluster) fileKeys() ([]Key, error) {
	keys := c.keyring.Load().keys
	if len(keys) == 0 {
		return nil, errors.New("the cluster directory has no " + keysFile)
	}
	return keys, nil
}

// RetiredKeys returns the last few datagram keys that have been replaced. They prove nothing any more.
func (c *Cluster) RetiredKeys() []Key {
	now := c.keyring.Load()
	return c.Grant().Retired(now.keys, now.retired[:min(len(now.retired), keptRetired)])
}

// drawnKeys bounds what DrawEarlierKeys returns.
const drawnKeys = 16

// DrawEarlierKeys returns a few of the keys from before RetiredKeys, at random, since there is no bound on their number.
func (c *Cluster) DrawEarlierKeys() (drawn []Key) {
	now := c.keyring.Load()
	files := slices.Concat(now.keys, now.retired)
	for i := 0; i < drawnKeys && len(files) > 0; i++ {
		if key, ok := grant.Draw(now.seed, c.Grant().Step, files, len(now.keys)+keptRetired); ok && !slices.Contains(drawn, key) {
			drawn = append(drawn, key)
		}
	}
	return drawn
}

func checkReplicas(replicas []addr.Locator) error {
	if n := len(replicas); n < 1 || n > MaxReplicas {
		return fmt.Errorf("a cluster needs 1 to %d replicas, not %d", MaxReplicas, n)
	}
	for i, replica := range replicas {
		if replica == 0 {
			return fmt.Errorf("replica %d has no address", i)
		}
		if slices.Contains(replicas[:i], replica) {
			return fmt.Errorf("replica %v is listed twice", replica)
		}
	}
	return nil
}

// ID returns a short name that differs between clusters, even if their replicas
// have the same addresses. It outlasts the replacement of every key.
func (c *Cluster) ID() string { return c.keyring.Load().id() }
