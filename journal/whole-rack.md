# The whole rack, on separate machines

## The question

`whole-rack` has 120 hosts, 3,000 containers and 174,000 writes a second, which one machine cannot hold. Nine machines have answered what binds one source. These need all of them:

1. Does the drain end, with every value right, when 60 sources and 60 targets work at once, and can the rack then be switched off under traffic?
2. What binds at that size that does not for two sources: the store's pace, its choice of targets, the routers, or the clients' hosts?
3. What do the loss of the leader, a router and a target cost in mid-drain?

The smallest cluster for that has 135 machines and 588 cores: 3 of 4 cores for the store and routers, 120 hosts of 4, and 12 client hosts of 8.
A cluster of six machines plays `two-sources` first, to try the scripts and the bound on a target's arrivals.

After the first run, the same small cluster answers one more: why a freeze that takes 20 ms alone takes 48 on a host of 4 cores with a real link, and which order of its work shortens that.
