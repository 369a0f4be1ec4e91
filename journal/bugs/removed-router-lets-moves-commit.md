# A removed router let moves commit with every listed router dead

**Found by** an independent test of moves and forwarding.

**Symptom.** A router was removed but still ran. With the listed ones dead, a drain called its host safe, and a stream then got
no answer (`removed-router-lets-moves-commit`).

**Cause.** A commit waits until one router knows of the move, and any that reported was counted. Hosts ask only listed ones.

**Fix.** Only listed routers count there. Unlisted ones still count where they can only lengthen a bounded wait, since a router
reports before it is listed.

**Test.** `TestARemovedRouterLetsNoMoveCommit` fails without the fix. The script now holds.

**Cost.** None.
