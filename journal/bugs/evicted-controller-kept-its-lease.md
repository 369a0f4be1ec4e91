# An evicted controller kept its lease

**Found by** a review of the project's records. In one drain of 100 pods before the release, nothing moved until kubelet killed the evicted leader.

**Cause.** Not known, since its log went with it. A guess is that it waited for its webhook's open requests, and renewed its lease meanwhile.

**Fix.** None was needed. The release already bounds a controller's stop at 2 s.

**Tests.** `holds-evicted-controller-gives-up-its-lease` evicts the leader in a copy, with forty evictions waiting. Another led after 5 s, which is its `preStop`.
