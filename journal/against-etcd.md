# Against etcd, and the bottlenecks that it showed

The figures are from an otherwise idle 32-vCPU EPYC virtual machine unless they are marked *busy*. Busy ones come
from a shared machine whose load average was between 25 and 200, where one build's rate varied threefold. They
served only for profiles.

## Giving etcd its best changed the answer

The targets were set from a first measurement in which etcd took one put for each change: p99 53 ms at 1,000
watchers, and 28 s at 10,000. With the same changes in transactions of 100, a watcher gets 30 messages in place of
3,000, and the same etcd does 25 ms and 333 ms. I had also assumed that 5,000 watches for each host would be too
many even to set up. etcd opens about 400,000 a second, and at 1,000 hosts they are its fastest kind.

So the targets at 1,000 hosts are missed, and were never within reach. A move is two commits with bulletins after each, and
with almost no bulletins it still takes 22 ms and 5.8 CPU s, where the targets are 14 ms and 1.2 s. The larger fleets were
brought within theirs by [subscriptions](subscriptions.md), except for the ratio at 10,000 hosts.

## Single writes

1,000 callers, creations a second:

| step | over 1 or 8 connections | over 1,000 connections | CPU for each, shared connections |
|---|---|---|---|
| At first | 32,000 | 19,000 | 600 µs |
| `Batch`, used by the Go client when over 16 writes are open | 46,000 to 51,000 | 16,000 to 32,000 | 200 to 230 µs |
| Bursts of orders leave on other goroutines | 53,000 to 54,000 | 27,000 to 42,000 | 210 µs |

- **HTTP/2.** Two thirds of the CPU went on one call for each write. A batch streams its answers, because a creation
  on a silent host takes 300 ms and would hold up the rest. The client gathers for a fixed millisecond and does not wait
  for an earlier batch, for the same reason.
- **The log's thread.** With a third of the CPU, the rate had risen only by half, so something serial remained. Each
  creation sends its host a datagram, and on loopback the sender pays for waking the receiver: over half of the
  leader's thread (busy). Moving that off the thread gave 13% singly and 39% in batches of 100, in two alternating pairs.
- **Fewer log entries in flight** was a wrong guess. With 2 in place of 8 there was no gain in rate or CPU that could
  be told from the noise (busy), and it was dropped.
- **A storm of polls.** With a connection for each caller, one pause of 100 ms had all 1,000 clients poll every replica for a
  new leader, which is thousands of TLS handshakes. That struck six runs of nine, which made 10,000 to 19,000 creations a second
  with a p99 of 460 to 1,400 ms. No election ends within 275 ms, so a client now polls one follower that it is already connected to, and
  the others after 250 ms. Of nine runs since, with three versions of the collector's pace and of holding Raft messages, eight made 26,000 to 39,000 with a
  p99 of 116 to 154 ms. The ninth, on a starved machine, stormed as before. The price is 150 ms more if that follower dies with the leader.
- **Still there.** The log's thread is 2% of the CPU, and most of the rest is net/http. HTTP/1.1 for lone calls saved 11 to 17% (busy). It
  was not kept, since it needs a second connection that has no pings. Setting a call's deadlines only once they have passed saved nothing.
- **Moves** now share calls too. The commit that did it says that a hundred moves began over 15 to 25 ms. That was inferred from
  end-to-end times; a timeline later showed 6 to 12 ms. Its gain was not measured alone.

## Remembered outcomes

Each request's outcome is kept for ten minutes, in 1 GiB at most. At 13,000 creations a second that filled, and every
write was then refused, a drain's included. Creations and deletions now stop at seven eighths, which leaves the others
1,700 a second. The sustained rate of single creations is therefore 11,000 a second, a fifth of the peak and 2,000
times a 40,000-host fleet's rate of moves. Smaller records would gain less than twofold. Sessions with sequence numbers,
in which a client says which outcomes it has seen, would lift the limit. Neither was built. Either changes which
commands a log accepts, so it would need a new kind of entry that is used only once every replica has been upgraded.

## Idle replicas and routers

An idle node's profile has no work in it, only wake-ups, which cost about 150 µs each on these virtual machines. With 16
routers a replica was woken by 640 statuses a second, each passing through three goroutines.

| change | replica, % of a core | router | |
|---|---|---|---|
| At first | 17.7, 18.8 | 9.6, 9.5 | busy |
| Two cores for each process | 14.9 | 7.5 | busy; not kept |
| A status with no news waits for the replica's next beat | 14.1, 10.8 | 10.3, 8.6 | busy; kept |
| And beats drift into step by the wall clock | 9.9, 8.2 | 6.8, 6.7 | busy |
| At first | 12.2, 12.9 | 6.0, 6.5 | |
| Both changes | 9.2, 8.8 | 6.2, 5.9 | |

Beats in step did nothing for routers on the idle machine, and failed a test of a router that restarts with nobody in
reach, so they were taken out. The kept change was not measured alone there with 16 routers; with 4, a replica went
from 7.2% to 5.7%. What is left is the price of 25 ms heartbeats. etcd, with 100 ms ones, idles at 2%.

## A replica's memory

With 40,000 hosts and 16 routers a replica took 430 to 490 MiB, and about 1 GB in `kestrel.yaml`, for 120 MiB of state.

| suspect | finding |
|---|---|
| Registering hosts | No. With 1,600 shaking hands at once, and 10,000 in all, the peak was 96 MiB (busy). |
| A snapshot, built whole before it was written | Writing it in parts gave 179 to 164 MiB with 1,000 hosts, and nothing with 40,000. |
| **Messages already sent** | A heap profile had 32 MB of marshalled feed messages alive with 4 routers. Our codec lacked `MarshalAppend`. Without it connect puts each message into its buffer pool and takes none out, so all that was sent survives two collections. That raises the collector's goal, so the next two take in more. |
| **The collector's room** | It doubles the heap, although the table has no pointers and costs it nothing. |
| Each host's list of tasks | Keeping differences in place of identifiers took the state from 120 to 96 MiB. |

Mending the codec and pacing the collector together gave 432 to 183 MiB. The first pace gave a fixed room for a given heap, and the rate of
writes on 1,000 connections seemed to fall with it, so a busy process now also gets room for 200 ms of allocation. With that and the shorter
lists, it is 177 to 186 MiB. Packing the remembered outcomes would save about 8 MB at the everyday rate, and was not built.

## Moves faster than bulletins

This was before subscriptions. Drains were paced by what routers could announce, and single moves were not. At 1,000 a second,
40,000 hosts and 16 routers on one machine used all its cores. Every move committed, but 15 s later 4% of the
cached entries had not been updated, and at 100,000 hosts 23%. In a second run, with 9% missing, hosts had given
up on 21,505 gaps in their bulletins. That is safe, since they then doubt their caches. Routers had separately been found
to fall behind their feed while sending bulletins. Once they rested between the steps of a lap, the same run finished with
a p99 of 1.4 s and half the CPU. Single moves are now admitted through a window of 512 that routers have
yet to announce. A fixed rate, as drains have, would have had to follow the cost of bulletins, which was changing.

## Listing

The whole table takes 0.5 s as columns of numbers. As records with host names and kinds it took 4 to 5 s, against etcd's 3.5 s,
with each address printed and parsed. Sending those as columns too, with each name once in a page, gave 1.1 to 1.3 s.
