# Names, and DNS that never reaches the store

**Problem.** Addresses had to be pasted into configuration. Names must hit the right task when they change hands, resolve without a majority, and survive a restore.

## Where a name is looked up

| Option | Verdict |
|---|---|
| The client reads the address, then writes | Not built. The name can change hands in between, and a retry would act on its next holder. |
| The leader looks it up before proposing | Not built. Earlier entries are still in flight, and a retry would have other content, so it would be refused as a conflict. |
| The command carries names, and the state machine fills them in | Built. They follow the body, so commands without any keep their bytes and hashes. |

A host's right to delete is checked before the proposal, so hosts must give addresses.

`--take` is one change that both gives and removes, and a second only tells the old holder's watchers. In the other order a router
could say NXDOMAIN in between, and resolvers would keep that.

## Holding 2 million

Replicas and routers clone their state for each snapshot, on the thread that commits or forwards. Two Go maps would be copied whole, and give the collector
2 million strings. So text lies in immutable pages of 64 identifiers, and the reverse index is 8,192 sorted buckets that are copied on write.
With names of 27 bytes that is 51 bytes each, 0.4 ms for a clone, and 0.9 µs to find one. Snapshots give each name by how it differs from the last, in 12 bytes.

| Cost | No names | First version | Now | What changed |
|---|---|---|---|---|
| A router's start, empty disk | 0.18 s | 1.22 s | 0.67 s | Decoding went from 1.09 s to 0.32 s. |
| Its peak memory | 114 MiB | 454 MiB | 269 MiB | Buckets are sized beforehand. |
| Applying a creation | 6.5 to 6.8 µs | 9.0 µs | 7.9 µs | A search starts where a uniform key should be. |
| Deleting 100,000 scattered tasks | 76 to 86 ms | 376 ms | 217 ms | That, and a removal clears a bit instead of copying its page. |

We guessed that sorting dominated decoding. Sized buckets, a counting sort and counting parents by runs together gave only 0.82 s, on other cores. The profile then showed checking
the names' syntax at 38%. One pass for that, on a second goroutine, gave the rest. The deletion still holds the replica's thread twice as long as a bulk request should. Creations and
references by name are limited to 10,000 a request for that reason.

A change in the feed grew from 32 to 48 bytes in memory, so each log takes 12 MiB and not 8. On the wire, one without a name is as before, and so is a snapshot with none.
Feed messages and detours had been bounded by count, which long names would have overflowed. They are now bounded by bytes.
Commits beside 2 million names took 2.7 and 3.6 ms at the median in two runs, against 2.8 to 3.0 ms with none.

Sizes, starts and lookups are from `go test ./internal/router ./internal/mapping/names -run '^$' -bench 'Names|Fleet'`, on 24 cores of an AMD EPYC virtual machine.

## A restore

Hosts know no names, and telling them would put names in every order and handoff. Routers know them all, so the furthest router's replace the backup's. Keeping the backup's
would silently send a name that had been moved back to its old task. That is still what happens when no router answers.

Sending only what changed would need a revision for each name and a record of removals. The whole set is 24 MB for 2 million, or about 19,000 pages. The census
asked for one page a millisecond, so a router is now asked for its next page at once. We have not timed a census of that size.

## A change that no router has

The audit's seed 7166412 took a name over as the majority went, and DNS gave the previous holder for 4 s ([audit](audit.md)). Answers already waited for the routers in reach, but
with none in reach that wait was empty, and the caller was told "committed". A write that gives or frees a name now also needs the condition that a move's commit needs: one router has it.
After 500 ms more the outcome is unknown. A repeated request waits in the same way, and so does each write of a batch.

Holding every deletion would stop them all while routers are down, so the feed's log says whether one freed a name. If the log no longer reaches that far, it is taken to have.
A watch or a read can still show a change that no router has, and that is what the audit saw. A host that goes off frees its pinned tasks' names without this wait.

## DNS

A router answers only when it would give a hint. It says nothing to a host otherwise, and the host asks the next router, and fails the question after 0.6 s.
A name with only longer names under it must be NODATA, or resolvers that minimise their questions stop there. So the index counts suffixes.

The agent relays a task's question as opaque bytes, and the only state is the open question. It keeps no cache, which would add its own staleness to the TTL.

| For outside names | Verdict |
|---|---|
| A second `nameserver`, reached through a gateway | Not built. musl asks all servers at once and takes the first answer, so an outside NXDOMAIN could win. |
| Agents ask their machine's resolver | Not built. Every cluster would gain a way to leak data, with no gateway. |
| Routers forward, if given an upstream | Built. Only tasks' questions go, so a router is no open resolver. |

Tasks have no TCP to the resolver, which would need a stack in the agent. Routers fetch a large answer over TCP, and at first passed on the addresses that fit.
A task took those for the whole, so an answer that does not fit is now a failure ([kernel-and-cni](kernel-and-cni.md)).

`perch run` covers `/etc/resolv.conf` in the supervisor's mount namespace. CRIU runs in there too, so the checkpoint has no mount. The kernel drops such a
mount when the machine renames a new file over the old, so the supervisor watches its mounts and covers it again.

| Lookups of random names, two runs | One client, median | 64 clients |
|---|---|---|
| From outside, a goroutine for each | 130 and 160 µs | 96,000 and 85,000 a second |
| As hosts, on the router's shards | 104 and 120 µs | 168,000 and 125,000 a second |

Clients shared the router's cores. In a task, 1,000 calls of glibc's `getaddrinfo` took 0.69 ms at the median and 1.1 ms at p99. With two of three replicas killed, and then one of two routers,
none of 1,000 failed and the longest took 21 ms.

## Missing names and slow upstreams

A resolver tries `typo` in the zone and then by itself. The second drew REFUSED, which glibc reports as "try again". With no upstream, tasks now get NXDOMAIN for every outside name.

Each of three tries had a socket for 1 s, so an upstream that took 1.2 s was never heard. Tries now stay open, and the script's lookup takes 1.3 s. Equal questions share one lookup, since some resolvers start afresh each second.

| For `db.prod` beside a dead upstream, which took 4 s | Verdict |
|---|---|
| `ndots`, so that the zone comes first | Not built. With the store down, every outside lookup would first wait for a SERVFAIL. |
| The router answers with the task | Not built. Any host could then take `example.com` from all tasks. |
| The outside question fails after 1.5 s if a task has that name | Built. It takes 1.6 s. |

The quorums and waits above were replaced by [notices](notices.md).
