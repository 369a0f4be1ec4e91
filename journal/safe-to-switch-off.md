# "Safe to switch off" as a fact

**Problem.** Operators cut the power on this answer, and it was false in four ways. A host that booted in a drained rack was the emptiest,
so the drain gave it 75 of 150 tasks and exited 0. An uncordoned host was refilled by the drain that had called it safe. An uncordon
itself reported "safe". A move's target listed no task. The common cause was that "safe" was an event in a drain's record. It was true
when written, nothing kept it true, and it was replayed for ten minutes to anyone who asked again.

| Option | Verdict |
|---|---|
| Patch each path | Not built. It leaves the replay: a caller that resumes after an uncordon still hears the old events. |
| Refuse an uncordon while a drain is kept | Not built. Rolling upgrades return each host as it empties. |
| Abort the whole drain at any uncordon | Not built, for the same reason. The drain now empties the rest, and then ends as aborted. |
| Keep `Host.Safe`, which only a cordon can hold, and show events and outcomes through it | Built. One function changes cordons, and it clears the fact. A stale `HostSafe` goes out as `HostWithdrawn` under the same sequence number, so resuming still works. |

A repeated request is answered without the log, so a deposed leader could give a stale "safe". A repeat now waits for a read index.

**Racks.** A rack's cordon is copied onto each host that is in it or joins it. Deriving a host's state from its rack would have been
shorter, but then `perch uncordon HOST` does nothing in a drained rack, and scripts rely on it. The first version kept the cordon after
the rack's last host was retired. That broke the documented return of a retired name, so a plain cordon now ends with its rack, and only
one with a reason outlives it.

**Restores.** The first version cordoned every empty host after a census, since the lost history might have called any of them safe. Three
end-to-end tests that follow the manual then had no host to move to. Only hosts that may really have been cordoned are now.

**The check.** The simulation holds each page of a drain to the committed history at the moment when a replica makes it, and asks for old
drains again at random. With the old bugs planted, in 1,000 seeds each:

| Planted | Seeds that fail |
|---|---|
| A host that joins is not cordoned, and the outcome is not checked | 293 |
| The outcome is replayed as it was recorded | 289 |
| Events are replayed as they were recorded | 170 |
| An uncordon reports safe | 316 |
| Incoming tasks do not count | 25 |

The earlier check asked only whether a host had tasks at the revision of its event, and never drained a rack.
