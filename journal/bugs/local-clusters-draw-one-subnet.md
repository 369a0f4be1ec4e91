# Two local clusters could draw the same addresses

**Found by** CI, once. A test's first replica ended with "listen udp 127.16.153.1:7400: address already in use", in a second in which nine tests began.

**Cause.** A cluster drew a loopback /24, and only probed its first address by TCP. That is free while the other cluster's first replica is starting, since it binds UDP first, or is down, as tests often have it. Who held the address was not recorded. Nothing else in the tree binds port 7400 in that range.

**Fix.** A cluster listens at the subnet's address 0 for as long as it exists. That costs one descriptor.

**Test.** `TestClustersWithNoNodeRunningHaveDifferentAddresses`.
