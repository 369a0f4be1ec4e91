# A checkpoint that held a zero address could not be read back

**Found by** an independent test of the clients and connectors.

**Symptom.** A Go task that kept its state as JSON, with an `addr.ID` that was not yet set, aborted every move.

**Cause.** `MarshalText` wrote the zero ID as the bare prefix, and `UnmarshalText` refused that as no task's address.

**Fix.** `UnmarshalText` takes it, as a locator's does. `ParseID`, which reads what people type, still refuses it.

**Test.** `TestTheZeroIDSurvivesItsText`.

**Cost.** None.
