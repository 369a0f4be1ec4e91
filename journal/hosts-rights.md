# What a host may do through the API

At `686155f` the shared `host.pem` could register any name, which lost that host's tasks. Containers and `Dial` needed
`scheduler.pem`, which can delete any task. Enrolling 40,000 hosts had to stay free of any step for each.

| Identity | Verdict |
|---|---|
| A certificate for each host | It needs `ca.key` online or a step for each host. The shared certificate of existing clusters would also have had to keep working, so the default would have stayed unsafe. |
| A key that the host makes at its first start | Hosts keep nothing on disk. A reimaged machine would need an operator, and a clone would share the key. |
| A token for each incarnation | `perch run` and CNI would have to fetch it from the agent, and it says nothing of who may register. |
| The IP address that the call comes from | Chosen. Perch already needs fixed addresses without NAT, and a TLS handshake cannot be completed from a forged one off the path. No file or stored format changes. |

None of the first three was built. Whoever holds `keys.yaml` can forge the store's orders anyway, so a stronger identity in the API
would buy little until datagrams have one.

The check runs on the log's thread, just before the proposal. A task that is already deleted passes, so a repeated deletion gets its
first answer. A lost task is on no host, so only the host that [owns](kernel-and-cni.md) it may delete it.

An address alone let any host take the name of a silent one, since a rebooted machine may change its address unaided. A registration now carries a
secret derived from the firmware's UUID or the machine id, which need no file of Perch's, and only that machine can move a name. A name that is off
stays open to all: its replacement has nothing but `host.pem`, and it has no tasks to lose.
