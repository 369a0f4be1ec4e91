# An agent's restart leaves a watcher of links unmovable

**Found by** an independent test of [the fix for watchers of routes](move-leaves-a-route-watcher-unmovable.md). 0.5 has it too.

**How it showed.** After one restart of its agent, a netlink subscriber that reads only at need had an unread `RTM_NEWLINK`, for which CRIU refused the move. The dry run exited 0.

**Cause.** Presumably the device's carrier goes and returns with the agent. `dropNetworkNews` runs only on a move's target.

**Still open.** No fix was attempted. To empty the socket at a restart would also take messages that the running task has yet to read.

**Test.** The script of this name.
