# A program could not replace its agent's metrics

**Found by** an independent review of the release's remaining packages.

**How it showed.** After a program replaced a stopped agent, every scrape of its registry failed on duplicate series.

**Cause.** The collector described nothing, and a registry cannot unregister such a collector.

**Fix.** It describes what it collects. An agent reports the same metrics after it has stopped, so the registry finds it again.

**Test.** `TestAnEmbedderCanReplaceItsAgentsMetrics`, on a pedantic registry. It failed before.

**Cost.** `Register` briefly takes the agent's loop. It refuses a second agent that has no labels of its own, which used to break every scrape instead.
