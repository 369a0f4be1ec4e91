# How a router knows that it is current

A router with an old table gives no wrong answer: each hint carries the revision it held at, and hosts refuse
what is below their floor. The harm is to time. It forwards to a host that may be off, and as long as it answers,
its hosts have no reason to leave it. So the work is in noticing quickly, and in losing nothing meanwhile.

Times here are from `internal/router`'s tests, which run real cores on a simulated clock with 1 ms links, under 40
seeds each.

## Two sources at once

The starting design follows one source and changes when it is silent for about 100 ms. That leaves a hole of 100 ms
plus a TLS handshake, just when a leader has died in mid-drain, and each attempt to return to the leader risks
another. It was not built. A router instead follows the leader and one other router, and skips the changes it
already has. Cut from the whole store, it still has each change within 3 ms (`TestField09DeadFeedWithGreenStatus`).
The price is a second copy of a stream that is about 100 bytes a second, plus heartbeats.

## Passing packets on

A router that is catching up could drop packets, hold them, or forward them by its old table. Any loss costs a
stream 200 ms, so it passes them to a serving router where it hears one, and holds them otherwise. A router that
restarts with an intact, old or empty disk and no store majority then loses none of the packets that reach it
(`TestField10RouterRestartsWithoutAMajority`). What remains: a peer that has just died counts as in reach for 90 ms,
and packets passed to it are lost.

## What counts as evidence

The starting design also takes an identifier past the end of the table as a sign of lag. But tasks are not trusted
and can send to any address, so one task could silence every router. Such a packet is only held, in a quarter of
the hold queue. Stamps, source versions and floors are set by agents, and do count.

No evidence is also a state. A router cut from the store and from its peers sees only cache misses, which carry no
revision. So one that hears nobody for 250 ms stops answering, unless it is the cluster's only router. Going silent
whenever the *store* is unheard was rejected, since an outage of the store would then stop all hints. That leaves
one gap: routers cut off together keep each other serving until a packet tells them better. [Detours](routers-out-of-reach.md#when-the-source-dies-too)
later closed it.

## Bugs that the tests found

| bug | found by | fix |
|---|---|---|
| A router resumed after a pause answered the packets queued in its socket from its old table, before any timer ran. | a scripted pause | The mode carries an expiry, checked for each packet. After a pause the leader's word no longer ends the wait, as it too may have been queued. |
| A snapshot from a source that died was waited on for 1 s. | a scripted silent death | A call ends when its peer's statuses stop. |
| A new router took its snapshot from the leader, the first to say that it needed one. | counting who served snapshots | It waits up to 50 ms to hear the others. |
| A restart showed a false "stranded" for a few ms before its survey ended. | reading the code, while chasing a failed restart test | A survey in progress counts as catching up. |
| Timeouts doubled with each failure so that a slow network cannot lock a router out. After a long partition they had grown on every call, and the router stayed behind for over 1 s after the heal. | random faults, then demanding recovery in 1 s | Only one call at a time may be patient. The others use twice the last measured connection time. |
| Time spent paused was added to open calls' deadlines, including calls made just after the pause. | the same, in 3 of 12 batches of up to 5,000 runs | Deadlines move to one beat after waking. The first guess, that the pause had inflated the measured connection time, did not stop the failures. |
| HTTP/2 reset a snapshot stream at its write deadline although nothing was being written. | the slow-reader test, with a 50 ms limit | The deadline is cleared after each send. |

After the last fix, 30,000 random fault sequences passed. `scenarios/router-faults.yaml` plays cuts, a pause and
restarts on real processes; it kept every promise on seeds 1 to 3.
