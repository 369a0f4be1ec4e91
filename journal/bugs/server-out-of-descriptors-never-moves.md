# A server that is out of descriptors never moves live

**Found by** an independent test of live moves. 0.5 has it too.

**How it showed.** Within 2 of its soft limit of descriptors, a server's moves aborted with "was stopped by 21 unexpectedly" or "Can't dump page with parasite", while the dry run exited 0. With 4 free it moved. Three aborts leaked no descriptor or mapping.

**Cause,** inferred. The code that CRIU injects needs descriptors in the process, and no check looks for room.

**Still open.** No fix was attempted. A limit that is raised for the dump must be put back in the image, and in the original even if the mover is killed.

**Test.** The script of this name.
