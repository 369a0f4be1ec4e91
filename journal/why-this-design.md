# Why this design

## The problem

40,000 hosts each cache about 5,000 of 2 million mappings. The writes are trivial: 6 a second, 3,000 in a drain.
The readers are the problem, with 200 million cache entries between them. A drain makes 300,000 of those stale, on
almost every host, and then the hosts that could have corrected them are switched off.

This choice was made before any code, from published designs and arithmetic. The figures below are those
systems' own, or derived from them; none of these options was built.

## Options

| Design | What it does | Why not |
|---|---|---|
| Pull the table | Each host fetches everything every few seconds. | 40,000 × 48 MB a round. |
| Watch the store, as on etcd | Each host holds a watch. | The store's work grows with hosts × changes. A host's peers share no prefix, so it must watch everything or 5,000 keys. |
| Refresh entries, as ILAMP and Achelous do | Ask again every 60 s, or every 100 ms. | 4 million or 2 billion checks a second, and an entry is still stale until the next one. |
| Subscribe to entries, as in RFC 9437 | The mapping system remembers who caches what. | 200 million subscriptions, lost with the router that holds them. |
| ILA's redirects | Routers with the whole table forward misses; old hosts send notices. | The right shape, but hints carry no version, so a late one reinstalls an old locator. Its cap of 100 hints a second would need 50 s for a drained host's 5,000. |
| LISP's map versions | Packets carry 12-bit versions that prompt a lookup. | They wrap, and a correction needs a live old host and a round trip to the mapping system. |
| The mover tells its peers, as in ILNP and HIP | No infrastructure on the path. | It fails when both ends move, and knows nothing of peers with no open connection. |
| Gateways and offloaded flows, as in Andromeda | A controller programs direct routes for heavy flows. | The controller tracks flows, and is on the path of each correction. |

## Choice

ILA's shape, with what it lacks:

- **Routers with the whole table** take every miss, so no packet waits and the store has no readers. Andromeda's
  earlier on-demand lookups overloaded its controller, which is the failure to avoid.
- **A global version on every hint**, the store's revision. It orders hints from any source, so reordering is
  harmless, and one number, the floor, stands in for everything that a cache has forgotten.
- **Delivery only by identifier**, so a reused host cannot misdeliver whatever caches believe.
- **A handoff between the two hosts, with the store outside the freeze.** A leader's death then costs streams nothing.
- **Sealed datagrams**, since one forged high version would pin a cache for good.

Hints alone keep every promise. They cannot make a drain invisible: an idle sender loses its first packet to a
host that is off. That is a separate decision, in [idle senders](idle-senders.md).
