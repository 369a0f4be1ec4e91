# A transfer by datagrams slows when the delay varies

**Found by** the work on [checkpoints over distance](checkpoint-over-distance.md).

**How it showed.** With TCP blocked between hosts, or for a state under 1 MiB, a checkpoint goes by datagrams, and uses less of a link whose delay varies.

**Why it is not listed.** No promise gives a transfer's speed, and the 2 s run from the commit. It was not measured again.
