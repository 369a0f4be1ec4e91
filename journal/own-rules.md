# A task's own firewall and routes

A live move gives a task a new network namespace. Whatever the task had added to the old one was at first lost in silence, and then refused. Now `task/netrules` carries it.

## Options

| Option | Verdict |
|---|---|
| Let CRIU dump the namespace | Perch makes the namespace and its device ahead of the freeze, and CRIU treats it as external. To give that up costs every task's freeze, for the few that have rules. |
| `nft list ruleset` and `nft -f`, `ip route save` | Short. But a task chooses its tables' names and comments, and root's `nft -f` obeys `include`. It also needs those programs on every host, and starts them in the freeze. |
| Decode with google/nftables, which Perch has | It skips an expression that it does not know, so a rule could come back wider. |
| **Replay the kernel's own netlink messages** | No text and no decoding of expressions. The kernel refuses what it cannot make, and the move aborts. |

The firewall goes in as one transaction, after the restore and before any packet.

## What a plain replay got wrong

- The kernel reports attributes that it refuses: handles, use counts, a set's backend, and a timeout of 0 in a `dynset`.
- It lists a set's intervals in an order in which it may not take them.
- It does not report the protocol that an iptables extension was checked against. Those are refused, as are flowtables, anonymous chains and tables that a process owns.
- Address translation is refused too. Perch finds a task's connections by the ports on the wire, which would no longer be its sockets'.

## Wrong guesses

**That the rules were the whole state.** With `ct state established accept` and a policy of drop, the target cut off every open connection. So the tracked connections move as well.
The kernel does not report their windows, so they are marked liberal.

**That a task only adds.** The first version sent the routes that it did not recognize. So a task that had deleted its default route got it back. Now every live move sends them all, and the target makes its own match.

**That only peers' packets meet the firewall.** Perch learns a socket's sequence numbers by giving it a stray SYN-ACK ([tcpstate](../internal/net/tcpstate)). The tracker calls that invalid, and a move with a
closed connection aborted. Three ways round it:

| Option | Verdict |
|---|---|
| Make the tables dormant meanwhile | An agent that dies then leaves the task unguarded. |
| Add a rule that accepts strays | It changes the task's firewall, and a peer could send such a segment. |
| **Mark that connection liberal, and send data outside its window** | It draws the same answer. It is tried only for a socket that stays quiet, so the target waits 50 ms for it first. |

CRIU also probes the kernel with a connection over loopback, in a program's namespace, and hung for 30 s behind a firewall that dropped it. That is now refused before the move, with the rule to add.

A cold move starts the task anew, so it sets up its rules as it did the first time.
