# Room, dry runs and cold moves

## The problem

A drain placed by the number of tasks and knew no size. Parallel checkpoints killed a task on a source that was 64% full, and an arrival killed a bystander.
An operator learned that a task could not move by freezing it, up to five times.

## Who keeps the accounts

| Option | Verdict |
|---|---|
| Replicate each host's room and each task's size | Not built. Both change all the time, so the log would carry the roll call of 40,000 hosts, and still be stale. |
| Learn only from refusals | Not built. Each wrong guess opens and aborts a move, and a dry run could say nothing. |
| **Hosts admit; the leader keeps a soft copy to steer by** | Chosen. A host measures afresh for each admission, so a stale or new leader costs one refusal and no freeze. |

A host subtracts its reservations whole from what it measures, though moves have taken part of them already. That can only delay a move: it says no once nothing is under way.
Reservations count as of the measurement's start, or a task that arrived meanwhile would be in neither figure.
Two hosts that swap tasks each reserve as a source, and then wait for the other. So a move that waits for its target's room is no reason to say "later".
The first test of that passed with the rule removed, until it held back the handoff so that both sources reserved first.

With streamed checkpoints, all 3 and both 2 tasks of the two scripts now live; admission was not measured alone on real processes.
In the simulation, 3,000 seeds with tight memory broke no rule in 26,259 moves. Without the subtraction of reservations, three of its tests fail.
The simulation missed that a real replica's inbox dropped both new messages. The first test through the API found that.

A mover that cannot check says so once, and its moves then take no further step.

## Who decides that a move is cold

The first design gave the source one of five modes, and let it decide. Then the store could not know what had happened if the target's agent restarted, and a source could send
a cold move to an older target. Now the leader asks the source first, and decides. A move is cold or not from its begin, and the source only verifies that.

A program is loaded under ptrace and held before its first instruction, at both ends. So a target that cannot execute it refuses before the release, and an abort is an ordinary resume.
At first the packets were cut before the stop signal, as in a live move. A server that flushes to a database as it stops would have lost that data, so they now pass until it has ended.
After an abort the source destroys the closed connections, or a server without `SO_REUSEADDR` could not have its port.

A deadline at first assumed 50 MiB/s for files. The first script for it used a link of 1 Mbit/s and missed the deadline, since a cold move needs the files too. Two guesses at which files were wrong
(the interpreter; then the directory that it wrote in). They were its working directory, 56 MiB, and after that 2.6 MiB a task. The script now makes memory the obstacle. The link [is now measured](bugs/deadline-assumed-a-fast-link.md).

## Turns at the target

Twelve sources, each with 16 MiB for one empty host, over 500 Mbit/s:

| Design | Longest freeze, ms | Drain, s |
|---|---|---|
| Sources alone | 3,500 | |
| The sources' limiter, at the target too | 2,088 | 3.9 |
| The same, growing by one at a time ("Assess namespaces through their mover, and measure hosts' memory and disk") | 2,228; 2,266; 1,933 | 3.8 to 3.9 |
| **The limiter, with turns spaced by a state's time at the best rate** | 419; 386; 432 | 4.1 to 4.5 |

The guess that the limiter grew too fast was wrong. It infers a limit from how long jobs take, and freezes of equal states varied sixfold, so it found none in time.
A source gives back a turn that it cannot use at once, so neither host holds one while it waits for the other's. States under 256 KiB take no turn.

## A slow target

A source cannot see whose link is slow. It sets a crawling move aside and lets another begin, and does not try that again until some state has gone much faster.
Beside one task bound for 10 Mbit/s, 23 others took 1.0 s against 7.7, and 0.6 s alone. A source whose own link is slow pays with one pair of overlapping freezes.
