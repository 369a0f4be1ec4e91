# A second drain overrode the first, and one uncordon lifted two cordons

**Found by** a review of the third release.

**How it showed.** A second drain of a host silently replaced the first one's `--over` and `--to`. Uncordoning a rack also cleared a host's own cordon.

**Cause.** Drains of one host ran beside each other, and a host had only one cordon.

**Fix.** The oldest drain moves a host's tasks. A later one waits if it asks for nothing else, and is otherwise refused. Each cordon has a reason, and is lifted by itself.

**Tests.** `TestASecondDrainDoesNotOverrideTheFirst` and `TestLiftingOneCordonLeavesTheOthers`.

**Not chosen.** Refusing every overlap would break running the command again after Ctrl-C ([schedulers](../schedulers.md)).
