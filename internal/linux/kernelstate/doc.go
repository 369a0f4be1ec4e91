// Package kernelstate tells whether two processes, on one host or two, are the same to the kernel. It finds state that
// nobody listed, since its rule is that whatever is not declared irrelevant must be equal.
//
// The steps are these:
//
//  1. [Open] reads the running kernel's description of its structures (BTF), and lays the tables over it. Each file
//     named table_*.go has the declarations for a structure, each with its reason. A member that no table names is
//     compared bit for bit. A pointer that no table names must be null, and such a list must be empty.
//  2. [Reader.Take] copies a process's structures out of the kernel with BPF, and reduces them to a [Snapshot]. That has
//     an entry for the process, and one for each thread, memory area, descriptor and epoll watch. The process is not
//     stopped, and no kernel address is kept.
//     [Reader.Retake] is faster, and tells which descriptors have changed since an earlier snapshot.
//  3. [Snapshot.Encode] and [Decode] take a snapshot to another host. Members are named once, and an entry that has not
//     changed since the last snapshot is not sent again.
//  4. [Compare] matches members by name, so the kernels may differ. Any [Difference] means that the copy must not run.
//
// A mistake in a table errs towards a difference: a misspelt member is simply not declared.
//
// A snapshot does not hold the contents of memory, files, queues or namespaces, nor registers or deadlines. [Carried]
// lists the members that stand for those, which whoever makes the copy must carry and check.
//
// It needs x86-64, Linux 6.9 or later with BTF, CAP_BPF and CAP_PERFMON. The design is in journal/kernel-state.md.
package kernelstate
