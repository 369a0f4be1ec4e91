# A restore freed the budget of drained hosts

**Found by** independent tests of the operator's tools and of the core, in 0.7.

**How it showed.** After a restore, drained hosts were still cordoned but no longer counted, so four hosts were out under a budget of two: `restore-forgets-the-hosts-that-are-out` and `restore-frees-the-budget-of-drained-hosts`.

**Cause.** `Safe` stood both for "may be switched off" and for "is out of service". A restore must withdraw the first. So must a drained gateway that is needed again, which had the same fault.

**Fix.** Withdrawing `Safe` leaves a mark, which only an uncordon or a retirement clears. Setting it at that point, and not when a host becomes safe, needs no migration for hosts that were drained under 0.7.

**Test.** `TestADrainedHostCountsAgainstTheBudgetAfterARestore` fails without the fix.

**Cost.** A byte for each host, in edition 6. A restore that begins at cluster version 0.7 still forgets them.
