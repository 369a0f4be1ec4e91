# A host that could not register did not say why

**Found by** an independent test of the third release.

**How it showed.** With a certificate that was not yet valid, another cluster's keys, or a firewall, it logged nothing, and `/readyz` gave no cause (`start-fails-silently`).

**Cause.** It retried for ever, and kept each attempt's error to itself.

**Fix.** It gives the last error at `/readyz`, and logs it after 2 s and then once a minute. It checks its own certificate's dates too, since TLS 1.3 may show only a reset.

**Tests.** `TestAHostThatCannotRegisterSaysWhy`, which was written later. The script holds for all three.
