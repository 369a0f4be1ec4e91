# A move silenced a signalfd in an inherited epoll set

**Found by** an independent review of the design.

**How it showed.** A worker had added a signalfd to an epoll set that its parent also held. After a move its loop never heard a signal again (`move-silences-a-signalfd-in-an-inherited-epoll-set`).

**Cause.** Such a watch waits for the signals of the process that added it. Both engines had the set's first holder add every watch, and the member that shows whose it is was declared irrelevant.

**Fix.** The source asks the kernel which sets each process's signals wake. That process makes the set in a standby. Under CRIU it adds those watches again after the restore.

**Tests.** `TestEachDescriptorIsCarriedOrRefused/childs-signal-watch`, and the script under both engines.

**Cost.** A few reads of the kernel for each process in the freeze. If two processes have each added a signalfd to one set, only one of them hears.
