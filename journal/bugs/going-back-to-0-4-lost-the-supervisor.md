# An agent that went back to 0.4 could not find a later supervisor

**Found by** an independent test of the operator's tools, in 0.5.

**How it showed.** Before `upgrade finish`, a source went back during a freeze, and its program stayed stopped. A program that had moved ran on after its task was deleted.

**Cause.** Since 0.5 a supervisor's socket goes by its copy's token, whatever the cluster version. 0.4 looks under the task's address, and takes no socket for no program.

**Fix.** The steps of a move know the cluster version. While that is 0.4, both ends link the socket under the address too. That name can serve one copy, so a task cannot arrive until its last copy there has ended.
An agent of 0.5 tries the address when a token's socket has gone, so a supervisor now ignores the endings of other copies.
A symbolic link was rejected on paper: neither old release replaces one that dangles.

**Tests.** `TestAnAgentOf04FindsTheOneCopyThatLives`, `TestASupervisorIgnoresTheEndingsOfAnotherCopy`, `going-back-in-mid-move-leaves-a-program-frozen` and `going-back-leaves-a-deleted-program-running`.
`holds-mid-upgrade-from-0-5` goes back to 0.5.

**Cost.** One link before the freeze, at version 0.4 only. Such a program [cannot move under agents of 0.4](drain-in-mid-upgrade-moves-no-program.md).
