# An opening was accepted twice after a long freeze

**Found by** an independent reading of the release's promises.

**How it showed.** Only in a test on a fake clock. A dialer sent its first messages, heard no answer, and was frozen for an hour. The server reset the stream and forgot the dialer, which then opened the stream again.

**Cause.** The server remembers such a dialer for an hour, and the dialer gives up after half of that. But each went by its own task's clock, and the dialer's stands still while it is frozen.

**Fix.** Each challenge carries the server's age, and the dialer compares it with that of its first. So both periods are on one clock.

**Rejected on paper.** Failing any opening that is challenged again after a freeze, or whenever the server has forgotten such a dialer. Both break healthy streams in ordinary drains.

**Tests.** `TestADialerThatWasFrozenForAnHourIsAcceptedOnce`, which now moves both ends too, and `TestAnOpeningSurvivesAMoveWhileAnOldServerForgetsPeers` against failing too many.

**Cost.** Up to five bytes in a challenge, in a format that was not released, and four in the checkpoint of each stream that is in use. Earlier checkpoints open.
