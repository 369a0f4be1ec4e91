# A planned target that changes its rack still gets its task

**Found by** an independent test of the [fix for plans that left their drain's targets](plan-enters-an-excluded-rack.md). It is open, and no cure was built.

**How it shows.** A step names a host, which then registers in a rack that the drain excludes. The task is moved there all the same.

**Cause.** A plan's targets are checked when it is given or updated, and not when a move opens.

**Left to try.** Have the leader hold such a step back, with an obstacle.
