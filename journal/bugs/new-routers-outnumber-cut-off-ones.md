# Routers that were outnumbered or removed while cut off gave a name's previous holder

**Found by** reading, as a gap of the [fix for DNS](dns-gives-the-previous-holder.md). An independent test showed the removal.

**How it showed.** Both routers were cut off, and the operator started three more. A handover was confirmed, and the old two went on giving the previous holder (`new-routers-outnumber-cut-off-ones`).

**Cause.** A router counts its quorum among those that its own table lists, and the store counted among those that it lists now. The two need not meet.

**Fix.** As in joint consensus, the old set counts until it has heard of the new. The state keeps each added router as a newcomer until no quorum of the routers before it lacks its addition,
and until then a name must spread among those too.

**Tests.** `TestNewRoutersDoNotOutnumberAQuorumThatIsCutOff` and `TestNamesAreGivenOnceAReplacedRouterIsRemoved`. The script failed before and holds after.

**Cost.** Starting new routers in place of dead ones no longer lets names be given. The dead ones must be removed, as the refusal says. Each addition takes one more log entry.

**Left: removal** (`removed-routers-give-the-old-name`). Take three histories in which a quorum of routers stops hearing the store.

1. The store is dead. The routers must answer for as long as that lasts, since DNS needs no majority.
2. The routers are dead, and the operator removes them. The store must give names again, or two lost machines would end naming for good.
3. They are only cut off, and the operator removes them.

The routers cannot tell the third from the first, nor the store the third from the second, so whatever does right in both gives the previous holder in the third.
Removal is therefore the operator's word that a router has stopped, as `host off` is for a host. It is now the only way past the rule, and the routers learn of it once they reach a replica, directly or by way of a host.

Two ways to narrow it were considered, and not built:

- `router remove` could tell the router itself. An operator who can reach it can stop it, and one who thinks it dead cannot reach it.
- Routers could need a host's answer too. A rack that is cut off has hosts, and a small cluster would lose DNS when its store and agents were down together.
