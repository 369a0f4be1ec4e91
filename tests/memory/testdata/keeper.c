// Sets up the state that its argument names, and is then called "ready". At SIGUSR1 it looks, and is called "kept" or "lost".
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#define RW (PROT_READ | PROT_WRITE)

static sigset_t only(int signal) {
	sigset_t set;
	sigemptyset(&set);
	sigaddset(&set, signal);
	sigprocmask(SIG_BLOCK, &set, 0);
	return set;
}

static void name(const char *text) {
	int fd = open("/proc/self/comm", O_WRONLY);
	if (write(fd, text, strlen(text)) < 0) abort();
	close(fd);
}

static void await_move(void) {
	sigset_t set = only(SIGUSR1);
	name("ready");
	while (sigwaitinfo(&set, 0) < 0) {}
}

static void rest(void) { for (;;) pause(); }

static int new_file(void) {
	int fd = open("/run/file", O_RDWR | O_CREAT, 0600);
	if (ftruncate(fd, 4096) || unlink("/run/file")) abort(); // or both copies would share it
	return fd;
}

static struct flock bytes(int type, int start) { return (struct flock){type, SEEK_SET, start, 8}; }

// holder returns the process whose lock keeps out another.
static int holder(int fd, struct flock lock) { return fcntl(fd, F_OFD_GETLK, &lock) || lock.l_type == F_UNLCK ? 0 : lock.l_pid; }

static void take(int fd, struct flock lock) { if (fcntl(fd, F_SETLK, &lock)) abort(); }

static int mapped_lock(void) {
	int fd = new_file();
	mmap(0, 4096, RW, MAP_SHARED, fd, 0);
	take(fd, bytes(F_WRLCK, 8));
	take(fd, bytes(F_RDLCK, 32));
	await_move();
	return holder(fd, bytes(F_RDLCK, 8)) == getpid() && holder(fd, bytes(F_WRLCK, 32)) && !holder(fd, bytes(F_RDLCK, 32)) && !holder(fd, bytes(F_WRLCK, 16));
}

static int workers_lock(void) {
	int fd = new_file(), worker = fork();
	if (!worker) take(fd, bytes(F_WRLCK, 0)), rest();
	while (!holder(fd, bytes(F_WRLCK, 0))) usleep(1000);
	await_move();
	return holder(fd, bytes(F_WRLCK, 0)) == worker;
}

static volatile int heard[NSIG];

static void hear(int signal) { heard[signal]++; }

static int pending(int signal) {
	sigset_t set;
	return !sigpending(&set) && sigismember(&set, signal);
}

static int no_news(void) {
	for (int i = 0; i < 3; i++) if (!fork()) rest();
	await_move();
	return !heard[SIGCHLD] && !pending(SIGCHLD) && !waitpid(-1, 0, WNOHANG | WUNTRACED | WCONTINUED);
}

static int handling_parent(void) { return signal(SIGCHLD, hear), no_news(); }

static int reading_parent(void) { return only(SIGCHLD), no_news(); } // as with a signalfd

static int bereaved_parent(void) {
	siginfo_t info;
	sigset_t set = only(SIGCHLD);
	if (!fork()) rest();
	int child = fork();
	if (!child) _exit(7);
	waitid(P_PID, child, &info, WEXITED | WNOWAIT);
	await_move();
	return sigtimedwait(&set, &info, &(struct timespec){0}) > 0 && info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 7;
}

static int odd_signals(void) {
	only(SIGTSTP), kill(getpid(), SIGTSTP), signal(SIGTRAP, SIG_IGN);
	await_move();
	return pending(SIGTSTP) && signal(SIGTRAP, SIG_IGN) == SIG_IGN;
}

int main(int count, char **words) {
	only(SIGUSR1);
#define HABIT(f) if (!strcmp(words[1], #f)) name(f() ? "kept" : "lost"), rest()
	HABIT(mapped_lock);
	HABIT(workers_lock);
	HABIT(handling_parent);
	HABIT(reading_parent);
	HABIT(bereaved_parent);
	HABIT(odd_signals);
	abort();
}
