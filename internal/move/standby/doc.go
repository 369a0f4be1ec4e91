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
// State that no kind claims gives a [Refusal] at either end, in the rounds and again in the freeze. It means "use CRIU".
// Nothing here looks inside the task's namespaces, so a caller must also make the checks of package criu.
//
// It needs x86-64 and Linux 6.9 with BTF. docs/reference/kernels.md says on which kernels it has run.
//
// # Adding a kind of state
//
// A new kind is one file and one row in a list. The dry run and both ends of a move go by that list.
//
//  1. See the state refused. Give testdata/kinds.c a line in set_up that makes the state, and a line in show that prints it.
//     Add a row to TestEachKindIsCarriedOrRefused, and run that as root. The refusal names the check that found the state.
//  2. Write a type with the methods send and receive, in a file of its own. login.go is the smallest example, and alarms.go has
//     state that changes until the freeze. send reads the source and calls put. receive calls get for each put, in the same
//     order, and changes the standby. Both run once for each process, in every round.
//  3. Add a row to newKinds in kinds.go. A kind that needs privileges goes before threadKind, and one that needs all the
//     threads goes after it. A kind that makes calls in the standby must go before registerKind.
//  4. If the refusal of step 1 came from the witness, nothing else changes: the witness compares the state, and so checks the
//     new kind. If it came from another kind, delete that refusal too. processFixed and threadFixed list most of those.
//
// A kind uses these members of the [Source] s and the [Standby] t:
//
//	s.frozen, t.frozen   true in the last round; before it, what send reads may be torn or gone
//	s.pid, t.pid         the mover's id for the process, as procPath takes it
//	s.process            the kernel's record of the process; iterator.go says how to add a field
//	s.threads.all        the threads, each with its own ID and the mover's tid for it
//	t.tids               the mover's id for each thread of the standby, by the thread's own ID
//	t.stub.call          has a thread of the standby make one system call; add and run make many at one stop
//	t.stub.place         copies an argument into the standby's memory
//	refuse               makes the error that leaves the task to CRIU
//
// A dry run calls send once or more, and never receive, so send must not change the task. Do in the earlier rounds all that can
// be done there, since the last round is the task's pause.
//
// A new type of descriptor is an openFile instead, as in file_signalfd.go, with a row in filetypes.go and a test in
// descriptors_test.go. The witness refuses it until package kernelstate has a table for its structure in the kernel.
// `go test -run Manual -update` rewrites the manual's table of descriptors.
//
// A task that a standby refuses goes to CRIU, so package criu must carry or refuse the same state. Its overview says how.
package standby
