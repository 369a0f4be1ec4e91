# A deadline stopped only 64 containers at once

**Found by** an independent test of the core, in 0.7.

**How it showed.** 66 containers with a stop timeout of 45 s took 99 s under a deadline of 88 s: `deadline-stops-only-64-containers-at-once`.

**Cause.** A source had at most 64 open moves, and the deadline allows for one stop timeout.

**Fix.** A source whose time has run out may have 512, which is the store's limit for a host. A `--parallel` that the operator has set still makes waves.

**Test.** `TestAllOfAHostsColdMovesRunSideBySide` fails without the fix.

**Cost.** Such a host runs that many movers at once, as far as it has room for them.
