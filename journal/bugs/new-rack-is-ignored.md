# An agent with namespaces ignored a changed rack

**Found by** an independent test of the operator's tools.

**How it showed.** A host was drained, restarted with the right `--rack`, and uncordoned. The store still had it in the old rack, so a drain of the new one left it out and sent it tasks.

**Cause.** An agent that carries on from saved state does not register, and only registering names a rack.

**Fix.** The agent notes the rack that it registered in. With another, its saved state is unusable, as after a change of name: it registers afresh, or refuses to start while its tasks have processes.
Without a note, as after the third release, it gives the store a second to say. If that does not answer, it carries on.

A relative, found by reading: that refusal overlooked a task with an open move. It now counts at both ends.

**Tests.** `TestEmptyAgentChangesItsRack`, and a case of `TestAgentWithOtherSettingsHarmsNothing`.

**Cost.** Up to a second at the first start after an upgrade, if the store is down.

**With no note and no store,** the new rack was still ignored until the next start (`new-rack-is-ignored-without-the-store`). The agent now goes on asking, at most a minute apart, and stops at a mismatch, as it would have at its start.
`TestAgentThatChangedItsRackWithoutTheStoreStopsWhenThatIsBack` fails without that.
