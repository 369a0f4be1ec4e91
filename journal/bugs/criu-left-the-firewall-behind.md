# A CRIU move removed the task's firewall and network settings

**Found by** an independent test of CRIU moves.

**How it showed.** A port that a program had closed with nftables was open after a move, and `net.core.somaxconn` was back at its default.

**Cause.** CRIU runs inside the network namespace, so it dumps nothing of it, and the target makes a new one.

**Fix.** Before the freeze, the supervisor refuses a namespace with a firewall, or with routes, routing rules, addresses, queueing disciplines, IPsec policies or a program's interfaces that the target would lack.
Sysctls that differ from a new namespace's travel in the preface. It looks again after the dump, while the target restores.

**Tests.** `internal/move/criu/network_test.go`, `TestCRIURefusesAFirewallOrASharedLock` and `TestCRIUCarriesWhatItsImagesOmit`.

**Cost.** Such a task cannot move. A supervisor makes one spare namespace at its first move, to learn the usual settings. Perch now depends on `github.com/google/nftables`.
With all the checks that came with this one, the median of ten whole moves of a small Python server went from 197, 195 and 191 ms to 230, 265 and 291 ms, timed alternately on a busy machine. The freeze was not timed apart.

**Not chosen.** Carrying the rules would need the `nft` and `iptables` programs on every host, and would still lose the connections' tracking.
