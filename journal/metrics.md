# Metrics without a cost for each packet

Every role already counted its work in plain fields, under the lock that it holds anyway. Prometheus's own counters
would add an atomic write to each packet, shared between a router's cores, and would put a library into logic that
the simulation runs. That was not built. A scrape reads the existing counters instead. The three histograms are
plain arrays, written once for each commit or move.

Linking the Prometheus client has a price that every host pays. Three idle agents, static build, before and after:

| | Binary | Resident | Of that, private |
|---|---|---|---|
| Before | 20.1 MB | 18.0 to 18.2 MiB | 3.0 to 3.1 MiB |
| After, no listener | 21.0 MB | 19.4 to 19.5 MiB | 3.4 to 3.5 MiB |
| After, scraped each second (one agent) | | 24.9 MiB | 8.3 MiB |

That, and the port having no authentication, is why the listener is off by default. Writing the text format by hand
would save about 1.4 MiB, and lose the Go runtime's and the process's metrics.

## Liveness

A failed liveness check restarts the node, and a host that restarts loses its tasks. So the check fails only when
the node's own thread is stuck, never because the store is away. A host's readiness leaves out its routers too:
it learns that one is back only when it next sends, so an idle host would stay unready for good.

## Alerts

With 40,000 hosts, a rule for each host is a storm. Hosts' rules count hosts instead. Rules about tasks and moves
take only the leader's word, since a replica that is cut off keeps showing an old move as open.

The rules and the dashboard were also run in Prometheus 2.42 against a live cluster. Every panel's query had data
but the drops, of which there were none. Killing one replica of three made `PerchNoSpareReplica` pend, and a second
fired `PerchNoLeader`. The dashboard has not been opened in Grafana.
