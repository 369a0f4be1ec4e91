# The store did not know which certificate a host had

**Found by** independent tests of the operator's tools through an upgrade, and of the store's fixes.

**How it showed.** Under 0.5, a running host's machine took a token with another name. After the finish its host was revoked, and that certificate still worked.
A change-over under 0.5 also counted for a host with a directory of its own, which the first revocation cut off. And under 0.6, an agent that was stopped during a change-over kept the shared certificate alive for good.

**Cause.** The store learned of a certificate at a registration, or guessed at a join. An agent with `--namespaces` does not register again.

**Fix.** An agent calls `ShowCertificate` when it starts without registering, when its certificate's name changes, and when the cluster version rises. The store logs only what differs.
Before the finish the leader keeps it in memory, and `perch upgrade finish` logs it before it answers.

**Dropped on paper.** Ending every certificate that has no host would end those of spare machines. Refusing while one exists could never be cleared.

**Tests.** `revocation-misses-a-certificate-from-before-the-finish`, `agent-stopped-in-a-change-over-keeps-the-shared-certificate-for-good`, `TestAChangeOverBeforeTheFinishCutsNoSecondDirectoryOff` and
`TestAnAgentThatMissedAChangeOverEndsTheSharedCertificateAsItStarts`.

**Cost.** A call and an operation of version 0.6. After the finish every agent calls the leader once, spread over 30 s.

**What is left.** If the leader has changed since the agent started, the store knows only after that call, and never if the machine is cut off first. `TestARevocationNeedsNoWordOfACertificateFromBeforeTheFinish` is expected to fail.
