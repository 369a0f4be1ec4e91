# A program with a busy loopback connection could not be moved by CRIU

**Found by** an independent test of CRIU moves.

**How it showed.** Each try aborted with "Can't restore not-sent send queue data", so the drain never ended.

**Cause.** CRIU was told to lock no traffic, since the agents hold it. They hold only the task's device. The first end that CRIU restored sent its data, and the kernel reset it for want of the other.

**Fix.** An nftables rule holds the task's connections over loopback, at the source from the dump until the ending, and at the target during the restore. It is on the output hook, so held data
still counts as unsent, and the agent refuses to leave a closed connection's behind.

**Tests.** `TestBusyLoopbackIsHeld`, `TestCRIUCarriesWhatItsImagesOmit` and `TestCRIUGivesAContainerItsLoopbackAndItsSIGTERM`.

**Cost.** Such a task needs nftables in both kernels.

**What failed.** Holding all TCP on loopback passed the tester's script, and hung the dump in the tests. Where `/run` is no tmpfs, CRIU probes the kernel at each call, with a connection of its own. The rule now names ports.

**The hold caused a stall** (`loopback-stalls-after-a-move`). A reader that ran between the hold and the freeze opened its window, and the hold dropped the one packet that says so. `ss` showed the reader empty, and the writer with a closed
window and a probe due in 3 s, which is a restored socket's timeout. Now each end is made to send an acknowledgement when the hold ends, at a restore and at an abort. `TestAWindowThatOpenedDuringTheHoldIsToldAgain` fails without that.
The script failed in one of two runs before, after 28 moves, and passed six runs of 30 moves after, with no wait over 176 ms.
