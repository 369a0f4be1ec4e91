# Spread groups, and a budget of hosts

**Problem.** A roll through eight racks of three hosts, with 2,400 tasks, left 62 of 600 three-replica services with two replicas on one host, and 201 with two in one rack. Seven racks could be drained at once, and `perch status` said only "Healthy".

| The same roll | Two on a host | Two in a rack | Most hosts out, when seven racks are asked for at once |
|---|---|---|---|
| Before | 62 | 201 | 21 |
| With groups, and a budget of 6 | 0 | 0 | 6 |

Each is one run on three cores. The groups alone give the first two columns, and the budget alone the third. A drain of 343 tasks took 0.7 s.

## Groups

| Question | Chosen | Not chosen |
|---|---|---|
| Where is a task's group kept? | In the replicated state | In the source's assessment, as its cold policy is. That tells only of the tasks that move, and placement needs those that stay. |
| How does it steer? | As tiers of hosts, tried in turn: a free rack, a free host, the fewest | As a weight on the load. A large enough difference of load would then put two together. |
| What if no host is free of the group? | Share one | Wait. A service with more replicas than hosts would stop every drain. |
| How does a container get one? | From its network's configuration, or `perch task spread` | From its label. A task is created when the network is attached, where no runtime gives labels, and asking the runtime would cost every container's start a call. |

**A race.** The leader chooses the targets of a whole group of starts before the log applies any. Two replicas that leave together then both see one host as free: of four, one shared a host needlessly. So each start carries the neighbours that the leader saw, and the log refuses it if there are now more.
The log cannot choose again by itself, since only the leader knows who has room.

**One placement.** The dry run had its own ranking, which knew nothing of zones. It now seats the preview's hosts in a machine of its own, and calls the drain's search, with its questions to targets as the filter.

## The budget

| Question | Chosen | Not chosen |
|---|---|---|
| Does a waiting drain cordon? | No | Yes, as a paused one does. Seven waiting racks would then be out of service, and the first drain would fill the last rack. |
| A drain that is larger than the budget? | Refused | Host by host. A drained host counts until it is uncordoned, and an uncordon aborts its drain. |
| A drain with a deadline? | Begins at once | Waits. Its machines would end with their tasks. |
| Who lets a drain in? | The leader, at its sweep | The state machine, at each of the five things that can free the budget |

A drain that is let in gets a new serial number. With its old one it would take a host's tasks over from a drain with a deadline that had overtaken it.

**A wrong test.** The driver's rig drained the first rack whatever it was asked, so the first test of a roll passed and showed nothing. The test of the queue, which failed, gave that away.

**Not done.** No drain waits for moved tasks to be healthy, and none prefers hosts that have been patched: an eighth of the tasks moved twice.
