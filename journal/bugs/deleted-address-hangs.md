# Connections to a deleted task hung

**Found by** an independent test of the third release.

**How it showed.** A `connect` to a deleted task, and a write on a connection to one, got no error (`deleted-address-hangs`).

**Cause.** The host learnt at once that the task was gone, and only dropped the packets.

**Fix.** It gives the packet back to its sender, as a TCP reset, an ICMPv6 error or `ErrPeerGone`.

**Tests.** `TestDeletedTaskIsRefused` and `TestStreamsToADeletedTaskFailPromptly`.

**A bug that this fix caused.** [A dial just after a restart](dial-fails-after-a-restart.md) was refused too.
