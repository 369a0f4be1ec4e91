# An agent's restart, or a late release, hid a long freeze

**Found by** an independent test of the operator's tools.

**How it showed.** A program stood still for 3.4 s, and its drain reported 130 ms, or 0.5 s: `agents-restart-hides-a-long-freeze` and `late-release-hides-a-long-freeze`.

**Cause.** A freeze was the sum of the source's time until its release, and the target's from hearing of that. The release's way lay between them, and both were only in the agents' memory.

**Fix.** A target reports at least its own time since the state's first byte, and a repeated release has the source's time until then. Both hosts note the freeze's start beside the mover's step, and a recovered agent takes it from there (`Port.WasFrozen`).
For real pauses of 3,262 and 3,269 ms, the scripts' drains now report 3,265 and 3,369.

**Not chosen.** To save the start in the agent's journal. That would change a layout which 0.7 must still read, and the write would come before the freeze of every Go task too. The copy's note is JSON, and only tasks that outlive their agent have one.

**Cost.** Each host writes one small file in `/run` during the freeze, on another thread.

**Tests.** The scripts, and `TestAFreezeIsReportedWhole`.
