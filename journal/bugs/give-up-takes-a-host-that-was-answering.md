# Giving up a dead router also gave up a live host

**Found by** an independent test of the operator's tools. The release does not have it.

**How it showed.** A restored store waited for one dead router, and the operator passed `--give-up-silent`. A second later a host that had answered lost its link for 7 s. Its task was lost, and its program stopped.

**Cause.** Hosts are only greeted until the routers are settled, and are asked for their accounts 3 s after the order. The order covered every node, and not just those that the operator had been shown.

**Fix.** A host that is answering when the order comes, or answers later, is spared, and the census waits for it. The command repeats its order ten times a second, so repeats count as the same order for 40 s.
That outlasts the command's usual wait, so it exits 1 and names the host. A later order covers it, so a restore can always end.

**Test.** `TestAnOrderSparesAHostThatWasAnswering`, and the script of this name. 34 other scripts that give nodes up hold as before.

**Cost.** If such a host has really died, the store serves up to 40 s later, and needs the command once more. No format changes.

**Left,** by argument. A `--wait` of over 40 s is a standing order, and a new leader knows nothing of who answered its predecessor.

**Dropped on paper.** Marking just the silent nodes at the order could keep a restore from ever ending, since later orders were ignored. Holding the host as uncounted fails too: the command's next repeat gives up every uncounted host.
Telling orders apart by a pause between calls would never give up for a script that retries at once.
