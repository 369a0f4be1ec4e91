# `perch run` cut off the tail of a Multipath TCP connection

**Found by** an independent test of the clients and connectors. The release has it.

**How it showed.** A program wrote 2 MB to a slow reader over Multipath TCP, and exited. `perch run` exited 0, and the reader got half, with no end.

**Cause.** `Linger` looks for closed TCP sockets. A closed multipath socket keeps its data above its subflow, which stays established.

**Fix.** Namespaces that Perch makes have `net.mptcp.enabled` off. A task has one path anyway, and no mover can repair such a socket. A CRIU move always sends that setting, so a container keeps its own.

It cured a second fault. Go's listeners ask for Multipath TCP by default, so an unmodified Go server under `perch run` could not be moved. The website test had hidden that with `GODEBUG=multipathtcp=0`, and now runs without it.

**Test.** `TestANewNamespaceHasNoMultipathTCP`, and the script `run-cuts-a-multipath-connections-tail`. The script's program now falls back to TCP, as Go's does; it failed before the fix in that form too.

**Cost.** A program that insists on the protocol gets `ENOPROTOOPT`.

**What failed.** A reader of the fix saw that a target whose kernel lacks the setting would refuse every move. It is now passed over there (`TestOnlyASettingThatTheTaskChoseMustExist`); no such kernel was at hand.

**Dropped on paper.** Dumping multipath sockets in `Linger` needs a kernel module that may be absent, and a request that the netlink library lacks. It would not have made such programs movable.
