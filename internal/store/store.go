// Package store runs one replica of the mapping store.
package store

import (
	"context"
	"errors"
	"log/slog"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/transport"
)

// Config configures a replica.
type Config struct {
	Cluster *cluster.Cluster
	// Listen is one of Cluster.Replicas.
	Listen  addr.Locator
	Network transport.Network // nil means the machine's
	// DataDir is durable. RuntimeDir must outlive the process but not the boot.
	DataDir, RuntimeDir string
	Logger              *slog.Logger // nil discards
	// Saved, if set, is told of each move whose commit this replica has synced to its log, before
	// the replica acknowledges it.
	Saved func(move addr.Revision)
}

// Stats counts a replica's work.
type Stats struct {
	// Requests counts API and feed calls.
	Requests          uint64
	BytesIn, BytesOut uint64
}

// Store is a running replica.
type Store struct{}

// Init prepares one replica's directories for a new cluster.
func Init(Config) error { return errors.ErrUnsupported }

// Start runs a replica. It returns once the replica listens.
func Start(context.Context, Config) (*Store, error) { return nil, errors.ErrUnsupported }

// Close stops the replica.
func (*Store) Close() error { return nil }

// Done is closed once the replica has stopped.
func (*Store) Done() <-chan struct{} { return nil }

// Err says why it stopped.
func (*Store) Err() error { return nil }

// Stats returns the counters so far.
func (*Store) Stats() Stats { return Stats{} }
