# Restores within minutes of each other can repeat an address, or lose a missed host's tasks

**Found by** an independent test of the last fixes to the census. Both bugs came with the fix for `quick-restores-outrun-the-clock`, which was kept because that one lost data more easily.

**The common cause.** A census makes the counters leap by 268 s of the clock. So after two in quick succession they are ahead of it, and the next cannot rely on the clock.

**An address is issued twice** (`quick-restores-issue-an-address-twice`). A backup is taken just after a restore, and restored twice within those 268 s, with no node surviving. The new counters then depend on the backup alone.
Scattering them had hidden that, but put them months ahead of the clock, beyond what a later census leaves open for missed hosts. A scatter within one leap, or adding the clock's progress within it, is left to try.

**A late host brings a census that deletes another's tasks** (`late-host-brings-a-census-that-kills-another`). After two quick restores, a third with no router's table misses two hosts. The first to return is ahead of the store,
which therefore takes another census. That replaces what the last one left open, so the second host's tasks are deleted. Carrying that over into the next census is left to try, and would also cure a host that two censuses miss.
