# After a second restore, a live host can be listed as silent

**Found by** an independent test of the [mend that keeps a live copy from yielding to a dead host](live-copy-yields-to-a-dead-host.md), which brought it. It is open.

**How it shows.** A late host is held back until a silent one has answered or is off. `perch status` lists both as hosts to bring back or state off (`answering-host-is-called-silent`).

**Cause.** Its recount is refused as outdated, and only one that is left open counts as an answer.

**Dropped on paper.** Taking that refusal for an answer would also hide a host whose recount is outdated for other reasons, so `perch store reconcile` could say "whole" too early. The mend stays, since before it the live copy was stopped.
