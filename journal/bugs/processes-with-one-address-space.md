# Two processes with one address space were frozen for nothing, or worse

**Found by** a test whose report was lost. It said only that "a move can kill a process that shares its memory with another".

**How it showed.** A program calls `clone` with `CLONE_VM` and without `CLONE_THREAD`. A dry run found no obstacle, and the move froze it and ended with CRIU's "Can't make VM id". In our two runs the program lived.

**How it could kill,** from reading. The brake and its mending write code into each process and put the old bytes back, for several processes at once. In one address space, one may save the other's code as the original, or put bytes back while the other runs there.

**Fix.** Such a tree is refused: by a check before the freeze, and by the brake as soon as all have stopped, before it writes anything. `kcmp` sorts the processes by their memory.

A child of `vfork` has its parent's memory too, and must not be refused. In the freeze there is none, since its parent cannot stop. Before that, the kernel's `vfork_done` tells it apart.
That mark is set just after the child appears, and cleared just before it gets its own memory, so a pair must be seen five times in 100 ms.

**Cost.** A sort by `kcmp` in the freeze, with no call for a single process.

**Tests.** `TestProcessesWithOneAddressSpaceAreRefusedUnharmed` and `TestAChildOfVforkIsNoObstacle`.
