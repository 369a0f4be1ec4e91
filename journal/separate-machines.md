# Drains of containers on separate machines

## The question

One machine of 32 cores cannot answer these, since there all hosts share one kernel, one clock, one processor model and one page cache, and a link is a memory copy.

1. What binds `full-host` and two of `whole-rack`'s sources, when each host has only its own cores and a real link?
2. How do 0.6, today's CRIU and the standby compare there, in turn and on fresh seeds, and what is the floor?
3. Does anything break, or fall back to CRIU, only between different machines?

The smallest cluster for that has nine machines and 48 cores: 4 for the store, the routers and the coordinator, 8 for `full-host`'s source, 4 for each of its five targets, and 8 for each of two client hosts.
`two-sources` uses four of the machines of 4 cores as its hosts, which is the size that `whole-rack` is meant for.
