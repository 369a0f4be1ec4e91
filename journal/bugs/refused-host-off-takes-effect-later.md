# A refused `host off` took effect when it was repeated

**Found by** an independent test of the core.

**How it showed.** `perch host off` of a retired host was refused. The host joined again, and the same request then committed and lost its 5 tasks (`refused-host-off-takes-effect-later`).

**Cause.** To keep old logs replaying as they ran, the leader gave that refusal itself. So it was not remembered, and had no revision.

**Fix.** The leader marks the command's opcode, and the state refuses a marked command at its place in the log. Unmarked ones follow the old rule. A new edition was not used, since every entry would then be unreadable to the builds before it.

**Test.** `TestARefusalToStateARetiredHostOffIsRemembered` fails without the fix. `TestOnlyAMarkedCommandFollowsAnAmendedRule` covers both kinds of entry.

**Cost.** An older build stops at a marked entry, as at any operation that it does not know. Only a request that this rule refuses is marked.

**Left.** One that is proposed while the retirement is still on its way through the log is not marked. It commits, changes nothing, and is remembered.
