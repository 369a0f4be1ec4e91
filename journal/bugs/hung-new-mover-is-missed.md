# A mover that hung as it started outlasted its agent

**Found by** a review of the bugs that the journal admits.

**How it showed.** A new mover hung, and its agent was restarted. The task's move then waited for ever: `hung-new-mover-outlasts-its-agent`.

**Cause.** The watchdog finds a mover as its socket's peer. Until the mover claims the listener, that peer is the agent that made it. A timer covered that time, and ended with the agent.

**Fix.** The agent writes the mover's id and start time in an extended attribute of the socket, where any agent's watchdog finds them. The timer is gone.

**Cost.** One read of `/proc` and one attribute for each task that is given to a mover.

**Tests.** The script, and `TestAMoverThatNeverClaimsItsListenerIsKilled`.
