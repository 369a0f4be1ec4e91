# The audit of programs that 0.5 started had gaps

**Found by** an independent test of [that audit](programs-of-0-5-kept-its-losses.md).

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `cold-move-of-0-5-skips-the-rest-of-its-audit`, `lucene-of-0-5-moves-cold-without-its-linked-data` | A cold move lost synced writes, or a linked directory. | The look at a directory ended at an obstacle that a cold move passes over. | The audit knows that the move is cold, and raises none of those. |
| `sqlite-of-0-5-loses-commits-on-an-old-host` | A move to a host of 0.5 lost 10 of 20 commits. | Only today's supervisor names what such a target would lose. | The agent begins the preface with a mark that 0.5 refuses, before the freeze. |
| `wal-databases-of-0-5-lengthen-the-freeze` | 300 databases took a freeze of 3 to 13 s. | Every descriptor was listed again for each lock. | They are listed once. One run on a busy machine gave 1 s. |
| `paused-neighbour-pins-a-program-of-0-5` | A paused supervisor failed another program's move. | The audit asked every recorder for one's record. | It passes over a socket that the kernel says is another process's. |

**Cost.** 0.5's refusal goes on to say, wrongly, that the source has no CRIU mover.
A database that is opened after the move has begun gets no mark, which is among [the losses that remain](first-move-from-0-5-has-some-of-its-losses.md).
