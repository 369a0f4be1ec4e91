# A discard ended the next container with the same id

**Found by** an independent test of the clients and connectors.

**How it showed.** A container was restarted under its id on a host with a mover. About half the time the old task's `discard` ended the new container, whose task stayed listed as running.
`owed-discard-kills-a-restarted-container` shows the same with a resident mover that is down meanwhile.

**Cause.** DEL deletes the task before it has the agent close the device. If the store's order came first, the agent gave a `discard`, after DEL had returned, and a mover knows only the id.

**Fix.** DEL tells the agent first (`OpRelease`), which then gives no `discard` outside a move. Looking for a successor would not do, since a runtime creates its container before ADD.
Any other `discard` is withheld if the same network, id and device now have another task.

**Tests.** `TestDelNeedsNoDiscardThoughTheStoresOrderComesFirst` and `TestOwedDiscardSparesTheNextContainerWithItsID`.

**Cost.** One more call to the agent in DEL, which an older agent refuses harmlessly. Each try of a container's `discard` reads the machine's records.

**Left.** A `discard` that follows a move, a fence or an operator's deletion can still meet a new container with that id whose ADD has not begun when it is given.
`discard-kills-a-container-before-its-add` shows it for a deletion, in three runs of three; the move and the fence are only argued.
