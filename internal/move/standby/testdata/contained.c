// Sets up the kind of state that its argument names. For each line that a client sends, it answers with a count of the
// lines, and "kept" or the check that has failed. It also writes a line to its standard output.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define CHECK(x) do if (!(x)) fail(__LINE__, #x); while (0)

static int listener, client = -1;
static long count;

static void fail(int line, const char *check) {
	dprintf(client < 0 ? 2 : client, "%ld line %d: %s (%m)\n", count, line, check);
	_exit(1);
}

// await_question answers the last question, and waits for the next. A kind calls it between its set-up and its checks.
static void await_question(void) {
	char byte;
	if (client >= 0) dprintf(1, "asked\n"), dprintf(client, "%ld kept\n", count);
	if (client < 0) CHECK(!listen(listener, 16) && (client = accept(listener, 0, 0)) >= 0);
	if (read(client, &byte, 1) != 1) _exit(0);
	count++;
}

#define FOR_EACH_QUESTION while (await_question(), 1)

// A worker is a thread that runs what it is given.
struct worker { pthread_t thread; sem_t given, done; void (*job)(void); };

static void *work(void *argument) {
	for (struct worker *w = argument;; sem_post(&w->done)) {
		while (sem_wait(&w->given)) {}
		w->job();
	}
}

static struct worker *new_worker(void) {
	struct worker *w = calloc(1, sizeof *w);
	CHECK(!sem_init(&w->given, 0, 0) && !sem_init(&w->done, 0, 0) && !pthread_create(&w->thread, 0, work, w));
	return w;
}

static void run(struct worker *w, void (*job)(void)) {
	w->job = job;
	sem_post(&w->given);
	while (sem_wait(&w->done)) {}
}

static void *end_at_once(void *unused) { return 0; }

static __thread pid_t own_id;
static void check_id(void) { CHECK((own_id = own_id ?: gettid()) == gettid()); }

static void thread_ids(void) {
	struct worker *workers[12];
	pthread_t passing;
	for (int i = 0; i < 12; i++) {
		if (i % 3 == 0) CHECK(!pthread_create(&passing, 0, end_at_once, 0) && !pthread_join(passing, 0)); // It leaves a gap.
		workers[i] = new_worker();
	}
	FOR_EACH_QUESTION for (int i = 0; i < 12; i++) run(workers[i], check_id);
}

static void check_dropped(void) {
	gid_t group;
	CHECK(getuid() == 999 && getgid() == 998 && getgroups(1, &group) == 1 && group == 7 && syscall(SYS_setuid, 0) < 0);
	CHECK(prctl(PR_CAPBSET_READ, 0) == 0 && prctl(PR_CAPBSET_READ, 1) == 1 && prctl(PR_GET_NO_NEW_PRIVS, 0, 0, 0, 0) == 1);
}

// The file can be opened only with the privileges that are then dropped.
static void dropped_privileges(void) {
	struct stat status;
	int secret = open("secret", O_CREAT | O_RDWR, 0600);
	CHECK(secret >= 0 && !prctl(PR_CAPBSET_DROP, 0) && !prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0));
	CHECK(!setgroups(1, (gid_t[]){7}) && !setgid(998) && !setuid(999));
	struct worker *w = new_worker();
	FOR_EACH_QUESTION {
		check_dropped();
		run(w, check_dropped);
		CHECK(write(secret, "x", 1) == 1 && !fstat(listener, &status) && status.st_uid == 0 && !fstat(client, &status) && status.st_uid == 999);
	}
}

static void limits(void) {
	struct rlimit limit;
	CHECK(dup2(listener, 300) == 300 && !setrlimit(RLIMIT_NOFILE, &(struct rlimit){77, 99}));
	FOR_EACH_QUESTION CHECK(!getrlimit(RLIMIT_NOFILE, &limit) && limit.rlim_cur == 77 && limit.rlim_max == 99 && fcntl(300, F_GETFD) == 0);
}

enum { of_thread = 1, idle_class = 3 << 13 };
static int processor;

static void lower_priorities(void) {
	cpu_set_t one = {0};
	CPU_SET(processor = sched_getcpu(), &one);
	CHECK(!sched_setaffinity(0, sizeof one, &one) && nice(3) != -1 && !syscall(SYS_ioprio_set, of_thread, 0, idle_class));
	CHECK(!sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}) && personality(UNAME26) >= 0);
}

static void check_priorities(void) {
	cpu_set_t set;
	CHECK(!sched_getaffinity(0, sizeof set, &set) && CPU_COUNT(&set) == 1 && CPU_ISSET(processor, &set));
	CHECK(nice(0) >= 3 && syscall(SYS_ioprio_get, of_thread, 0) == idle_class);
	CHECK(sched_getscheduler(0) == SCHED_BATCH && personality(0xffffffff) == UNAME26);
}

static void priorities(void) {
	struct worker *w = new_worker();
	run(w, lower_priorities);
	FOR_EACH_QUESTION {
		run(w, check_priorities);
		CHECK(sched_getscheduler(0) != SCHED_BATCH);
	}
}

static void replaced_streams(void) {
	struct stat output, errors;
	CHECK(dup2(1, 2) == 2 && dup2(1, 40) == 40);
	CHECK(dup2(listener, 0) == 0 && !close(listener));
	listener = 0;
	FOR_EACH_QUESTION {
		CHECK(!fstat(1, &output) && !fstat(2, &errors) && output.st_ino == errors.st_ino && !fstat(40, &errors) && output.st_ino == errors.st_ino);
		CHECK(!fstat(0, &errors) && S_ISSOCK(errors.st_mode));
	}
}

int main(int argc, char **argv) {
	listener = socket(AF_INET6, SOCK_STREAM, 0);
	CHECK(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)));
	for (char *c = argv[1]; *c; c++) *c = *c == '-' ? '_' : *c;
#define KIND(f) if (!strcmp(argv[1], #f)) f()
	KIND(thread_ids);
	KIND(dropped_privileges);
	KIND(limits);
	KIND(priorities);
	KIND(replaced_streams);
	abort();
}
