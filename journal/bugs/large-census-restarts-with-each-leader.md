# Each new leader reads a large account from its start (open)

**Found by** an independent test of the store, which looked into why the script `census-ignores-a-large-account` failed under load.

**How it showed.** One host's account of 930,000 tasks takes about 10 s to read. On a loaded machine the leader changed every 5 to 8 s, and five censuses took 12, 15, 18, 24 and 173 s.
In the last the host sent 1,525 MB, against 79 MB under one leader. With the leader paused for 0.6 s about every 4 s, the census had not ended after 45 s. The store takes no requests meanwhile,
and `store reconcile` lists the host among those that it waits for, with its advice for hosts that are off.

**Cause.** Accounts are read a page per round trip into the leader's memory, and nothing reaches the log until all are whole. `startCensus` begins with none, so a census needs one term that lasts as long as it does.
The census [used to depose its own leader](census-deposes-its-leader.md), which is fixed. What stays open is that a change of leader for any other reason starts it again.

**Why it is open.** It costs only time, and every recent change to the census has brought a regression. None of these was tried:

- Committing pages as they come is the only cure, since nothing but the log passes from one replica to the next. It needs a new command and new state in snapshots, and a way to withdraw the pages of a host that restarts or is asked again.
- A former leader could keep its pages. That helps only if it leads again, and adds to the memory that the end of a census already triples.
- Asking for several pages at once shortens the term that is needed, but still needs one.

**Test.** `TestALargeAccountIsReadThoughNoTermLastsAsLong` is expected to fail: ten terms, each half as long as the reading, do not end the census. Its control is one long term, which does,
with every task found although an operator gives up the silent in the middle of the reading.
