// Package bulletin is how a router tells its hosts of moves, so that an idle sender does not find out by
// losing a packet. It is pure. Bulletins only save time: hints keep every promise without them.
//
// A host gets all the news until it has subscribed, and then only that of the tasks in its cache. A change puts
// the hosts that want it in a line, and each is sent what it lacks when its turn comes.
//
// # A move, as senders see it
//
//   - The store saves the move's begin. Routers announce it. A host that has the task cached sends each packet to
//     the source, and a twin of it to the target. Routers do the same with the packets that they forward.
//   - The task is handed over. The target drops twins until it has confirmed the state, then holds or delivers them.
//     A sender that hears the task from the target sends only there.
//   - Every router in reach has announced the begin, or 300 ms (1 s in a drain) have passed and one of them has it.
//     The store commits. Nothing depends on the source any more, so it may die at this instant.
//   - Routers announce the commit. The cache takes the new mapping, and twins end.
//
// The wait adds up to a lap to a move's commit, and nothing to its streams, because the task already runs on the
// target.
//
// # What routers send
//
// Each host belongs to the serving router that ranks first for it by rendezvous hashing. When a router falls silent
// or lags, the others take its hosts within about 115 ms.
//
// A change puts the hosts that want it in a queue, and each is sent all that it lacks when its turn comes. Drains'
// moves have a queue of their own, so other news does not wait behind them. A move costs two datagrams for each host
// that has the task cached, or fewer when moves share them.
//
//   - News: Moves that begin, commit or abort, and tasks that are lost, restarted or deleted, at about 12 bytes
//     each. Creations are left to hints, and so are losses and restarts beyond 20 a second, after a burst of 4,096.
//     Every deletion is told, but those beyond as many again go with drains' news.
//   - After 20 ms without news: News that is not of drains goes out at once, until the router has woken as many
//     hosts as it has, or 180 ms' worth at the pace of drains if that is more. The rest goes at that pace, so a hot
//     task's hops share laps. News for over 32 hosts first waits 4 ms for the rest of its burst.
//   - While news keeps coming: All the hosts take turns in a lap of 60 ms, or of --bulletin-lap. Drains' news gets a
//     sixteenth of the router's time, from 3,100 to 12,500 turns a second, so with 2,500 hosts its lap is 200 to 800
//     ms. The last lap of a drain is a quick one.
//   - Hosts that have not subscribed: Any news is for all of them, so all their news goes at the pace of drains,
//     with no quick last lap. A lone move still goes out at once.
//   - Hosts that the store finds unreachable: They get no news unless they have subscribed. The next list of routers
//     shows one that lives its gap, and it asks.
//   - Other work: A router sends to 32 hosts at a time, then rests for half as long as that took, up to 5 ms. So a
//     lap stretches before the router falls behind its feed.
//   - When the news stops: 250 ms later, an empty bulletin to each host that had some exposes the loss of its last
//     one.
//   - The lists of routers and replicas: Go out when they change, and to each host every 5 s.
//   - History: At least the last 65,536 changes, for hosts that ask. Resending is limited to 5,000 datagrams a
//     second.
//
// # Room
//
// A router tells the leader how far its hosts have been sent the news, and its room: how many moves fit in one lap
// of drains' news, at one datagram a turn. It works that out from the hosts that recent news was for. The store lets
// no more moves be unannounced.
//
// For a router with 2,500 hosts and a lap of 200 ms:
//
//   - None has subscribed: a room of 53, and in moves a second 270, or 70 with a lap of 800 ms.
//   - One in ten has not: a room of 520, and in moves a second 2,600.
//   - All have, and each has 5,000 of 2 million tasks cached: a room of 21,000, and in moves a second 100,000, so
//     something else sets the pace.
//
// For 500 ms after it has had to refuse a resend, a router reports no room and no progress. It does the same while
// hosts that it has just taken over lack over 3,400 pieces of news. They get one datagram for each ask until they
// have subscribed, and then only their own news.
//
// # Subscriptions
//
// A host gets all the news until it has subscribed. So a new router and a host that changes router cost more for a
// while, and miss nothing. perch_router_subscribed_hosts shows the progress.
//
//  1. The router invites the host, under a random ticket. It does so once the routers' shares have been steady for 1
//     s.
//  2. The host lists its cached tasks and their versions, about 200 in each datagram, and waits for each receipt.
//     Four hosts list at once, or up to 32 while that brings under 2,000 datagrams a second or the router has no
//     room. So 2,500 full caches take about 30 s at most, with round trips of up to 16 ms.
//  3. From then on the router leaves out other news, and puts the ticket on its bulletins.
//  4. The host adds each new entry at once, or within 2 ms if it is learning many.
//
// A receipt holds the newer mappings and open moves of the tasks that it answers, so news that went by meanwhile is
// not lost.
//
// The router keeps a Bloom filter of 12 KiB for each host, for up to 8,192 hosts. Any others stay unsubscribed.
//
//   - With 5,000 tasks in its filter, a host is also sent 0.016% of other news.
//   - With 8,000 tasks in its filter, a host is also sent 0.3% of other news.
//   - With 16,000 tasks in its filter, a host is also sent 8% of other news.
//   - With 30,000 tasks in its filter, a host is also sent 48% of other news.
//
// A cache of over 6,000 entries is listed without those that have gone unused for an hour. They are doubted instead:
// the next packet goes through a router, and its redirect adds the task again.
//
// A subscription ends in these cases:
//
//   - The host goes to another router, or its router has not served for 1 s. The router that has it invites it.
//   - The host registers again, or its agent restarts. It is invited again.
//   - The host has over 800 entries to add, or is asked to Resolve as many. It accepts an invitation once it has
//     resolved them.
//   - The router has not answered for up to 13 s. The host doubts the entries that it could not add.
//   - A bulletin comes under a ticket that the host does not hold. The host cancels that ticket, and treats the
//     bulletin's range as a gap.
//   - The filter has passed 8,000 tasks, grown by a quarter since the listing, and is 10 minutes old. A new listing
//     leaves out deleted, evicted and idle tasks.
package bulletin
