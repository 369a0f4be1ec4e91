# A DEL during a move left a task that ran nowhere, or deleted one that had come back

**Found by** independent tests of containers and the CNI plugin.

**How it showed.**

- A runtime called DEL on the source after the freeze, as the docs allowed, and the move then aborted. The target discarded its copy, and the
  source "resumed" a task with no device. It was listed as running, and a drain moved the empty task and said "0 lost".
- A container stopped during its checkpoint. DEL left the task alone since it was moving, and forgot it, so no later DEL or GC found it.
- A program under `perch run` ended during a move, and its task stayed `running` for good, with its name taken.
- A DEL whose call to the store took a second deleted a task that had meanwhile left and come back, into a new container.

**Cause.** DEL decided once, from a record that it had read before it asked the store, and nothing was owed afterwards.

**Fix.**

- After `resume`, a task whose namespace went during the move is lost, unless the mover has attached another.
- A DEL that meets a moving task leaves an intent. Once the move has had its ending, the agent deletes the task if it stayed. The intent is dropped if the task left,
  got another container, or lost a good checkpoint, so that such a loss stays in view. Meanwhile the task cannot move without a namespace. Nor can one whose ADD is under way.
- A task that is lost in a move keeps its owner in the store, as any other lost task does. Without that, the first version of this fix left it `lost` after DEL and GC.
- DEL checks that the attachment is still the task's latest *after* it has read the version that guards the deletion.

**Tests.** `tests/namespaces/detach_test.go`. Those of the three faults with DEL failed without the fix. `TestResumeMayReplaceADeletedContainer` guards against the fix doing too much.

**Cost.** Intents gain a field. A task whose ADD was killed cannot move for a minute, unless DEL comes first.

**Not chosen.** Holding the DEL until the move ends would keep the device, but some runtimes take the network down as the last step of their checkpoint, which would then
wait for itself. The processes have gone by then in any case.
