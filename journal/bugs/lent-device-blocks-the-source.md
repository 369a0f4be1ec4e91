# A source that restarted could not get back the device that it had lent

**Found by** an independent test of moves within one machine.

**How it showed.** The target had borrowed the device, and its confirmation was lost. The source's agent restarted and kept the task, while the store had no majority. The container had no network until the store came back.

**Cause.** Only the store's order made a target let go. The tester's script had come to pass, but only because a handoff now has more messages, so it cut the move off before the loan. With the cut put later, it stalled for 10.9 s again.

**Fix.** A source that runs the task and finds its device busy asks the target for it, through the machine's directory. A target that has not run the task closes its descriptor. It gives up nothing else, so a late request is harmless.

**Test.** `TestSourceGetsItsDeviceBackWithoutTheStore`, which failed without the fix. The script then stalled for 0.3 s.

**Cost.** None.
