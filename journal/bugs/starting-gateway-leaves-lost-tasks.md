# A starting gateway leaves lost tasks (open)

**Found by** an independent test of the fix that lets a starting gateway survive a restore. Before that fix, the gateway never
became ready.

**Symptom.** A gateway was starting, and out of reach, when the store was restored. It created new tasks and served, but the first
ones stayed listed as lost. `perch task delete` removes them.

**Cause** (by reading). The census leaves them lost. `gatewayTasks` asks to delete them, but a host may delete a lost task only if
it owns it (`permitDelete`), and a gateway's have no owner.

**Not fixed, and no cure was built.** The recount could delete a pinned task that its host lacks, but that changes how old logs replay,
and would miss a task whose kind the backup lacks. Letting hosts delete lost tasks without owners would widen their rights.

**Test.** The script of this name, which fails.
