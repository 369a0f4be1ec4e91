# A `ca.crt` with a byte order mark was refused, or half read

**Found by** an independent test of limits and guards.

**Symptom.** With one authority in the file, it was "not a PEM certificate". With two, the first was skipped (`authority-with-a-byte-order-mark`).

**Cause.** Go's PEM decoder passes over whatever does not begin a line with `-----BEGIN`, and over damaged blocks.

**Fix.** Marks are removed from every PEM file. A `ca.crt` with more beginnings than certificates is an error.

**Test.** `TestAuthoritiesAreReadWholeOrNotAtAll` fails without the fix. The script now holds.

**Cost.** None.
