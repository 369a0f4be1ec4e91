// Package standby moves one process without CRIU. It builds a stopped copy, the standby, on the target while the process
// runs, so that the freeze is only one last round. Package criu's Pipeline calls it, and
// journal/standby.md has its design.
//
// The steps are these:
//
//  1. [Open] loads the BPF programs that copy a process's threads, areas and descriptors out of the kernel as records.
//     One [Engine] serves any number of moves at once, in both directions.
//  2. [Engine.NewSource] starts to track the process's writes, and sends a preface. [Engine.Receive] has a [Launcher] start
//     the same program, empties that before its first instruction, and gives it a stub that makes listed system calls.
//  3. The caller makes rounds, and throttles a process that writes faster than its link. In a round each kind of state
//     in kinds.go sends its part, and the same kind applies it to the standby.
//  4. [Source.Freeze] stops the threads as their tracer, and makes the last round, which has only what has changed and
//     what could not be made ahead. The target then compares all that the two kernels hold of the two processes
//     (witness.go), and Receive returns.
//  5. [Standby.Release] is the point of no return, and [Source.Kill] ends the old copy. Until then [Source.Close] and
//     [Standby.Discard] abort. So does the death of either mover: the source runs on, and the standby is killed.
//
// The stream flows one way. Both ends must be the same release.
//
// State that no kind claims gives a [Refusal] at either end, in the rounds and again in the freeze. It means "use CRIU".
// Nothing here looks inside the task's namespaces, so a caller must also make the checks of package criu.
//
// It needs x86-64 and Linux 6.7 with BTF. It has run only on Linux 7.3.
package standby
