# A drain blamed an uncordon or a restore that had not happened

**Found by** an independent test that checked clients' requests against the promises.

**How it showed.** A drained host was retired and registered again. The drain rightly read as aborted, but said that "an uncordon or a restore" had come since. So did a rack's drain, once its hosts were retired and another joined it.

**Cause.** The text named two of the three ways in which a drained host or rack returns to service. The state does not record which it was.

**Fix.** The text names all three. A drain that ends so stores its text, which is in the digest. So the stored words stay, and `DrainOutcome`, through which every answer passes, gives the full ones.

**Test.** The three cases of `TestADrainThatARetirementUndidSaysSo` fail without the fix. One also pins the stored text.

**Cost.** None.
