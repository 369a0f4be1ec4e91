# A moved program lost its routes in a link bounce

**Found by** an independent test of the fixes to files and links.

**How it showed.** After a move, one bounce left a program with no IPv4 and no default route, and nothing was logged (`moved-task-loses-its-routes-in-a-bounce`).

**Cause.** [The mending](routes-after-a-link-bounce.md) entered the namespace by the path that it had in the move, a descriptor of the mover's. That had been closed, which passed for a task that had gone.

**Fix.** It enters by the descriptor that the agent holds. It costs nothing.
