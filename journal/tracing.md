# How a trace asks a host

A trace needs the sender's cache and the task's host. Hosts have no TCP listener, and an idle one does no work.
It must also run while the store has no majority. The options were weighed by reasoning; only the last was built.

| Option | Why not |
|---|---|
| A debug port on each host | 40,000 listeners, each with TLS and a firewall rule. It also says nothing of UDP, which is what fails. |
| The command sends datagrams itself | Whoever traces would hold `keys.yaml`, which can forge any packet, and would need UDP to every host. |
| An order through the log | Needs a majority. |
| **A replica or router asks by datagram** | Chosen. It has the key and the paths already, and a reader's certificate is enough to call it. |

The caller names only tasks. Every address that the node then sends to comes from the cluster's own tables.

The price is that "silent" is one node's view, and a replica on the wrong side of a partition finds every host
silent. So the command takes a second replica's report when the first has a silent host.

## No majority is needed to know the truth

A serving replica or a router holds only committed changes, so the highest revision in reach is simply the best.
Nodes are asked in the order in which changes spread, so one that knows less than the last really lags.

## The probe is a real packet

A separate message type would have needed its own copy of the forwarding rules, and would have tested that copy.
Instead the probe is `Data` with one flag. Routers needed no change to forward it. A host runs its usual code and
watches from outside where the packet goes, which costs other packets two tests of a bit.

A real probe draws real hints, and so repairs a stale cache. The tables and caches are therefore read first. It is
sent both ways and in two sizes, since a stream needs replies, and a small MTU loses only large packets.

## Causes before disagreements

The first disagreement in order is often harmless: one router is down, while the real trouble is a dead host. So
findings that stop packets are printed first.

On separate machines with the path between two hosts cut, only one direction was named as a detour. In the other,
the small probe was a plain miss, and it was the large one that met the cut. A retry of either now counts.

## History

A task's moves come from the feed's ring of changes, which every replica keeps anyway. A list for each task was not
built: at 2 million tasks even four entries each would outweigh the table. The log has no wall time, so each
replica notes the second in which it applied each run of revisions, outside the replicated state.

## A task that moves during the trace

A round reads the tables and then the hosts, so a task that moves in between seems to be nowhere. The first answer was to ask the
newest table again and start over, twice at most. It raised a false `task_absent` in CI, and in 1 of 384 runs on a crowded machine.
Scripted nodes showed three ways to get there:

| Way | Cure |
|---|---|
| The newest table was a follower's, which had yet to apply the move when it was asked again. | Ask every table that answered. |
| The task moved in all three rounds, and the third was reported though it was known to be void. | Go on for 10 s, then give no verdict. |
| Three rounds fitted into the instant between a release and its arrival. | While a move is open, a failure must last 1 s. |

More rounds would only have made the alarm rarer. Letting an arrived probe overrule the hosts' accounts was not enough either: a host that
is not found to hold its task sends no probe, so one direction would go untested.
