# A trace refused an outside IPv4 address

**Found by** an independent test of the operator's tools.

**How it showed.** `perch trace web 198.51.100.100` exited 2.

**Cause.** Only the form under `64:ff9b::` counted as outside.

**Fix.** The address is put in that form, at no cost.

**Tests.** `trace-refuses-an-outside-ipv4-address`.
