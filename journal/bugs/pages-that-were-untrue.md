# Four statements in the documents were untrue or missing

**Found by** a review of the third release.

**How it showed.** Four reasons for drops were in no page. The steps for embedding failed at `go mod tidy` outside the checkout. The changelog called every stored format version 1, though the store's snapshot was 3.
The README's figure did not say that it needs a network that loses nothing.

**Cause.** No test read those pages.

**Fix.** Monitoring lists every reason, Embedding gives a `replace` directive, and the changelog and the README say what is so.

**Tests.** `TestMetricsAndHealthThroughAClustersLife` fails if a metric or a reason that it scrapes is not in Monitoring. The other three have none.
