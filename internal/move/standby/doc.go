// Package standby moves a tree of processes without CRIU. It builds a stopped copy of each, its standby, on the target while
// they run, so that the freeze is only one last round. Package criu's Pipeline calls it. journal/standby.md has its design, and
// journal/standby-trees.md that for several processes.
//
// The steps are these:
//
//  1. [Open] loads the BPF programs that copy a process's threads, areas and descriptors out of the kernel as records.
//     One [Engine] serves any number of moves at once, in both directions.
//  2. [Engine.NewSource] starts to track the first process's writes, and sends a preface. [Engine.Receive] has a [Launcher] start
//     the same program, empties that before its first instruction, and gives it a stub that makes listed system calls.
//  3. The caller makes rounds, and throttles a task that writes faster than its link. In a round each kind of state
//     in kinds.go sends its part, and the same kind applies it to the standby. Each process has a [Source], a [Standby] and a
//     stream of its own. A round first ends the standbys of children that have gone, and later makes those of new ones (births.go).
//  4. [SourceTree.Freeze] stops the threads as their tracer, and makes the last round, which has only what has changed and
//     what could not be made ahead. The target then compares all that the two kernels hold of each process (witness.go), and what
//     the processes share (relations.go). Receive then returns.
//  5. [StandbyTree.Release] is the point of no return, and [SourceTree.Kill] ends the old copy. Until then [SourceTree.Close] and
//     [StandbyTree.Discard] abort. So does the death of either mover: the source runs on, and the standbys are killed.
//
// The stream flows one way. A target refuses a source whose kinds are not its own.
//
// To carry a new type of descriptor, write an openFile in a file of its own, as file_signalfd.go does, and give it a row in
// filetypes.go. Any other state is a kind, as alarms.go has, with a row in kinds.go. The dry run and both ends go by those
// lists, and `go test -run Manual -update` rewrites the manual's table. The witness refuses until package kernelstate has a
// table for the kernel's structure, and names each member that still differs.
//
// State that no kind claims gives a [Refusal] at either end, in the rounds and again in the freeze. It means "use CRIU".
// Nothing here looks inside the task's namespaces, so a caller must also make the checks of package criu.
//
// It needs x86-64 and Linux 6.7 with BTF. It has run only on Linux 7.3.
package standby
