# The CRIU mover cannot tell a `chmod` of `config.json` from a `cp -p` over it

**Found by** independent tests of the CRIU mover's mends.

| Script | What happens | State |
|---|---|---|
| `criu-misses-a-copied-volume` | After a `cp -p`, the container moved onto another's volume. | Fixed |
| `criu-misses-a-copied-config` | After a `cp -p`, it moves with the new file's other settings, such as hooks. | Open |
| `criu-refuses-an-unpacked-bundle` | After a `chmod`, a container whose bundle came from tar can never move. | Open |

**Cause.** Both leave a late ctime and an early mtime. An mtime before the file's birth is taken for a copy, and any other for a `chmod`. Each guess can be wrong.

**Fix.** What passes for a `chmod` must also name, for each bind mount, the file that the running container has there.

**Test.** `TestAConfigurationWithALaterCtimeMustNameTheContainersVolumes` fails without it.

**Cost.** After a `chmod`, a container is also refused if a file that it binds has been replaced on the host.

**Not built,** by argument. A hash at ADD has nothing to read: CNI does not name the bundle, and runc learns of it only later.
Comparing with the running container cannot replace the times, since hooks and rules for devices are not to be seen there. So accepting unpacked bundles on that evidence would turn a refusal into a wrong restore.
