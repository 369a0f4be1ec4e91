// Package routes is what a host knows of where tasks are: its cache, the tentative places beside it, and its routers.
// Hints, bulletins and lookups keep it current. It is pure, and carries no task's packets.
//
// Route, Use, Peek, Wants, LookUp and the methods of Routers may run in parallel with each other. Every other
// call needs the table to itself.
//
// # The cache rule
//
// Every hint says that at revision as_of, a task had a given locator and version. One function applies them all:
//
//   - A cached entry is replaced only by a higher version.
//   - An uncached identifier is installed only if as_of has reached the host's floor. The floor starts at the host's
//     incarnation and rises to the version of each entry that is evicted.
//
// So a version never goes back across eviction, restart or reboot, and the host needs no disk. One whose tasks
// outlive it saves the highest version before use, and restarts with that as its floor. Hosts never raise as_of: a
// mapping that a host passes on holds as of its own version.
//
// The cache holds up to 65,536 entries by default, at 32 bytes a slot, and grows as it fills. When it is full, an
// entry that has not been used lately makes way, and its packets go through a router again.
//
// # Bulletins
//
// A host applies the news about tasks that it has cached, and ignores the rest. It keeps the last 256 changes, for a
// mapping that arrives just after news of it has gone by.
//
// Bulletins are numbered by store revision, so a host sees a gap whichever router it hears from. It asks up to six
// times, at one router after another, over at most 6.3 s. If none can fill the gap, it doubts its whole cache: the
// next packet to each task goes through a router, whose redirect settles the entry. No host ever fetches the table.
//
// A host keeps twins for up to 4,096 tasks, each for at most a minute.
package routes
