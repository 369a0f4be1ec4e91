# A move opened a container's ended input again

**Found by** an independent review of the design.

**How it showed.** A containerd job had read its input to the end. After a move, its next read waited for ever. The script is `move-reopens-a-containers-ended-input`.

**Cause.** containerd keeps the name of a task's input after it has ended, and the target went by that name.

**Fix.** The source sees whether the shim still has the pipe's writing end, and sends that in a label. The target then calls `CloseIO`.

**Wrong guess.** I first looked for any end of the pipe. The shim keeps the reading end for good.

**What is left.** An input that a client ends during the copy is still opened again, and so is any at a target of 0.7.

**Cost.** One listing of the shim's descriptors, before the copy.

**Tests.** The script, under both engines.
