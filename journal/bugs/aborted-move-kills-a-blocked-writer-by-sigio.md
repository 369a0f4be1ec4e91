# An aborted move killed a blocked writer by `SIGIO`

**Found by** an independent test of sockets. Release 0.7 has it too.

**How it showed.** A worker owned a Unix stream with `O_ASYNC`, had no handler for `SIGIO`, and was blocked partway through a write. A move aborted after its freeze, and the worker died of that signal once its reader read. A plain `SIGSTOP` and `SIGCONT` did it no harm.

**Cause.** A stop that interrupts a write sets the socket's `SOCKWQ_ASYNC_NOSPACE`. A repeated write clears that as it sleeps, but the [finisher](stop-cuts-a-transfer-short.md) waited in `ppoll`, which does not.

**Fix** (`trace/transfers_amd64.go`). If the socket's signal would end its owner, the rest of a send to a Unix socket waits in the call itself, as [that of a process with threads](finisher-sends-to-the-next-connection.md) does.

**Cost.** That entry's, for such a writer. It also gets `SIGPIPE` one call early if its peer has closed before the rest begins.

**Test.** The script of this name.
