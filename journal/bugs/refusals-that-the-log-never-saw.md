# Final refusals that the log never saw, and calls without a term

**Found by** an independent test of clients' records, by reading. The last row was found by `tests/checker`, seed 7.

**Cause.** Some answers were made beside the log, from the leader's present knowledge.

| How it showed | Fix | Test |
|---|---|---|
| A request was refused for the cluster version, a replica's address, a plan's unknown name or a missing seed. Another copy of it could still commit. | The leader first logs a placeholder under its id. | `TestTheLeadersFinalRefusalOutlastsItsCauseAndItsLeader`, `TestTheLeaderRefusesNoRequestWhoseCopyIsAheadInTheLog` |
| A client whose term had ended could call `ChangeReplicas`, `Vouch`, `Reconcile`, `FinishUpgrade` and `CreateJoinToken`. | They carry the term. The first three are no commands, and go by what that replica knows. | `TestAnEndedTermMakesNoOperatorsCall` |
| The repeat of a lost move had another `checkpoint_host` once the task was restarted. | It comes from the remembered outcome, whose detail has always named it. | `TestAMovesOutcomeNamesItsCheckpointsHostAfterTheRestartToo` |

**Rejected on paper.** A new operation for the placeholder could not be logged before the version rises, which is just when it is needed. It is an old one that names no host.
Calling those refusals overloaded would have clients retry what only an operator can mend.

**Cost.** Such a refusal takes a commit. Its repeat has the same reason, but a general detail.
