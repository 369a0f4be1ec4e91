# Large spread groups stalled the store

**Found by** independent tests of the operator's tools, and of the clients' record.

**How it showed.** One request for many large groups stopped every replica for seconds, and deposed the leader: `large-spread-groups-stall-the-store`.

**Cause.** Once each rack had a task of a group, each further task searched the whole fleet for a free rack. Each also sorted the group's counts, and copied its list.

**Fix.** A request's tasks of one group share a shortlist: a heap of the few hosts that can be best. Small groups keep the search, which is cheaper for them. A drain skips the search for a free rack if there is none.
Both ways choose the same hosts, so stored entries replay as before. From edition 6 a request that goes to and fro between large groups is refused, since each such step reads its whole group.

`BenchmarkSpreadGroups` creates 100,000 tasks on 40,000 hosts. These are single runs on a shared machine, in seconds.

| Hosts in a rack | Groups of 3 | Of 14 | Of 100 | Of 1,000 |
|---|---|---|---|---|
| 1 | 0.58 | 0.50 | 0.63 | 0.39 |
| 40 | 0.63 | 0.76 | 0.78 | 0.54 |
| 10,000 | 0.59 | 0.45 | 0.36 | 0.36 |

**A wrong guess.** The first shortlist always had the best host of every rack. With a rack for each host, groups of 1,000 then took 8.7 s.

**What is left.** A drain's choice of one target still passes over all lighter hosts if the only free racks are full ones.

**Tests.** The script, `TestAShortlistChoosesAsASearchDoes` and `TestARequestMayNotGoToAndFroBetweenLargeSpreadGroups`.
