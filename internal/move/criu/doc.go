// Package criu orders the steps of a live or cold move of one task, and is the engine that moves processes with CRIU.
// It runs in a mover, which is no process of the task's. docs/design.md shows its place among the layers of a move.
//
// Start at [Pipeline], which lists the steps. It tries package standby first, and uses CRIU for what a standby cannot carry.
//
//	pipeline.go, rounds.go     the order of the steps, and the rounds of copying
//	engine.go, standby_*.go    the choice of engine, and a move by standbys
//	checks.go                  what refuses a move, and at which moment
//	container.go, program.go   the two kinds of [Workload], which differ in how the task was started
//	files.go                   the [Carrier] that takes the task's files along, under both engines
//	freeze.go, brake.go        the freeze for CRIU, and the notes from which an abort undoes it
//	omitted.go, traits.go      what CRIU's images leave out; most other files have one such kind of state each
//
// Both kinds of workload keep to the same recipe. CRIU runs inside the task's network namespace, so it has none to
// dump. It locks no traffic and skips connections that have not been accepted, since the agents hold and carry those.
// What CRIU would then drop without a word is either carried beside its images, or refused.
// The processes are stopped throughout a dump, and an abort undoes from notes whatever CRIU has left in them.
//
// # Adding a kind of state that CRIU drops
//
// To carry it, add a trait. Write a function that reads the state and a function that gives it to a copy, as readIOPriority and
// setIOPriority do, and add a row to the list in traits.go for threads, processes or descriptors. The reader returns zero for the
// usual value. The target gives the copy each value that it lacks, reads the value back, and aborts the move if it differs.
// A target refuses a trait whose name it does not know. TestStateIsCarried, in tests/memory, has the cases.
//
// To refuse it, add a row to checks.go with a remedy. A check at the moment running also serves the dry run.
//
// Neither affects a move by standbys, which has kinds of its own.
package criu
