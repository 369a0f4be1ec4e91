# Names are written to all routers, and read from one

**Problem.** DNS answers without the store, and nothing corrects a stale name. Release 0.4 let a quorum of routers answer, and hid a new name from every reader until no quorum lacked it.
That took marks in `/dev/shm`, a list of newcomers, and a wait in each read. Four bugs stayed open. Removed routers still formed a quorum, an old mark revived, one name failed every list, and one reboot ended DNS.

**Invariant.** A name leaves a task that exists only once every listed router knows that it may.

| Option | Verdict |
|---|---|
| Commit at once, and confirm when all routers have it | Not built. A router that is cut off between the two gives the old holder while reads show the new, so reads would wait as before. |
| Routers sync each change, and answer from their saved table | The first plan. An independent test of it had two routers removed as stopped, which came back with their disks and gave the old holder. To them that looks just like a power cut. |
| The same, but a restarted router must hear all that its table lists | Not built. It fails likewise once all routers have been replaced. |
| A promise from each router, outside the log | Not built. It needs terms, and a way to pass promises to a restarted peer. The feed has both. |
| **A notice in the feed, then the change. No disk is trusted.** | Built. |

The leader commits a notice for each task that would lose its name, waits until every router reports that revision, and then proposes the naming. The state checks the notices again,
since another naming may have got in between. The leader keeps standing just the notices that its callers need, so a new leader withdraws the old ones with no further rule.
Removing a running router takes the same two steps, with a notice to that router alone.

A router is a *witness* from when it catches up with a majority of replicas, or with another witness, until it stops or sees its own notice. The leader's word is not enough: a paused leader that was deposed
would make a witness of an old table for good.

After a restore, the store may not know every router. It therefore lists each one that a rejoining host names, and takes no name from a task until it is reopened.

## What it costs

- A handover is refused while any router is away, and takes two commits in place of one. Other namings no longer need any router.
- If every router restarts while the store is down, DNS ends until the store is back. The marks bridged that within one boot.
- Without the store a missing name is SERVFAIL, and a router that is cut off may give a deleted task.

## Wrong guesses

- A router of 0.4 also calls itself a witness, so at first only cluster version 0.5 let one witness vouch for another. An emptied router learns that version from replicas alone, and so stayed mute with the store down
  (`rebooted-router-ends-dns`). The status now says whether its router knows notices.
- The old bookkeeping looked safe to delete, since it is no part of the digest. But a replica of 0.4 may get its snapshot from a newer one, so it stays for edition 2.

## Evidence

The simulation's rule `TrueNames` checked 86,449 answers beside 384 notices. Each of these changes breaks it:

| Change | Caught by |
|---|---|
| The leader does not wait for routers | The first storm, and the cut in mid-handover |
| Routers ignore notices | The cut in mid-handover only |
| A restarted router trusts its disk | The return of removed routers only |

## A removed router that keeps running

It went on giving names while the leader's last word was fresh. Cut off just before a handover, it gave the old holder for 0.5 s
(`removed-router-gives-an-old-name-for-a-moment`). Making the removal wait that long would not do, since the cut can come at any later time.
So a router gives no names from the notice of its removal on, and hosts ask another.

## Three more ways to an old holder

| Way | Cause | Cure |
|---|---|---|
| Cut off between the notice and the commit | A router gave a noticed name while it "heard the leader", which is always a claim about the past. The simulation allowed 1 s for that. | A noticed name is never given. Hosts ask again, and an outside client's question waits for the outcome. The simulation allows nothing. |
| Restarted, and hearing only replays | A new process has no replay windows, so old statuses of a majority made it a witness. A leader's word alone also let it answer. | Statuses and detours echo a number that each run draws. Only a witness answers. |
| Cut off, and unknown to a restored store | The router cannot tell that from an outage, nor the store from a fleet without it. | A host that lists the router names it as it rejoins. So with no replica in reach, outside clients are answered only while such a host answers pings. |

For replays, a feed's answer looked like enough proof of life. But a peer that has itself restarted from an old disk answers feeds, and its replayed status says "witness".

The last cure costs the answers of a router that reaches no host at all. It cannot help if the router is cut off together with a host, and the operator goes on without that host
(`host off`, or `reopen --leave-silent`): that island still lives in the lost history.
