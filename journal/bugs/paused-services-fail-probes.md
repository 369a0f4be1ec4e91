# A paused perch-services had kubelet kill pods

**Found by** an earlier test whose script and fix were lost. `paused-services-fail-a-frozen-pods-probe` reproduces it: the pod was restarted three times, and lost its memory.
My first script paused both nodes' at once, and held without the fix. Probably the twin's probes failed first, and the move aborted before any freeze.

**Cause.** Both signs of life were ones that only a process's end removes. A paused `perch-services` kept its lock, so the standby left a frozen pod's probes alone.
And it kept its detour, so probes that it had diverted went on to a listener that answered nothing, even once the pod could answer again. 0.5 had no detour, so that half was new in 0.6. A paused standby did the same.

**Fix.** Both are now leases. Each route has a time in the kernel's map, 500 ms ahead, and the program ignores one that has lapsed. `perch-services` touches a file in each round of 50 ms, and the standby takes over after 250 ms without that.
The standby compares the file's time with its last reading, and not with the clock, so a step of the clock changes nothing. Its limit is the shorter one, so that on a starved node a frozen pod always has somebody's route.

Having the standby detach a paused process's program was rejected on paper: the standby can be the paused one.

The same reading found that `perch-services` took a kubelet whose descriptors it could not read, as under AppArmor, for one with no probe under way. Package `procfs` drops such errors. It now reads the links itself, an error holds the freeze back, and the manifest runs it unconfined.

**Tests.** That script, `TestAPausedProcessDivertsNoProbe`, `TestTheStandbyPassesSilentPodsProbesWhileNobodyElseDoes` and `TestAProberThatCannotBeReadIsNotTakenForIdle`.

**Cost.** Each round writes its routes again, and touches one file. One probe can still meet the half second before a lease ends.
