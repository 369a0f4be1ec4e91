// Package schedule decides when each move may begin, and says which limit binds a drain. It is pure, and reads no state:
// the driver tells it what happens to moves. Nothing here outlives a leader.
//
// There is one mechanism. A start must pass every limit on its way, and waits at the first that is shut:
//
//  1. Parallel: the drain has fewer moves open than its caller allows.
//  2. Over, or Rest: enough time has passed since its last start.
//  3. Routers: the moves whose news has yet to reach every host fit in the least room that a router reports.
//  4. Network: moves get through the log, to both hosts, into the routers' feed and once round between hosts without queueing.
//  5. Source: the task's host has taken up the moves that it was given.
//  6. Group: the task's group has fewer moves open than the plan allows.
//
// A caller's single move passes only Routers and Network. The last two hold up only their own tasks. A target is never waited
// for, since another can be chosen: see Scheduler.Burden.
//
// journal/drain-scheduler.md has the designs that were tried.
package schedule
