# An aborted cold move cannot restart a container whose shim was killed

**Found by** an independent test of the latest fixes. 0.5 has it too.

**How it showed.** A detached container's shim dies during a cold move's copy, and the move aborts. Each start then fails, since containerd's bundle in `/run` exists. The container's files stay.

**Cause.** Inferred, not shown: the wrapper holds up the `runc delete` of containerd's clean-up past its 5 s limit, so the bundle stays. `start` lacks the raw task delete that `deleteAll` has for such a leftover.

**Fix.** Before a restart, and as the move ends, the agent unmounts and removes a bundle whose delete was held up and whose task containerd has forgotten.
The raw delete was a wrong guess: by containerd's source, it needs the shim. To let the clean-up through would unmount the files in mid-copy.

**Tests.** `killed-shim-loses-a-task-whose-cold-move-aborts`.

**Cost.** One more call of containerd for a container whose delete was held up.
