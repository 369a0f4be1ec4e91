# One AES-GCM key sealed a whole fleet's datagrams

**Found by** a review of the third release, by arithmetic.

**How it showed.** It was never seen. At 40,000 hosts and 10,000 datagrams a second each, the chance of a repeated nonce passes NIST's bound in 13 days, and one repeat allows forgery.

**Cause.** All processes sealed under one key, with counters from random starts.

**Fix.** Each sending thread derives a key of its own, and changes it after 2^28 datagrams. [Format 2](../wire-format-2.md#keys) has the designs that were not built.

**Tests.** `TestNoTwoDatagramsShareAKeyAndNonce` and `TestASenderChangesItsKeyByItself`.

**Cost.** A new wire format, so this upgrade cannot roll. A receiver keeps about 800 bytes for each sender, and a stranger's first datagram takes 3 µs to open.
