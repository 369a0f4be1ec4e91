# An agent's restart left a watcher of links unmovable

**Found by** an independent test of [the fix for watchers of routes](move-leaves-a-route-watcher-unmovable.md).

**How it showed.** After one restart of its agent, a netlink subscriber that reads only at need had an unread `RTM_NEWLINK`, for which CRIU refused the move. The dry run exited 0.

**Cause.** A TUN device loses its carrier when its last descriptor closes, and regains it at the next attach. Linux tells every subscriber.

| Option | Verdict |
|---|---|
| Keep the carrier | Another process would have to hold each device through the restart. |
| Empty the socket at the restart | It would race with the running task, and take messages that are not Perch's. |
| Drop those messages in the freeze | A program that has read of the loss, and not of the return, would think its link down for good. |
| Send the same messages to the copy | They would come from another sender than the kernel, which libraries check. |
| **Take them out for the dump, and have the socket ask for the link's state** | **Chosen.** |

Each such message gives the device's whole state, so the last says all that still holds. The answer to `RTM_GETLINK` is the same message, from the kernel. The source's socket asks as soon as the dump has ended, and the copy's after its restore.
So a program finds one message where it had several. A message of any other kind still ends the freeze, now with a plain reason.

If the mover dies during the dump, [the next one puts the message back](link-news-is-dropped.md).

**Tests.** `TestUnreadNewsOfTheCarrierBecomeOneMessage`, and the script of this name. **Cost.** One more file of `/proc` is read in the freeze.
