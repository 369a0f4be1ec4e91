# A DEL that failed kept a later `discard` from being given

**Found by** an independent test of the [fix for a discard that ended a restarted container](discard-kills-a-restarted-container.md), which brought it.

**How it showed.** A DEL of a running container failed while the store was out of reach. The host was then fenced, and the container was cut off but never stopped.

**Cause.** DEL first tells the agent that the coming deletion needs no `discard`, and nothing took that back.

**Fix.** A deletion that is refused takes it back. One whose outcome is unknown does not, since it may yet commit.

**Test.** `TestARefusedDelLeavesALaterDiscardDue`, and the script of this name.

**Cost.** One more call to the agent in a DEL that fails.
