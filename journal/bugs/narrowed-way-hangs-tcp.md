# TCP hung for two minutes when its way narrowed

**Found by** an independent test of the packet path. Release 0.7 has it, and 0.6 does not.

**How it showed.** A way narrowed from 1,500 to 1,400 without ICMP, and a connection stopped for 120 s (`narrowed-way-hangs-tcp`). So did one whose
server moved from a host with jumbo frames to one without, during a short cut (`move-to-a-narrow-host-hangs-tcp`).

**Cause.** The path sent its kept segment again at its old length, which never arrived. It also absorbed TCP's repeats in that segment's favour,
and those would have been cut to fit.

**Fix.** A kept segment that is longer than a new one could be absorbs nothing. The path hands it to `tcpstate`, whose resend is cut to the present way.
The two scripts then waited 635 ms, and 221 ms with a cut of 187 ms.

**Test.** `TestASegmentThatNoLongerFitsHoldsUpNoRepeat` failed before.

**Cost.** A silent host's way counts as narrow, so a host that is only paused may get a long segment's bytes twice.
