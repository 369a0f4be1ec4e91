# Translation spliced, lost and caused fragments

**Found by** an independent test of sockets and gateways.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `ipv4-datagrams-are-spliced-after-a-loss` | Datagrams arrived with another's tail. | The 16-bit identifier came again, and IPv6 has no guard against that. | Each datagram gets 16 random bits more. A count would have kept step with the identifier. |
| `ipv4-server-loses-reordered-fragments` | Two thirds were lost under jitter. | A fragment that came before its first was given as IPv6. | It waits for the first. Giving it in both families would fill the other's reassembly queue. |
| `ipv4-datagram-without-a-checksum-is-dropped` | All large ones were lost. | IPv6 needs a sum, and no fragment has the whole. | The first waits until the others have been summed. |
| `ipv4-host-is-told-too-large-a-segment` | A download hung. | A SYN offered 8 bytes more than the gateway's route passes. | The gateway lowers the offer. |

**Tests.** `TestAnIdentifierThatComesAgainIsAnotherInIPv6`, `TestFragmentsWaitForTheirFirst`, `TestFragmentsWithoutAChecksumGetOne`, `TestASYNOffersNoMoreThanFits` and `FuzzFragments`.

**Cost.** Each IPv4 fragment is summed once. A device holds up to 256 fragments.
