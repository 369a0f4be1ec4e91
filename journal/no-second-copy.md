# Moving memory without a second copy

## The problem

CRIU dumped into a tmpfs, and the target kept all the images until the task ran. A drain of three tasks of 450 MB killed one on a host
of 2,100 MB, and a move killed a bystander on its target. The agents' own transfer was not at fault: it holds 4 MiB at each end.

## The source

Only the last was built; the others lost on a reading of CRIU's code.

| Option | Result |
|---|---|
| CRIU's image streamer | 4.2 cannot be asked for it over RPC, which runc uses. |
| Be CRIU's page server | Its protocol is private, and its socket would have to pass through runc. |
| Make each `pages-N.img` a named pipe | A container's dump can outlive its supervisor, and would then wait for ever in `open`, with the container frozen. |
| Make each a link to a pipe under the supervisor's /proc | Chosen. Without the supervisor the dump fails. |

A pipe holds the task's own pages, not copies. After the last of them CRIU briefly writes a system call at the start of the first executable
mapping, so a late read could copy that. No test has seen it, but those 16 bytes travel apart and are checked after the restore.

## The target

With `auto-dedup`, CRIU frees the images as it reads them, 128 MiB at a time. Memory that a fork may inherit is read whole, and a check reports that.

## Figures

For a task of 1 GiB the peak rose by 31 to 37 MiB at the source, and by 164 to 171 MiB beyond the task at the target, with CRIU 4.2.1 and 4.3.1.

Streaming did not shorten the freeze where both hosts share three cores: 512 MiB stalled for 1.8 to 2.8 s, and 2.1 to 2.5 s under 0.4 (five moves each).
