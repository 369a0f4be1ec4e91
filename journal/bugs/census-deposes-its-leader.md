# A large census deposed its own leader

**Found by** the script `census-ignores-a-large-account`, which ran out its 180 s on four cores while the leader changed about every 8 s. [Each new leader began again](large-census-restarts-with-each-leader.md).

**Cause.** A build that logged slow turns of the log's thread, with their stacks, showed two stalls. Followers campaign after 275 ms.

- The 79 MB account grew by `append`. Each regrowth copied it all into new memory, which took up to 290 ms.
- At the last page, `census.Parse` unpacked all 930,000 copies, allocating five times the account's size, only to look for an arriving one. That turn took 398 ms.

An earlier attempt allocated the account beforehand and saw no gain, presumably because the second stall remained.

**Fix.** Room for an account is set aside once, and the leader checks it packed. The findings were also copied whole before they were staged, and are now cut from the accounts a piece at a time. The log's bytes are the same.

**Test.** `TestALeaderNeitherCopiesNorUnpacksALargeAccountInOneStep` fails if any one of the three is undone. On four cores the script took 45 s with several leaders before, and once had not ended after 30 s. It now held in six runs of six, in 14 to 19 s and once in 35 s.

**Cost.** None known.

**Left.** The leader still changed once in two of those six runs, on a busy machine, and the next one finished. One stall of about 0.9 s came early in the reading, in a build that logged no stacks.
The other, of 385 ms, came while the 4 MiB pieces were staged. Neither cause is established. Smaller pieces were not tried, since each one has all earlier pieces hashed again.
A host that is counted late is still unpacked on the log's thread, by every replica.
