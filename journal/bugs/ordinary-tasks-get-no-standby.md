# Ordinary tasks got no standby

**Found by** independent tests of memory, of real servers, of the design and on stock hosts.

**How it showed.** A dry run named the standby for each of these tasks. The standby then gave up in two freezes, and left the task to CRIU, which without `CAP_SYS_RESOURCE` carries only root's.

| Script | Cause | Fix |
|---|---|---|
| `python-shared-array-gets-no-standby` | A deleted file on a `noexec` mount was taken for a mapping of `/dev/zero`. With that mended, the copy lacked `O_NOFOLLOW`, which no open through `/proc` can have. | The mover opens the file again by its handle. |
| `workers-over-half-a-pids-limit-get-no-standby` | Each process that has changed its credentials has one more thread while it is built. | `pids.max` is lifted until the standby is held, as the quota is. |
| `shell-that-redirects-its-output-gets-no-standby` | A runtime's output was known only under its own number. | If it has left that number, it is sought up to descriptor 19, and the standby's own is put there. |
| `squid-gets-no-standby` | It makes sockets under ids that none of its threads keeps. | The founder takes the maker's ids and groups for that call. |
| `git-that-receives-a-pack-gets-no-standby` | It writes to a file with the mode 0444, which its user cannot open again. | The mover opens a file whose mode bars its owner, and passes it. To change the mode for a moment would have shown in a shared directory. |
| `unsent-low-water-mark-costs-a-server-its-standby` | The restore wrote the unsent data under `TCP_NOTSENT_LOWAT`. | It lifts the mark meanwhile. |
| `memfd-gets-no-standby-on-a-newer-kernel`, a stock test | Kernels differ in whether a memfd has `FMODE_ATOMIC_POS`. | The target excuses that one bit. A table cannot, since a source of 0.7 sends it. This was not run between two kernels. |

**A wrong guess.** Squid's sockets seemed to be made under its user, with more capabilities than it keeps. That case is mended too, but Squid's own have the effective user root and the real user `proxy`.

**Cost.** In the freeze, up to 20 `readlink` calls for each output that a process no longer has, and a few reads of the kernel for each listener that its process could not make now. A saved output needs cluster version 0.8.

**Tests.** The scripts, and the rows `shared-array`, `saved-stream`, `socket-of-a-passing-user` and `barred-file` of `TestEachDescriptorIsCarriedOrRefused`.
