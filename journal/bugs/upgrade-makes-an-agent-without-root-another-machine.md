# An upgrade makes an agent without root another machine (open)

**Found by** an independent test of [the fix that caused it](revocation-misses-an-agent-without-root.md).

**How it shows.** Such an agent of this release registers with a leader of 0.5, which is out of the manual's order. After the store's upgrade and a crash, it is refused on a new port until `perch host off`.

**Cause.** Its mark is a byte of the secret. A leader of 0.5 hashes that too, and a later one does not.

**Dropped on paper.** Keeping the old hash for such a host would leave it unmarked, so a revocation would miss it. A field of its own for the mark should work, and was not tried. The fix stays, since it closed a hole.

**Test.** `upgrade-makes-an-agent-without-root-another-machine` is expected to fail.
