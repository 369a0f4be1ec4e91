// Faults for ever, once it has said so.
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <ucontext.h>

static void skip(int signal, siginfo_t *info, void *context) {
	const int size_of_store = 3;
	((ucontext_t *)context)->uc_mcontext.gregs[REG_RIP] += size_of_store;
}

int main(void) {
	sigaction(SIGSEGV, &(struct sigaction){.sa_sigaction = skip, .sa_flags = SA_SIGINFO}, 0);
	puts("faulting");
	fflush(stdout);
	for (;;) asm volatile("movb $1, (%%rax)" : : "a"(0L) : "memory");
}
