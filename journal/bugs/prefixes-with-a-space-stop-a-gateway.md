# A space between prefixes stopped a gateway

**Found by** an independent test of the operator's tools.

**How it showed.** With `prefix: A, B` a gateway exited 2, though other lists take that form.

**Cause.** The space was parsed as part of the prefix.

**Fix.** It is trimmed, at no cost.

**Tests.** `prefixes-with-a-space-stop-a-gateway`.
