# A move in mid-upgrade lost a file of `podman cp`

**Found by** an independent test of the upgrade, with `move-in-mid-upgrade-loses-a-file-of-podman-cp`.

**How it showed.** The source ran 0.8, and the cluster version was 0.7. `podman cp` met the freeze and exited 0, and the container lacked the file on the target.

**Cause.** [The seal](move-loses-a-file-of-podman-cp.md) was switched off at that version, since an agent that goes back to 0.7 cannot undo it.

**Fix** (`engine/gates.go`). The source seals at any version. An agent goes back only by stopping, so at version 0.7 it first waits for its old copies to be removed, and then undoes any seal that is left.

**Cost.** At version 0.7 an agent's stop waits for those removals, for as long as one ends every 5 s.

**What is left.** An agent that is killed undoes nothing. If the very next agent is one of 0.7, a seal of that moment stays: the old copy's volume cannot be removed, and a cold move's abort starts its container on read-only files.
`killed-agent-that-goes-back-strands-a-sealed-volume` shows the first. One start of 0.8 or a reboot mends it, and no file is lost, so the fix was kept.
A process that outlives the agent only to unseal would close that too. It was not built, since it could race with the next agent's own unsealing, and would serve for one upgrade only.

**Tests.** That script, and `going-back-after-a-drain-strands-a-sealed-volume`.
