# Eighteen statements contradicted another, or the product

**Found by** an independent reading of the third release's promises. Each was read again against the present code and documents. Where a promise was at stake, the stronger one stays.

| One place said | Another said | Now |
|---|---|---|
| Identifiers are never reused. | One can be issued twice after restores. | [They go on from the clock](identifier-issued-twice.md). A repeat needs a clock that was set back, or a very fast store, and is an open bug. |
| Streams deliver exactly once. | There were two exceptions. | Both are fixed: [first messages](first-messages-reach-two-copies.md) and [a repeated opening](opening-accepted-twice.md). |
| Replays, a small cache, lost bulletins and dead routers excuse no stall. | Each could take a stream past 2 s. | [One rule for routes](../one-rule-for-routes.md) cured those. The guarantees list the waits that remain. |
| A dead source with no majority excuses nothing, unless no router can know of the move. | The benchmark and the audit always excused it. | The audit excuses it only with no router up. The benchmark's judge still does, since it cannot see what routers know, and Testing says so. |
| Loss over 1% and an agent's restart suspend the bound. | The README and the checkers had neither. | The README's limits link to the exceptions. The audit excuses an agent's restart. Neither checker excuses loss, which is stricter. |
| Revisions have no gaps. | They leap after a restore or a vouch. | A slip. Package `addr` says so. |
| An epoch is one more at each loss. | It also rises at a deletion, and leaps after a restore. | A slip. `types.proto` says so. |
| Exit 3 means that it never happened. | A repeated change of replicas exited 3. | [The repeat succeeds](cancelled-replacement-goes-ahead.md). |
| Every write takes a request id. | `ChangeReplicas` takes none. | Its repeat is safe with `resume`, by the same fix, and the API's page says so. |
| A node that has not caught up must not answer. | A router that is cut off keeps answering. | A router that cannot confirm its table gives only leads, and [names need a quorum](dns-gives-the-previous-holder.md). Routers that hear each other still give hints, as they must without a majority. A stale hint only costs time. |
| Lookups are always answered. | A router that is catching up answers none. | A slip: a serving router sheds none. |
| A callback that panics fails its task. | A panic in `Checkpoint` only aborts the move. | The second is what happens, and loses less (`TestPanicInCheckpointKeepsTheTask`). Package `host` says so. |
| Followers answer only `RegisterHost`, and three methods stream. | They answer four more, and `Backup` streams too. | A slip. The API's page agrees with `store.proto`. |
| A host keeps nothing on disk. | One with namespaces saves state that its tasks need. | A slip. That state is under `/run`, and Deployment lists it. |
| A safe host may be switched off. | An uncordoned host was still called safe. | [An uncordon withdraws it](../safe-to-switch-off.md). |
| The store does not keep a task's arguments. | Its disks and backups hold them. | The warning is right: they stay in the log and in unconfirmed orders. The first now says that a restart does not reuse them. |
| A host of another wire format exits. | One with saved state starts. | It must, since its restart needs no store. Only one that registers exits, and Operations says so. |
| Larger UDP datagrams are fragmented. | QUIC's are not. | The claim is gone, and the README's limits name QUIC. |

**Tests.** Those of the linked fixes. No test reads the corrected wording.
