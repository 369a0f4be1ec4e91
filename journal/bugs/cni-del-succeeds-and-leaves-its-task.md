# A DEL just after a reboot succeeded, and left its task

**Found by** a reading of [two](del-before-the-agent-leaves-the-task.md) [records](old-cni-del-succeeds-without-the-cluster.md), and then run.

**How it showed.** DEL came before the agent's address was up, or with no `prevResult` before the cluster's directory was there. It exited 0, and the task stayed lost and kept its name.

**Cause.** "Cannot look" was taken for "there is none".

**Fix.** Such a DEL leaves a mark in `/run`. Each agent looks once for the marked containers' tasks, and so does the next ADD, which may need the name.

**Rejected on paper.** Failing would keep a runtime from removing containers where no agent will ever run. A mark for every DEL without a record could delete a task that a move loses later.

**Test.** `cni-del-succeeds-and-leaves-its-task`. It names a `namespaceDir`, so the directory for an unknown cluster has no test.

**Cost.** An ADD reads three directories more.

**A gap,** which an independent test found. With two agents at two addresses, a DEL between their starts left no mark. Now every DEL without a record leaves one, already heeded at the addresses where an agent has run.
Once one has, there are at most 512, since runtimes repeat DELs. The test is `del-between-two-agents-starts-leaves-its-task`.
