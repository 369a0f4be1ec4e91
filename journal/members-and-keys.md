# Changing members and keys on running nodes

## Who tells whom of a new replica

| Option | Verdict |
|---|---|
| Reload `cluster.yaml` everywhere | Not built. A replacement would wait on 40,000 copies of a file. |
| Make each change a revision of the feed | Not built. The roster belongs to the log, below the state machine, and would be kept twice. |
| Add the list to messages that already flow | Built: the leader's status, the bulletin that lists the routers, and a header on each answer. It costs no datagram. |

The header matters because a busy client never polls for a leader, and would not learn the members otherwise. The
test replaces all three replicas under a client, routers and hosts that were configured with the old ones.

**A removal could lose the majority.** The leader counted a replica as running for 500 ms after its death, so removing
a live one in that time was accepted. Found while writing the end-to-end test, which at first slept through the window.
A removal now waits to hear afresh from those who stay.

## When a change is over

The Raft library counts new members once a replica applies the change, and only a leader tells a replica what has committed. A
commit index alone was never synced. That left three ways to have a running majority and no leader, until a stopped replica came back:

- The command returned, and the leader and the old replica stopped before the news of the commit had arrived.
- The news had arrived, but a follower then restarted and forgot it.
- Only the leader stopped, in mid-change. The newcomer had the longest log and took itself for a learner, so it neither
  campaigned nor voted for the others, who needed its vote.

| Option | Verdict |
|---|---|
| Wait for every follower | Not built. One that hears nothing would hold up the answer. |
| Commit an empty entry after the change, which carries the commit index to a majority's disks | Not built. A leader that has removed itself cannot, and it does nothing for the third case. |
| Report the synced commit index | Not built. The earlier release rejects a report with another field. |
| Sync the commit index before applying a change, wait for a majority to report it applied, and let a replica without a leader learn commits from reports | Built. It costs one fsync for each step of a change, and no message changes. |

A majority that includes the leader is enough, because every majority without the leader shares a member with it. A refusal
waits too: the client takes "is a member already" after an unknown attempt for success.

A report gives the index and term of the last entry applied. A replica trusts it up to its own last entry of that term, since one
leader wrote both. Reports first gave only the end of the log, which taught nothing to a replica that lacked that term; two more
leaders that each died with one entry unspread were enough. Whoever can win an election holds every applied entry, so this has no gap.
The library takes a commit index only at start, so the node is started afresh, which to the others is like a crash.

`TestTheLeaderMayDieAtAnyStepOfAChange` failed on 76 of 2,000 seeds before, and on none after. None of those hit the third
case, which has a scripted test.

What remains:

- Until the answer, an election may need a majority of the old members. If the leader dies while a dead replica of three is being
  replaced, two of three are gone.

## Repeating a replacement

"NEW is a member and OLD is not" does not show that the replacement happened. It also holds if OLD is mistyped and NEW came by `add`, and
exit 0 would then invite the operator to stop a replica that still votes. So each replica remembers whose seat a member took, as it applies
the change, and only that pair succeeds again. Keeping it in snapshots was not built, as it would change what is stored. Without the record,
the refusal says so and lists the members.

## Keys

- **Files and SIGHUP**, not keys sent through the store (not built). Hosts hold no connection to it, and a new datagram
  key sealed under the old one is no use against whoever stole the old one.
- **The hard part is knowing that a stage has reached everyone.** So each node answers a datagram with a fingerprint
  of what it has loaded, and refuses a reload that skips a stage.
- **The cluster's ID was a hash of its authority.** It names runtime directories and marks routers' tables and
  backups, all of which a new authority would have orphaned. Later authorities carry the first ID in their names.
- **A replica signs its own address.** Only `ca.key` could add one to `replica.pem`, and that stays off the fleet, so curl was locked out of each new
  replica until a renewal. `replica.pem` is now an intermediate for the one name. A role needs a certificate straight from the authority.
- **Retiring an authority closes its connections.** TLS checks a certificate once, and a watch can last for weeks.

## Repeated changes, and how news travels

| Repeated | While the change is under way | After it |
|---|---|---|
| `replace` | Waits for it | Exits 0 if the leader saw NEW take the seat of OLD. Otherwise exits 3 and lists the members. |
| `add` | Waits for it | Exits 3: "is a member already" |
| `remove` | Exits 3 | Exits 3: "is not a member" |

The leader has no record of a replacement if it has since started from, or fetched, a later snapshot. It then cannot tell a
repeat from a mistyped address. So a script that retries on exit 3 should stop once `perch replica list` has the newcomer.

| Who | Learns the members from | Within |
|---|---|---|
| Routers | The leader | 25 ms |
| Hosts | Their router's bulletins | 5 s |
| The Go client and `perch status` | Each answer of a replica | The next call |

Until a change has been answered, an election may need a majority of the old members as well as of the new. The store forgets a retired host after ten minutes.

| Node | Is asked | Is found within | Then |
|---|---|---|---|
| Host | By the leader as it registers, with each order, and every 10 s | 2 s of being asked | It is listed as unreachable. It keeps its tasks and is given no more. |
| Router | By replicas and routers, twice a second | 3 s | The other routers take its share of the hosts. |
| Replica | The same | 3 s | It passes on the lead. |

A dead host is unreachable too. Perch never concludes from that alone that it is off. While neither routers nor hosts
answer the leader, it blames no host. A host that reaches a router stays ready while the store is away.

A machine with neither a firmware UUID nor a machine id is known only by its answers. A clone that has been refused once stays refused while the host has tasks, even if the host falls silent.
