# A CRIU move cut bytes out after urgent data, and turned a reset into a clean end

**Found by** an independent test of CRIU moves.

**How it showed.** With no fault, a reader lost every byte between an unread urgent mark and the move. A download that had been reset read as complete, and a refused `connect` as a success.
`TCP_USER_TIMEOUT`, `TCP_NOTSENT_LOWAT` and `IPV6_TCLASS` went back to zero, and a child that the program had stopped ran again. Each move committed.

**Cause.** CRIU sizes the receive queue with `SIOCINQ`, which stops at the mark, and dumps neither a socket's error nor those options. `mover/tcprepair` counted in the same way. `resume` sent SIGCONT to every process.

**Fix.** While the processes are held, the supervisor borrows each socket with `pidfd_getfd`. It finds an error with `poll`, which does not clear it, and a mark by counting again with `SO_OOBINLINE`.
Either aborts the move until the program has read that far. The options and the list of stopped processes travel with the images.

**Tests.** `internal/move/criu/descriptors_test.go`, `TestUrgentDataIsNotCutOut` and `TestCRIUCarriesWhatItsImagesOmit`.

**Cost.** About fifteen system calls for each socket, in the freeze. A program that leaves a reset connection idle in a pool cannot move until it uses or closes it.

**Not chosen.** A disconnect in repair mode can give the restored socket an error, but always `ECONNABORTED`, and it drops unread data.

Urgent data on its way out has [its own entry](move-sent-urgent-data-as-ordinary.md).
