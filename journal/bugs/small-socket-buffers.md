# Nodes got small socket buffers in silence

**Found by** an independent review of the release's remaining packages, by reading.

**How it showed.** A default Debian 12 grants a twentieth of the 4 MiB that nodes ask for, and with which they were measured. Only the docs said so.

**Cause.** The kernel caps `SO_RCVBUF` and `SO_SNDBUF` without an error, and nothing read them back.

**Fix.** A socket forces the size if the process may. Otherwise a start and `--check` warn, and name the limits. The package's nodes are not root, so it raises the limits itself, and its installation never lowers them.

**Test.** `TestBuffersAreForcedOrElseReported` asks for more than any limit, with the right and without. It fails without the fix. `small-socket-buffers` holds.

**Cost.** The package changes two settings of the machine. A program that embeds a host gets the warning only from `transport.CheckBuffers`.
