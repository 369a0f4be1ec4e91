# A packet that had waited stayed in the intake until another came

**Found by** a capture of `gateways-death-after-a-slow-handshake-waits-3-s`, which still failed in 5 runs of 8 after its own fix. Release 0.7 has the same gap, from a wait of 100 ms.

**How it showed.** An agent was paused for 0.6 s with a SYN in its socket. It woke, and sent nothing for 0.4 s more, until the gateway's next probe came.

**Cause.** A packet that brings a mapping is handled by control, and so is the rest of its batch. One that has waited 50 ms goes into its lane's intake.
Only the lane's `Tick` set the intake's deadline, and none follows control's work. So the deadline of an intake that had never been used was "never", and it hid the lane's other timers too.

**Fix.** The first packet sets the deadline, as it does in [the outlet](../outlet.md).

**Test.** `TestALaneWakesForAPacketThatControlHasPutInItsIntake` failed before. The script then held in 20 runs of 20.

**Cost.** None.

**Wrong guess.** That crowded cores had made the pause longer. Earlier runs of that script, which waited 5.5 s and not 3.8, had been put down to that.
