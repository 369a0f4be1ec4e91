# A standby's mover held a second copy of a heap, or of deleted files

**Found by** independent tests of containers' memory and of their descriptors.

**How it showed.** A container mapped a hole in its heap again during the copy. The move of 1 GiB then took 2,098 MiB at the target (`filled-hole-makes-the-target-hold-a-second-copy`), where the kernel killed another container (`move-into-a-full-host-kills-another-container`).
For 350 MiB of deleted files, the two movers took 1,605 and 1,105 MiB (`move-of-deleted-files-takes-gigabytes-of-memory`).

**Cause.** The heap's two sides could merge in the source and not in the standby, so the target mapped them afresh, and kept all their pages in its mover meanwhile.
The contents of deleted files were part of the descriptors' one message, which each end held several times over.

**Fix.** Over 4 MiB of pages now wait in the standby itself. `mremap` parks them at another address, and they are freed as they are copied home. That move takes 1,081 MiB. To map only the smaller side afresh would not have done, since a hole can be in the middle.
From cluster version 0.8 on, the contents of deleted files follow the message in pieces of 256 KiB. The movers take 179 and 59 MiB. A target of 0.7 still gets them in the message.

**What it costs.** The stream has one more optional part. A locked area is still filled as it is mapped afresh, so the standby has it twice for a moment.

**Tests.** `TestAMoverHoldsNoSecondCopy`, `TestDeletedFilesReachATargetThatTakesNoPieces`, and the three scripts.
