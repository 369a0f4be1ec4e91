# The envelope of format 2

**Problem.** Format 1 sealed a whole fleet under one AES-GCM key, with counters from random starts. At 40,000 hosts and 10,000
datagrams a second each, the chance of two runs overlapping passes NIST's bound in 13 days. A replay was marked but still delivered. A
longer body was rejected, so no field could be added. And a datagram held one packet and could not be steered to a core.

Keys, numbers and cores constrain each other, so they were designed together. The envelope still takes 39 bytes, and 3 more for each message.

## Keys

| Option | |
|---|---|
| A handshake for each pair, as WireGuard has | A first packet would wait a round trip, and a moved task's peers are all strangers. Not built. |
| A key for each receiver, as in PSP | The receiver is stateless only with a cipher that takes a fresh key for nothing. Go's allocates 1.3 KB for one. Not built. |
| A key for each sending thread, named in the clear | Chosen. HKDF of the fleet's key, the sender's locator and 80 random bits. |

A receiver keeps the keys of the last 16,384 to 32,768 senders, about 800 bytes each. A stranger's datagram takes 3.0 µs to open, where sealing
and opening a known sender's takes 0.8, both on a busy machine. A key is kept only once a datagram has opened under it, so forgeries evict nothing.
A router's sockets are chosen by sender, so each keeps only its share of 40,000.

A key is changed after 2^28 datagrams. A clock would add nothing: whoever has the fleet's key can derive them all.

## Replays

[An earlier design](replays.md) rejected a window because a sender counted across all its receivers. Now it counts for each receiver, steer
byte and class, and those are in the nonce. The class is there because switches reorder by it, which is a known trouble of IPsec's windows.

- A table of 1,024 counters, shared by hash, would have bounded the sender's memory with no map. But a router's 40,000 hosts would then see gaps
  of 40 for each bulletin. A map that is cleared by changing the key is exact.
- With one series for all control, a status was "overtaken" by an unrelated ping. So the steer byte of control is its type.
- The kernel's default choice among shared sockets goes by source port, so a replay from another port would have met another
  socket's filter. Routers now steer by the sender that the datagram names, and hosts by its steer byte.

**What is left.** A node that restarts has no windows. Packets for tasks are covered by their own numbers.

## Packing

Messages for one host, bucket and class share a datagram, and a channel's datagrams are padded to one size, if that adds no more than a third, so
that they cross the kernel as one segmented send. The class of a namespace's packet is read from its payload, so it survives routers, holds and
retries with no field of its own.
