# After a revocation, two kinds of machine stopped working

**Found by** reading the code and the project's records, and then run.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `revocation-denies-a-second-addresses-commands` | `perch run --address` was denied on a host with `host.pem` at its machine's second address. The runtimes' hooks read the store in the same way. | Reads came from the address that the route picked. | They come from an agent's. |
| `read-only-node-needs-the-store-to-restart` | An agent that restarted while the store was down carried no packet. | It could not save the new key in its cluster directory. | It saves it in a directory of its own. So do routers and replicas, which the script does not cover. |

**Tests.** Only the scripts.

**Cost.** On such a node the datagram key is in one more place. An agent without `--namespaces` has no directory, and needs the store to register in any case.
