# The guide's second restore took the first one's backup

**Found by** an independent test of the operator's tools, in 0.7.

**How it showed.** Followed a second time, the guide's restore silently lost every change since the first: `guides-second-restore-takes-the-first-ones-backup`.

**Cause.** `cp -r` put the new backup inside the old copy, and `perch store restore` passed over that subdirectory.

**Fix.** A directory that has backups at two levels is refused, since users' own scripts will make the same mistake. The guide removes the old copy first, and dates the data that it sets aside, which `mv` nested in the same way.

**Test.** `TestALaterCopyInsideAnEarlierIsNotPassedOver` fails without the fix.

**Cost.** Someone who keeps older backups in a subdirectory must name the file.
