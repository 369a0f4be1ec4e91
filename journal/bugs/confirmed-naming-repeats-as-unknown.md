# A confirmed naming, repeated, is answered "unknown"

**Found by** an independent test of the fixes to names. It is older than those.

**Symptom.** A name is given and confirmed. One router of two and one replica die. The same request then exits 4, with "too few routers have the change", which is untrue (`confirmed-naming-repeats-as-unknown`).

**Cause.** A write's answer waits until the routers in reach now show that it has spread. Reads go by the highest revision that was ever seen to have spread.

**Not fixed yet.** That revision also passes deletions that have not spread, so it can serve only commands that give a name.
