# A revocation that was repeated in mid-upgrade took effect again

**Found by** an independent test of the operator's tools through an upgrade. It came with the request id of `RevokeHost`.

**How it showed.** The repeat revoked the machine that had since joined under that name, and lost its task.

**Cause.** At version 0.5 the leader's clock is part of the request's identity, so a repeat would have been a conflict. The id was dropped instead.

**Fix.** The request is logged under an id made of the caller's id, the name and `force`. A conflict under that can only be a repeat, and gets the first outcome.
Refusing ids until the finish was rejected on paper, since the Go client always sends one.

**Test.** Only `repeated-revocation-in-mid-upgrade-kills-the-successor`.

**Cost.** Before the finish, an id that is used for two different revocations draws no conflict.
