# Packets for waking tasks escaped the host's limit

**Found by** an independent test of limits and guards, in the release.

**How it showed.** An agent restarted with 40 containers, whose `resume` took 20 s, under 1,000 datagrams a second each. It peaked at 749 MiB.

**Cause.** Those packets wait in the namespace's guest, which bounded them for each task, and not for the host.

**Fix.** They count against the same 64 MiB as packets that are held for moves (`Port.Reserve`).

**Test.** `TestWakingTasksShareTheHostsRoom`.

**Cost.** Past that, packets are dropped, and TCP resends them.

**Checked** on the code from before restarts stopped calling `resume`, which removed the reproduction's trigger: 747 MiB without the fix, and 100 MiB with it.
