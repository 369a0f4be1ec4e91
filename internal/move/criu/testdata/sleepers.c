// Two processes with all that a dump changes for a while. Each thread sleeps, and ends its process if it ever wakes.
// With HARDY it sleeps on instead, and its filter kills nothing.
#define _GNU_SOURCE
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifndef HARDY
#define HARDY 0
#endif

static void *sleeper(void *blocked) {
	sigset_t mask;
	sigemptyset(&mask);
	sigaddset(&mask, (long)blocked);
	pthread_sigmask(SIG_SETMASK, &mask, 0);
	__asm__ volatile("movq %0, %%xmm0; movq %0, %%xmm15" : : "r"(blocked) : "xmm0", "xmm15");
	prctl(PR_SET_NAME, "sleeper");
	while (nanosleep(&(struct timespec){3600}, 0) && HARDY) {}
	_exit(1);
}

static void trapped(int signal) { _exit(2); }

int main(void) {
	syscall(SYS_close_range, 3, ~0u, 0);
	if (fork() == 0) {
		sigaction(SIGTRAP, &(struct sigaction){.sa_handler = trapped, .sa_flags = SA_RESETHAND}, 0);
		sleeper((void *)SIGTTIN);
	}
	char *closed = mmap(0, 4096, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	*closed = 1;
	mprotect(closed, 4096, PROT_NONE);

	int pair[2], listener = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
	struct sockaddr_in at = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
	socklen_t size = sizeof at;
	if (socketpair(AF_UNIX, SOCK_STREAM, 0, pair) || write(pair[0], "unread", 6) < 0 || bind(listener, (void *)&at, size) || listen(listener, 1) ||
	    getsockname(listener, (void *)&at, &size) || connect(client, (void *)&at, size) || accept(listener, 0, 0) < 0)
		return 3;

	// Only a tracer keeps this from killing the process for one of CRIU's calls.
	struct sock_filter rules[] = {
		BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
		BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_getitimer, 0, 1),
		BPF_STMT(BPF_RET, HARDY ? SECCOMP_RET_ERRNO | 1 : SECCOMP_RET_KILL_PROCESS),
		BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
	};
	pthread_t thread;
	if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, rules}) || pthread_create(&thread, 0, sleeper, (void *)SIGUSR1))
		return 4;
	sleeper((void *)SIGUSR2);
}
