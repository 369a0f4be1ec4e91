# Rolling upgrades

## The problem

The upgrade from 0.3 to 0.4 restarted each tier whole, and the next would have stopped the store. With an empty third log edition, one upgraded replica of three took
the lead, wrote one entry, and both others exited. Nodes reported no version, so nothing could wait for them.

## The design

The store replicates one cluster version, and no node writes anything later. Orders and the replicas' statuses carry it to hosts and routers, which save it with their
state. Reports and replies to probes carry each node's release back. All four are trailing bytes, which 0.4 ignores, so there is one codec.

| Question | Options | Choice |
|---|---|---|
| Where are the nodes' releases kept? | In the log; in the leader's memory | In memory. The log cannot hold a new field before the version rises, and a record goes stale when an agent goes back without registering. `finish` counts only answers that come after the call. It costs one probe a host, paced at 128 a millisecond. |
| How does a router learn the version? | A change in the feed; the status | The status. A change would spend a revision in every new cluster, and order does not matter, since a new router reads both formats. |
| Does a silent host hold the version back? | Always; never; unless it is off or was drained | The last. A large fleet always has machines in repair, but a silent host with tasks may come back old. |
| What about a host that returns too old? | Fence it; ignore its answers | Ignore them. A fence would destroy tasks that upgrading its agent saves. |

## A new client and an old store

Protobuf skips unknown fields, so an old leader would drop a new request's guards. The client had a table of the last field that 0.3 read in ten messages, which every
release would have had to renew. Asking the leader for its release first leaves a race, since the lead passes between releases all through an upgrade.

Each call now demands the client's release, in a header that 0.4 already refuses when it is strange. After that refusal the call goes again as JSON, in which an
unknown field is an error. That costs one more round trip and the batching, and only while an old replica leads.

## Wrong guesses

- **"An empty store is a new store."** The first design began at the latest version whenever the revision was zero. An idle store of 0.4 is also at zero, and its first
  new leader would have stopped the others. Now `init` records the version.
- **"Optional groups of fields compose."** A remembered outcome left out its empty groups, so a third edition's group would have been read as the second's. It would
  also have entered the digest while replicas of 0.4 still compared theirs. Empty groups before a full one are now written, and later ones are not.
- **"The feed's snapshot can always take 0.4's newest format."** 0.4 refuses format 7 unless it has reaches, so its version has two formats. The writer had seven.
- **"Refuse every call of an old node."** A `perch run` of 0.4 may live for months, and must still delete its task. Only the calls by which a node joins are refused.

The wording of a refusal is part of the digest too. So 0.4 recorded four histories of up to 3,000 random commands, and today's build must match every outcome, digest
and snapshot in them, byte for byte.
