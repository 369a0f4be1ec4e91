package main

import (
	"context"

	"perch.example/perch/addr"
)

// A system is a running cluster of Perch or etcd. Its methods fail if an answer is wrong.
type system interface {
	// start returns once the cluster takes writes.
	start(ctx context.Context) error
	// load fills an empty table with the workload's tasks, each on its home.
	load(ctx context.Context) error
	// attach returns once every host will hear of changes to its peers.
	attach(ctx context.Context) error
	// change makes all the changes at once, and returns the version that each was given.
	change(ctx context.Context, burst []change) ([]uint64, error)
	// list reads the whole table, and shows it to each if that is not nil.
	list(ctx context.Context, each func(id addr.ID, at addr.Locator)) (tasks int, err error)
	// connect opens a connection of its own to the leader.
	connect(ctx context.Context) (writer, error)
	close()
}

// A writer is safe for concurrent use.
type writer interface {
	// create makes n tasks with consecutive identifiers.
	create(ctx context.Context, n int) (batch, error)
	// remove deletes them, provided that they have not changed.
	remove(ctx context.Context, b batch) error
	close()
}

// A batch is the tasks that one request created.
type batch struct {
	first   addr.ID
	version uint64
	count   int
}
