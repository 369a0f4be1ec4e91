// Package history owns the evidence of a run: the journal that each node appends to as things happen, and the log of
// what the coordinator asked for and did. It decides nothing; package judge reads it afterwards.
package history

import (
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
)

// Time is nanoseconds on CLOCK_MONOTONIC, which all processes of a machine share. Zero means never.
type Time int64

// Go's own monotonic readings come from the same clock without a system call, but hide their origin.
var epoch, epochTime = calibrate()

// calibrate pairs a reading of each clock, from the tightest of several tries in case one is descheduled.
func calibrate() (at time.Time, t Time) {
	best := time.Duration(1<<63 - 1)
	for range 32 {
		var ts unix.Timespec
		before := time.Now()
		if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts); err != nil {
			panic("history: CLOCK_MONOTONIC: " + err.Error())
		}
		if took := time.Since(before); took < best {
			best, at, t = took, before.Add(took/2), Time(ts.Nano())
		}
	}
	return at, t
}

// Now returns the current Time.
func Now() Time { return epochTime.Add(time.Since(epoch)) }

// Local converts t for use with this process's timers.
func (t Time) Local() time.Time { return epoch.Add(t.Sub(epochTime)) }

// Add returns t+d.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns t-u.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Kind says what a Record reports, and which of its fields are set besides At.
type Kind uint32

// The kinds of Record. Their numbers are part of the journal's format.
const (
	Booted Kind = iota + 1 // the node started, or started again with no tasks

	Opened    // Task dialled the stream of Slot whose generation is Value
	Reset     // that stream ended before Task closed it
	Sent      // Task gave message Seq of Slot to its stream; its host's entry for the peer had version Value, or 0
	Delivered // Task received message Seq of Slot; Value is as in Sent
	Echoed    // Task received the echo of message Seq of Slot
	Garbled   // Task received bytes that are not a message meant for it

	Resumed   // Task runs here from now on; its state has been carried between hosts Value times
	Suspended // Task is frozen; Value is as in Resumed
	Stopped   // Task is gone from here; Value is as in Resumed
	Frozen    // the scenario's freeze holds Task for Value nanoseconds from At
	BadState  // the state of Task arrived with the wrong hash

	Mapped // the host installed or used version Value for Task
	Saved  // the replica synced the commit of the move whose id is Value

	Restored      // the state of Task arrived whole; Value is as in Resumed
	Retransmitted // a stream of Task sent a packet again to the task whose identifier is Value
)

// Record is one entry of a journal.
type Record struct {
	At        Time
	Task      addr.ID
	Value     uint64
	Slot, Seq uint32
	Kind      Kind
	sum       uint32 // set by the journal
}
