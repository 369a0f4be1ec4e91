# A restore that outlived its agent kept its copy

**Found by** an independent test of the clients and connectors.

**How it showed.** A target's agent was killed during a move program's `restore`, which then attached a namespace. The next agent's `discard` was not told of it, and a later restart of the task there adopted that old copy.

**Cause.** That of `cancelled-restore-keeps-its-copy`: no agent connected the attachment, so its record kept epoch 0.

**Fix.** An inherited ending follows the same rule. It looks again after `discard`, since the step may have run until then, and repeats `discard` if it finds a namespace.

**Test.** `TestDiscardFollowsARestoreThatOutlivedItsAgent` failed before. The script holds, as does a variant whose step attaches after the next agent has started.

**Cost,** by argument. The ending knows neither whether `restore` began nor who attached the namespace. So one that a runtime attaches while the agent is down in mid-move is cut off and discarded too,
as one from before the crash already was. One that is attached after the task's restart has a later epoch, and is spared.

**Left,** by argument. There is no second look after a `discard` that had to wait for a mover that was down. By then the namespace is more likely to be the next move's.
