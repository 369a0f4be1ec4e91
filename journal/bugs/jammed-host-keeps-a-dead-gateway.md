# A jammed host kept a dead gateway

**How it showed.** CI's audit with sockets broke: 8 messages to and from outsiders took up to 2.09 s. Their gateway had been killed 2.1 s after their host had been starved. Only that host's tasks were late.

**Cause.** A flight left a silent gateway after its first retry. A host that has seen a jam withholds retries for 4 s, and a withheld retry is no try, so it did not leave until the jam had lapsed.

**Wrong guesses.** A router was paused at that moment, and the rule for routers that are away was new. Neither is needed to reproduce it.

**Fix.** A flight also leaves after 400 ms without an echo. If the other gateway is silent too it stays, so an overload cannot make packets go to and fro.
`TestAHostThatWithholdsRetriesLeavesASilentGateway` gets none of ten packets through in a second without it.
