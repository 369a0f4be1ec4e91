# What one caller can make a replica hold

## The problem

Fifteen requests of 8 MB from a reader took an empty leader to 3.5 GiB. Its 2,048 watches blocked every drain. The limits
counted bytes on the wire and were shared by all roles, and both were wrong:

- A packed list counted as one entry, and each byte of it became a number, a reference and a log command.
- An error quoted its input, and quoting makes four bytes of one.
- A page of a list costs megabytes, for a request of a few bytes.

## The choice

A request is weighed before it is decoded, by walking it against its descriptor, so a new method needs no rule of its
own. No value may pass 4 KiB, which also keeps every error short. Trimming errors afterwards was the first idea, but the
memory is spent in making them. Readers, hosts and writers each have their own connections, calls and memory.

We first charged for the worst case, 64 bytes for each byte sent, to avoid the walk. That would have let a dashboard open
two large watches. Large calls wait up to 2 s for memory in place of being refused, since a burst of lists is ordinary.
