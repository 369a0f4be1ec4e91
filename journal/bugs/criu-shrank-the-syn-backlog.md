# A CRIU move shrank the SYN backlog

**Found by** an independent test of the CRIU mover's mends.

**How it showed.** A container's `tcp_max_syn_backlog` fell from the machine's default to 128 (`criu-move-shrinks-the-syn-backlog`).

**Cause.** Only settings that differ from a new namespace's were sent. Linux derives this default from the size of the socket table, and Perch's namespaces have a small one.

**Fix.** Those namespaces get the machine's default. A move also always sends it and `tcp_max_tw_buckets`, since a target with less memory has other defaults.

**Tests.** `TestANewNamespaceHasItsOwnTableAndTheUsualLimit` and `TestChangedSettingsAreCarried` each fail without their half.

**Cost.** One more write for each new namespace. A move still resets `disable_ipv6` and the neighbour table's sysctls.
