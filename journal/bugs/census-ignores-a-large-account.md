# A census never ended for a host with a very large account

**Found by** an independent test of restores and vouches, with 930,000 tasks of a 64-byte kind on one host.

**How it showed.** The store said for 180 s that it waited for a host which answered every question.

**Cause.** Accounts over 64 MiB were dropped in silence. That limit had since risen to 576 MiB, but each page still waited for the turn that spaces out questions to a whole fleet.

**Fix.** The next page is asked for at once when no other node is waiting. An account over the limit is logged as an error.

**Tests.** `TestALargeAccountIsReadAsFastAsItComes`, and the script `census-ignores-a-large-account`.
