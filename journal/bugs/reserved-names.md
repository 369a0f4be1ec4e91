# Names with `ipv4` or `tenant` at the end led elsewhere, or nowhere

**Found by** an independent test of sockets and gateways.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `name-ending-in-ipv4-leads-to-another-task`, `name-ending-in-tenant-leads-to-another-task` | A client of one task reached another. | The store gave out names that DNS reads otherwise. | It refuses new ones. An old `NAME.ipv4` wins over the alias, as an old `NAME.TENANT.tenant` did already. |
| `live-dotted-name-is-called-missing` | "No such name" for a running task. | A router that trusted no name still denied `db.prod` as an outside one, and glibc reports that first answer. | It denies one, or passes on an upstream's denial, only if it could answer the search that follows. |
| `dead-upstream-hides-ipv4-and-peers-names` | Lookups took 5 and 10 s. | The forwarder knew neither ending. | It uses the zone's own search. |

**Tests.** `TestNamesThatDNSReadsAsOthersAreReserved`, `TestAnOldNameWinsOverAnAlias` and `TestAnOutsideNameIsDeniedOnlyIfNoTaskCanHaveIt`.

**Cost.** Without the store, a lookup of a missing outside name says "try again", after 0.6 s.
