# The host agent's rules

These are the places where the agent departs from the starting design, and why. They were settled by reasoning
about failure traces; the options that lost were not built.

## No floor on disk

The starting design saves the highest version installed before each use, so that a restarted agent cannot take
a delayed older hint. That puts a write on the packet path. But an agent that restarts has lost its tasks, so it
must register anyway, and the revision of that registration is above every version that it can have seen. The
registration's revision is therefore the floor, and the agent has no disk at all. The price is that a host cannot
start while the store has no majority. It would have no tasks to serve then either. An agent whose tasks outlive it
does save its floor: see [namespaces](namespaces.md).

## A released source never thaws

The starting design lets a released source thaw if the target says that it never ran the task. That needs the
source to keep the frozen copy until the commit, which may be as long as the store has no majority, and it opens
the A→B→A forwarding loop. Instead, a target that has confirmed the state never refuses by its own choice. It
refuses only when the store says that the source kept the task or is gone. The source can then free its copy at
the release. What is given up: nothing, unless the target's restored copy is fenced, and then the task is lost
in either design.

## Held packets are copied as they come

Forwarding held packets at the release sends them as one burst. A task that 1,000 hosts talk to, frozen for 5 s,
has about 15,000 of them, over 15 MB of socket memory against the 208 KiB that Linux grants by default. So the
source sends each on as it arrives, and both hosts hold it: the source for a thaw, the target for the release.

## Silence belongs to the locator, not to the entries

The first plan marked every entry at a silent locator as doubted, and let a router's answer clear the doubt. With
a dead source and no store majority, the router confirms the old locator, so the doubt clears and the next
retransmission is lost too. At a 1 s backoff, two lost retransmissions after the commit break the 2 s promise.
So a locator stays silent until it speaks, and meanwhile its packets go through a router, which always has the
latest mapping.

A watch starts only for a node not heard from in the last 100 ms. Otherwise the final acknowledgement of every
exchange, which is never answered, would cost a ping and a reply.

## One lock, no hand-offs

Whichever goroutine has a packet or a timer runs the agent directly. Go's own timers round up to a millisecond
on an idle process and wake a second thread, so the loop uses a timerfd. Reads and writes are raw `recvmmsg` and
`sendmmsg`, which never block and so need not be announced to the scheduler.
