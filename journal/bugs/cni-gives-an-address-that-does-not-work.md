# ADD and CHECK passed for addresses that did not work

**Found by** an independent test of the CNI plugin.

**How it showed.** In a namespace with IPv6 off, peers reached the container but it could not reach its own address. A pod that listed the network twice got two addresses, and TCP to the second hung.

**Cause.** ADD turned IPv6 on for its own device, but a local packet passes through the loopback device. Two devices had the same route, so the first carried the second's answers, and dropped them as forged.

**Fix.** ADD brings the loopback device up with IPv6 on, and refuses a namespace that has a task's address on another device. It looks after adding its own, so two ADDs at once cannot both pass. CHECK looks at IPv6 on loopback and for a second address.

**Test.** `TestCNIGivesOnlyAddressesThatWork`, which failed without the fix.

**Cost.** A container has one task address.
