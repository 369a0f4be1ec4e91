# ListenAgain was refused because its agent's report was late

**Found by** an independent test of the core.

**Symptom.** A program whose agent has `Namespaces` crashed, and lost its first datagrams on its return. `ListenAgain` was
refused: the task "is not lost".

**Cause.** Such an agent does not register again. It reports the dead listener by UDP, and the restart, by TCP, came first.

**Fix.** The restart is asked anew while the store has the program's task as lost or on this host, and no listener here has it.

**Test.** `TestListenAgainWaitsForItsAgentToReportTheLoss`, and the script of this name.

**Cost.** One read for each such refusal.
