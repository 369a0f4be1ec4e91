package main

// A build with cgo leaves the making of threads to glibc, which reserves 72 MiB of address space for each: a stack as large
// as `ulimit -s`, and an arena for malloc. Go starts about a thread for each core. `perch run` and a supervisor have their
// program's limits, so on a large machine they would die of `ulimit -v` or `ulimit -d` before it began.
//
// Go's first threads start before any package's init, so only a C constructor is early enough. Unlike a variable of the
// environment or a lower limit, these settings do not reach the program. A build without cgo leaves this file out.

/*
#define _GNU_SOURCE
#include <malloc.h>
#include <pthread.h>

#ifdef __GLIBC__
// Goroutines have stacks of their own. A thread's serves only the scheduler, and lookups of names and users.
#define THREAD_STACK (256 << 10)

// After a failure the defaults stand, which suit all but a tight limit.
__attribute__((constructor)) static void make_threads_small(void) {
	pthread_attr_t attr;

	mallopt(M_ARENA_MAX, 1);
	if (pthread_attr_init(&attr) != 0)
		return;
	if (pthread_attr_setstacksize(&attr, THREAD_STACK) == 0)
		pthread_setattr_default_np(&attr);
	pthread_attr_destroy(&attr);
}
#endif
*/
import "C"
