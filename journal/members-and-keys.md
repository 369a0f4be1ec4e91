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

## Keys

- **Files and SIGHUP**, not keys sent through the store (not built). Hosts hold no connection to it, and a new datagram
  key sealed under the old one is no use against whoever stole the old one.
- **The hard part is knowing that a stage has reached everyone.** So each node answers a datagram with a fingerprint
  of what it has loaded, and refuses a reload that skips a stage.
- **The cluster's ID was a hash of its authority.** It names runtime directories and marks routers' tables and
  backups, all of which a new authority would have orphaned. Later authorities carry the first ID in their names.
- **Retiring an authority closes its connections.** TLS checks a certificate once, and a watch can last for weeks.
