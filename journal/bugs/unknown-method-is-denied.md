# An unknown gRPC method was denied, and not unimplemented

**Found by** a review of the third release.

**How it showed.** It gave `PERMISSION_DENIED`, so a client with health checking could make no call.

**Cause.** The role was checked first, and no role may call a method that does not exist.

**Fix.** Such a method gives `UNIMPLEMENTED`, and replicas serve gRPC's health service.

**Tests.** `TestUnknownMethodIsUnimplemented`.
