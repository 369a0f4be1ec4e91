# A program with a busy loopback connection could not be moved by CRIU

**Found by** an independent test of CRIU moves.

**How it showed.** Each try aborted with "Can't restore not-sent send queue data", so the drain never ended.

**Cause.** CRIU was told to lock no traffic, since the agents hold it. They hold only the task's device. The first end that CRIU restored sent its data, and the kernel reset it for want of the other.

**Fix.** An nftables rule holds the task's connections over loopback, at the source from the dump until the ending, and at the target during the restore. It is on the output hook, so held data
still counts as unsent, and the agent refuses to leave a closed connection's behind.

**Tests.** `TestBusyLoopbackIsHeld`, `TestCRIUCarriesWhatItsImagesOmit` and `TestCRIUGivesAContainerItsLoopbackAndItsSIGTERM`.

**Cost.** Such a task needs nftables in both kernels, and those connections may wait for one timeout after a move or an abort.

**What failed.** Holding all TCP on loopback passed the tester's script, and hung the dump in the tests. Where `/run` is no tmpfs, CRIU probes the kernel at each call, with a connection of its own. The rule now names ports.
