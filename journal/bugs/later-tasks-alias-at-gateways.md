# Only one gateway's memory knew a later task's alias

**Found by** an independent test of sockets and gateways.

**How it showed.** In a cluster that was once restored, a restarted gateway gave one task's datagram to another (`ipv4-alias-leads-to-another-task-after-a-gateways-restart`), and dropped all for a task
that only read (`ipv4-connection-of-a-later-task-dies-with-its-gateway`). Half the new tasks could not connect if answers came by another gateway (`ipv4-answers-by-another-gateway-miss-a-later-task`).

**Cause.** The alias is a hash, and each gateway filled its own table in order of arrival.

**Fix.** Routers work the aliases out from their tables, and gateways ask them: see [the design](../ipv4.md#aliases).

**Tests.** `TestRoutersAgreeOnAnAliasThatNoOtherTaskEverHad`. Only the scripts cover the gateway's side.

**Cost.** A later task's first packet through a gateway waits for a router. A router that has been asked keeps 8 MiB, and a map's entry for each later task. Aliases run out after 50 million such tasks,
where a gateway's ran out after a million until it restarted. A further restore that forgets a task can change the alias of one that it had displaced.
