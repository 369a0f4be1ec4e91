# A step that replaced its namespace and then failed got no `discard`

**Found by** an independent test of the [mend that spares another copy in the same epoch](owed-discard-kills-a-container-that-came-back.md), which brought it.

**How it showed.** `restore` or `resume` attached a second namespace in place of the first, and failed. The ending still named the first, so the second passed for a later copy, and nothing was discarded.

**Fix.** The ending takes the record that this agent has used in its epoch. It does not if it was inherited or its task has moved, since the task may then have come back; the first draft lacked those two conditions.

**Test.** `TestDiscardTakesTheNamespaceThatAFailedStepPutInPlace`, and the script of this name, also with `HOW=resume`.

**Cost.** One more read of the task's record in a `discard`.
