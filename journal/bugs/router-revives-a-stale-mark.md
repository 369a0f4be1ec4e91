# A router that went back to an earlier runtime directory trusted its old mark

**Found by** a review of the router's `--runtime-dir`. The [mark](restarted-router-ends-dns.md) is newer than the release.

**How it showed.** In a test only. A router ran with directory A, then B, then A again within one boot, and took up the first mark. With an old table and no store, it would then have counted towards a quorum for names that it had lost.

**Cause.** A mark is true only while every later process keeps it, and nothing said that one had not.

**Fix.** The data directory notes where the last process kept its mark. A router that finds another place there, or none kept, removes its mark.

**Test.** `TestAMarkIsDroppedOnceItsRouterHasRunWithoutIt` failed before.

**Cost.** One small unsynced file, `runtime-dir`, in a router's data directory.

**Left.** A router with no data directory, or whose disk is emptied or rolled back as well, cannot notice. Its processes then share no place but `/dev/shm`, where notes would [pile up](routers-marks-pile-up.md) again.
`router-returns-to-an-old-mark` shows it on real processes: with the store down, both routers give a name's previous holder, where its control gives SERVFAIL.

Two cures were argued, and not built. A note in `/dev/shm` misses the likeliest case, a container that ran once without its volume, and an emptied disk.
Trusting no mark without a data directory would [end DNS](restarted-router-ends-dns.md) at each such restart without the store, to prevent what also needs a cut and two changes of a setting.
