# Hosts ignored every order after a restore

**Found by** an independent test of the operator's tools.

**How it showed.** A host that started while the store was away for a restore read the census's queued questions just after it had registered, and counted its orders from
that base. So did every host that had answered a restore which was then abandoned. Creations committed and never started, and `status` said Healthy.

**Cause.** A census question renumbered whichever process read it, and nothing told a store that its hosts were counting for another.

**Fix.** A host acts only on a question that names its incarnation. That was already so when this was checked, and `abandoned-restore-deafens-hosts` passed, but only because a restore on
other machines no longer counts hosts without `--take-over`. A host that was counted now tells the old store so, which halts it, and `store reconcile` takes the fleet back; see
[the replaced store](replaced-store-confirms-writes.md).

**Tests.** `TestALateCensusIsIgnoredByTheNextIncarnation` and `TestAHostThatWasCountedObeysNoEarlierStoreEvenAfterARestart`, and the scripts `host-restarted-in-a-restore-is-deaf` and `abandoned-restore-deafens-hosts`.
