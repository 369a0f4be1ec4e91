# A killed mover lost a netlink socket's news of its link

**Found by** a reading of the journal, as what [the fix for watchers of links](agents-restart-leaves-a-link-watcher-unmovable.md) had left.

**How it showed.** A mover was killed in CRIU's dump. The task ran on, but its unread `RTM_NEWLINK` was gone.

**Cause.** The mover takes such messages out for the dump, and only its own memory knew of them.

**Fix.** It first writes them into the brake's notes, with all else that a dump changes. Whoever undoes the dump has the socket ask for the link's state, unless the socket has a message already.

**Cost.** One more line in those notes for each such socket.

**Tests.** `killed-mover-drops-link-news`, and `TestUnreadNewsOfTheCarrierBecomeOneMessage`.
