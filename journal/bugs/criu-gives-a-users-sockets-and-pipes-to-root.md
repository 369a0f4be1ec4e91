# CRIU gave a user's sockets and pipes to root

**Found by** an independent test on stock hosts.

**How it showed.** After a move by CRIU, a new worker of a server that was not root's could neither share its `SO_REUSEPORT` port nor open `/dev/stdout` (`criu-gives-a-users-sockets-and-pipes-to-root`, among the stock tests).

**Cause.** CRIU makes sockets and pipes as root. Only the Unix connections that a move makes again had their owners put back.

**Fix.** The freeze notes the user and group of each socket and pipe that is not root's. The target sets them, and reads them back.
They travel beside the images, and not as a trait: a target of 0.7 refuses a trait that it does not know, and so would have refused every such task in a roll.

**Cost.** One `stat` at the source for each socket and pipe that CRIU carries, and two calls at the target for each that is not root's.

**Test.** `TestWhatAMoveHasReplacedMovesAgain/owners`, whose program makes them under another effective user. The stock test, with a process that has given root up for good, was not played again.
