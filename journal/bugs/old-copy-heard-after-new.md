# A task heard from a peer's old copy after its new one

**Found by** an independent test of containers and fencing.

**How it showed.** A writer's host was cut off and stated off, and the writer restarted elsewhere. A server heard from the new copy, and then moved or had its agent restarted. When the cut healed, the old copy's writes reached it.

**Cause.** Only the host's cache remembered the writer's epoch. Later work gave each task a window for each peer, with its epoch, which a move carries. The tester's script then passed, but for a restart only by luck:
the restarted agent woke the server's TCP connection, whose packet brought the new mapping into the cache. With UDP alone, 76 old datagrams arrived. A task with many peers also forgot the quiet ones.

**Fix.** The epochs of restarted peers are kept in the memory that outlives an agent, and go along if a task then moves. A task does not forget a quiet peer that has been restarted. An agent that registers afresh clears that memory, which may be of another store's tasks.

**Test.** `TestTaskThatHasHeardANewCopyNeverHearsAnOldOne` in `internal/agent/path`, of which four cases failed without the fix. The script without its TCP connection then passed.

**Cost.** The agent's `marks` file grows from 32 to 160 KiB.

**The first fix had a limit.** That memory has 512 places for each sixteenth of a host's tasks, and a new peer displaced an old one. A task with 98,000 recent peers also forgot restarted ones.
Now nothing is displaced. What finds no place goes to a file of the task's own before the packet is delivered, and the file goes when the task does. `TestNoNumberOfRestartedPeersLetsAnOldCopyIn` and
`TestAFloodOfPeersDisplacesNoRestartedOne` cover them. Past those places, the first packet of each restarted peer costs a write, and while the directory is full such a peer is not heard.
A table that grows was not built: it is shared, and a moving task takes all of it along, so every host would in time hold every restart in the fleet.

**What is left.** An agent of the third release leaves no such memory for its successor.
