// Sets up the kind of state that its argument names. For each line that a client sends, it answers with a count of the
// lines and a number that shows that state.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

#define MUST(x) do if (!(x)) fprintf(stderr, "line %d: %s (%m)\n", __LINE__, #x), _exit(1); while (0)
#define IS(name) (!strcmp(kind, name))
enum { landlock_create = 444, landlock_restrict = 446, seal = 462, set_mdwe = 65, get_mdwe = 66 };

static const char *kind;
static int fd, ends[2], listener, client;
static char *area;
static volatile int failed_waits;

static long now(void) {
	struct timespec t;
	clock_gettime(CLOCK_MONOTONIC, &t);
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

static void *wait_long(void *how) {
	pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
	pthread_cond_t never = PTHREAD_COND_INITIALIZER;
	pthread_mutex_lock(&lock);
	switch ((long)how % 4) {
	case 0: nanosleep(&(struct timespec){900}, 0); break;
	case 1: poll(0, 0, 900000); break;
	case 2: epoll_wait(fd, &(struct epoll_event){0}, 1, -1); break;
	case 3: pthread_cond_timedwait(&never, &lock, &(struct timespec){time(0) + 900});
	}
	failed_waits++;
	return 0;
}

static sem_t started;

static void *say_started(void *unused) {
	for (sem_post(&started);;) pause();
}

static void *write_hard(void *unused) {
	for (unsigned long i = 0;; i++) {
		for (volatile int pause = 0; pause < 10000; pause++) {}
		area[i % 2048 * 4096]++;
	}
}

// At each question it goes through a private mapping of a file, and drops each page just before it writes there.
enum { dropped_pages = 2048 };
static void *drop_and_write(void *unused) {
	for (char turn = 1; read(ends[0], &(char){0}, 1) == 1; turn++)
		for (long i = 0; i < dropped_pages; i++) {
			madvise(area + i * 4096, 4096, MADV_DONTNEED);
			area[i * 4096] = turn;
		}
	return 0;
}

static void set_up(void) {
	pthread_t thread;
	sigset_t realtime;
	uint64_t read_files = 4;
	if IS("uid") MUST(!setgroups(2, (gid_t[]){7, 9}) && !setresgid(5, 5, 5) && !setresuid(65534, 65534, 65534));
	if IS("chroot") MUST(!chroot("."));
	if IS("landlock") MUST((fd = syscall(landlock_create, &read_files, 8, 0)) >= 0 && !syscall(landlock_restrict, fd, 0) && !close(fd));
	if IS("mdwe") MUST(!prctl(set_mdwe, 1, 0, 0, 0));
	if IS("mseal") MUST(!syscall(seal, area = mmap(0, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 4096, 0));
	if IS("thp-off") MUST(!prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
	if IS("cpu-timer") MUST(!setitimer(ITIMER_PROF, &(struct itimerval){{900}, {900}}, 0));
	if IS("semaphore") MUST((fd = eventfd(9, EFD_SEMAPHORE)) >= 0);
	if IS("pipe-size") MUST(!pipe(ends) && fcntl(ends[0], F_SETPIPE_SZ, 1 << 20) > 0 && write(ends[1], calloc(1, 200000), 200000) == 200000);
	if IS("socketpair") MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends));
	if IS("closed-pair") MUST(!socketpair(AF_UNIX, SOCK_STREAM, 0, ends) && !close(ends[1]));
	if IS("user-timeout") MUST(!setsockopt(listener, SOL_TCP, TCP_USER_TIMEOUT, &(int){5000}, sizeof(int)));
	if IS("seccomp") MUST(!prctl(PR_SET_SECCOMP, 2, &(struct sock_fprog){1, &(struct sock_filter)BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}));
	if IS("posix-timer") MUST(!timer_create(CLOCK_MONOTONIC, 0, &(timer_t){0}));
	if IS("alarm") alarm(900);
	if IS("unconnected") MUST((fd = socket(AF_INET6, SOCK_STREAM, 0)) >= 0);
	if IS("early-kill") MUST(!prctl(PR_MCE_KILL, PR_MCE_KILL_SET, PR_MCE_KILL_EARLY, 0, 0));
	if IS("own-host-name") MUST(!unshare(CLONE_NEWUTS));
	if IS("semaphore-undo") MUST((fd = semget(IPC_PRIVATE, 1, 0600)) >= 0 && !semop(fd, &(struct sembuf){0, 1, SEM_UNDO}, 1));
	if IS("owners-signal") MUST(!fcntl(open("/bin/sh", O_RDONLY), F_SETSIG, SIGUSR1));
	if IS("inotify") MUST(inotify_init() >= 0);
	if IS("child") if (!fork()) pause();
	if IS("shared-memory") MUST(mmap(0, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
	if IS("stack-in-a-file") {
		pthread_attr_t where;
		MUST((area = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) != MAP_FAILED);
		MUST(!pthread_attr_init(&where) && !pthread_attr_setstack(&where, area, 1 << 20) && !sem_init(&started, 0, 0) && !pthread_create(&thread, &where, say_started, 0));
		MUST(!sem_wait(&started));
	}
	if IS("deleted-file") MUST(open("gone", O_CREAT | O_RDWR, 0600) >= 0 && !unlink("gone"));
	if IS("limits") MUST(!setrlimit(RLIMIT_NOFILE, &(struct rlimit){77, 99}) && umask(027) >= 0);
	if IS("duplicate") MUST((fd = open("/proc/self/exe", O_RDONLY)) >= 0 && dup2(fd, 200) == 200 && lseek(fd, 33, SEEK_SET) == 33);
	if IS("locks") MUST((fd = open("locked", O_RDWR)) >= 0 && !fcntl(fd, F_SETLK, &(struct flock){F_WRLCK, SEEK_SET, 3, 4}) && !flock(fd, LOCK_EX));
	if IS("timerfd") MUST(!timerfd_settime(fd = timerfd_create(CLOCK_MONOTONIC, 0), 0, &(struct itimerspec){{700}, {0, 1}}, 0) && poll(&(struct pollfd){fd, POLLIN}, 1, -1));
	if IS("signals") {
		sigemptyset(&realtime);
		sigaddset(&realtime, SIGRTMIN);
		MUST(!sigprocmask(SIG_BLOCK, &realtime, 0) && !sigqueue(getpid(), SIGRTMIN, (union sigval){42}));
	}
	if IS("waits") fd = epoll_create1(0);
	if IS("waits") for (long i = 0; i < 4; i++) MUST(!pthread_create(&thread, 0, wait_long, (void *)i));
	if IS("two-files") MUST((ends[0] = open("/bin/sh", O_RDONLY)) >= 0 && (ends[1] = open("/proc/self/exe", O_RDONLY)) >= 0);
	if IS("dropper") {
		MUST((fd = open("sparse", O_CREAT | O_RDWR, 0600)) >= 0 && !ftruncate(fd, dropped_pages * 4096) && !pipe(ends));
		MUST((area = mmap(0, dropped_pages * 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0)) != MAP_FAILED);
		MUST(!pthread_create(&thread, 0, drop_and_write, 0));
	}
	if IS("writer") MUST((area = calloc(2048, 4096)) && !pthread_create(&thread, 0, write_hard, 0));
}

static long count_locks(void) {
	char path[64], line[256];
	long count = 0;
	sprintf(path, "/proc/self/fdinfo/%d", fd);
	FILE *info = fopen(path, "r");
	while (fgets(line, sizeof line, info)) count += !!strstr(line, "WRITE") + 10 * !!strstr(line, " 3 6\n");
	fclose(info);
	return count;
}

static long show(void) {
	static long last_time, questions;
	int value = 0;
	uint64_t word = 0;
	struct itimerval profile;
	struct itimerspec timer;
	struct rlimit limit;
	struct stat status;
	siginfo_t info;
	sigset_t all;
	if IS("uid") MUST(!fstat(client, &status) && status.st_uid == 65534);
	if IS("uid") return getuid() + 100000 * getgid() + 1000000 * getgroups(0, 0) + 10000000 * !setuid(0);
	if IS("chroot") return access("/etc/passwd", F_OK);
	if IS("landlock") return close(open("/etc/passwd", O_RDONLY));
	if IS("mdwe") return prctl(get_mdwe, 0, 0, 0, 0);
	if IS("late-mdwe") return questions++ ? prctl(set_mdwe, 1, 0, 0, 0) : 0;
	if IS("mseal") return mprotect(area, 4096, PROT_READ);
	if IS("thp-off") return prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0);
	if IS("cpu-timer") return getitimer(ITIMER_PROF, &profile), profile.it_interval.tv_sec;
	if IS("semaphore") return read(fd, &word, 8), word;
	if IS("pipe-size") return ioctl(ends[0], FIONREAD, &value), fcntl(ends[0], F_GETPIPE_SZ) + value;
	if (IS("socketpair") || IS("closed-pair")) return send(ends[0], "x", 1, MSG_NOSIGNAL);
	if IS("user-timeout") return getsockopt(listener, SOL_TCP, TCP_USER_TIMEOUT, &value, &(socklen_t){sizeof value}), value;
	if IS("unconnected") return getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &value, &(socklen_t){sizeof value}), value;
	if IS("limits") return getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur + 100 * limit.rlim_max + 10000 * umask(027);
	if IS("duplicate") return lseek(fd, 1, SEEK_CUR), lseek(200, -1, SEEK_CUR);
	if IS("locks") return count_locks();
	if IS("timerfd") return timerfd_gettime(fd, &timer), timer.it_interval.tv_sec + timer.it_value.tv_sec / 600 + 1000 * poll(&(struct pollfd){fd, POLLIN}, 1, 1000);
	if IS("signals") {
		sigfillset(&all);
		if (sigtimedwait(&all, &info, &(struct timespec){0}) < 0) return -1;
		return sigqueue(getpid(), info.si_signo, info.si_value), info.si_int;
	}
	if IS("two-files") return mmap((void *)0x10000000, 4096, PROT_READ, MAP_PRIVATE | MAP_FIXED, ends[++questions % 2], 0) == MAP_FAILED;
	if IS("dropper") return write(ends[1], "", 1);
	if IS("waits") return failed_waits;
	if IS("clock") {
		long passed = last_time ? now() - last_time : 0;
		last_time = now();
		return passed >= 0 && passed < 600L * 1000000000;
	}
	return 0;
}

// The client can tell each byte from its place in the stream.
static void flood(void) {
	static unsigned char cycles[251 * 256];
	for (int i = 0; i < sizeof cycles; i++) cycles[i] = i % 251;
	for (long sent = 0, n; (n = send(client, cycles + sent % 251, sizeof cycles - 251, MSG_NOSIGNAL)) > 0;) sent += n;
}

int main(int argc, char **argv) {
	char byte;
	long count = 0;
	kind = argv[1];
	listener = socket(AF_INET6, SOCK_STREAM, 0);
	MUST(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)) && !listen(listener, 16));
	set_up();
	for (;; close(client)) {
		MUST((client = accept(listener, 0, 0)) >= 0);
		if (IS("flood") && count > 0) flood();
		while (read(client, &byte, 1) > 0)
			if (byte == '\n') dprintf(client, "%ld %ld\n", ++count, show());
	}
}
