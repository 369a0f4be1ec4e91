# A move's own route messages stopped the next move

**Found by** an independent test of moves. 0.5 has it too.

**How it showed.** A netlink subscriber had an unread `RTM_DELROUTE` after its first move, for which CRIU refused all later ones.

**Cause.** The target compared routes by their bytes, after it had moved the attribute of the device to their end. So it found no IPv6 route alike, and deleted and added each.

**Fix.** The attributes' order no longer counts. A task's own routes and firewall must still be added after its restore, so what that has put in its sockets is then taken out.

**Tests.** `TestARouteIsTheSameOnceItsDeviceHasBeenSet`, `TestStateIsCarried/route_watcher`, and the script of this name.

**Cost.** One more file of `/proc` is read in the freeze.
