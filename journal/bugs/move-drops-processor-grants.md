# A moved Node died at its first `fetch`, and so did a program that uses AMX

**Found by** an independent test of 0.5, on a processor with protection keys and AMX. **Neither could be run again, and the fix has not run on such a processor.**

**Cause,** from CRIU 4.2.1's source. It restores the register of the protection keys, but never calls `pkey_alloc` or `pkey_mprotect`. That this is what killed Node is a guess: V8 takes a key as it starts, and `fetch` is its first WebAssembly.
Nor does CRIU ask again for the permission to use AMX, or keep the tiles.

**Fix.** The keys, their areas and the permission are in [the inventory](../inventory.md), so a target that fails to give them aborts the move. A thread whose tiles are in use ends the freeze.

**Tests.** `TestTheSameProtectionKeysAreAllocated` runs against a model of the calls, and `TestTilesInUseAreNoticed` on made-up registers.
`TestStateIsCarried` (`protection_keys`, `tile_permission`) skips here. Run it and `holds-node-fetches-after-a-move` where `/proc/cpuinfo` has `pku` and `amx_tile`.

**Cost.** Not measured.

**Later,** an independent test ran all of this on such a processor. It held, but for [four cases](move-drops-processor-settings.md).
