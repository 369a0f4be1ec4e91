# Reaching a host that the leader cannot

## The problem

With only the leader's datagrams to one host lost, that host's drain never ended, and `perch host off --if-silent` lost a task that every other node could reach
(`one-blocked-path-stops-a-drain`). The store took one path's silence for the host's.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Pass the lead on | Two bad paths, from different replicas, leave no good leader. |
| Ask the others before calling a host silent | It saves the task, but the drain still never ends. |
| A tunnel that the host unwraps | It needs new agents, so it would not work in mid-upgrade. |
| Another node sends the plain orders, and wraps the report | Chosen. A host already answers whoever last sent it orders, so it needs no change. A relay keeps one address. |

After 100 ms without an answer, each retry also goes through one replica, one router and one host, taken in turn. The node that brings a report back carries all later
orders, beside the direct path, until a report comes directly. The script's drain now ends, and its stream waited 4 ms at most.

The first version kept whichever path had answered last. After one lost probe that was the relay, for good, and the host's word on its free memory went there and
no further: a simulated drain aborted 21 moves. Now a direct answer wins, and relays also carry room, checks and a rejoining host's account.

A silent host costs four datagrams a retry where it cost one, and two once it is unreachable. Orders and reports give up 11 bytes for the wrapping. A host that only
a few other hosts reach can still be called unreachable, until the draw finds one of them. That costs it no task, since `--if-silent` [first tries them all](bugs/reachable-host-is-called-unreachable.md).

## A host that was given up

Such a host stopped its old copies only if it could ask a router under a key that the router knew (`given-up-host-that-missed-new-keys-runs-on`). Replicas now answer
under retired keys too. For a host that knows no node that is left, the store keeps the incarnations that lost tasks, past their hosts' retirement, and the
roll call fences each under every key. Doing so for every host that is off would cost up to 17 datagrams a round for each short-lived program that ever joined, and
those have no copy to stop.
