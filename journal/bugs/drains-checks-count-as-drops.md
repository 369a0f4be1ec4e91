# A drain's checks were counted as dropped datagrams

**Found by** the [whole rack's drain](../where-the-time-goes.md), whose sources counted 26,364 `unexpected` drops.

**Cause.** The packet path sees every message, and its list of those that are the keeper's lacked `wire.Check`.

**Fix.** The list has it. That cost nothing.

**Test.** `TestADrainsCheckIsNoDrop` fails without the fix.
