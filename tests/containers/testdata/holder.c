// One process that sets up the kinds of state that its arguments name, and serves one connection at port 7007. It answers each
// line with the names of those that it has lost, or with "kept".
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <netinet/in.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "../../../internal/linux/trace/testdata/waits.h"

#define RW (PROT_READ | PROT_WRITE)
#define CHECK(condition) \
	if (!(condition)) fprintf(stderr, "line %d: %m\n", __LINE__), exit(1)

// Each kind has a function that sets the state up when `first` is set, and otherwise reports whether the state is still there.

static pthread_mutex_t *mutex;
static sem_t held, may_end;

static void *hold_mutex(void *unused) {
	CHECK(!pthread_mutex_lock(mutex) && !sem_post(&held));
	while (sem_wait(&may_end)) {}
	return 0;
}

// A thread holds a mutex in a file that both hosts share. The mutex must stay held until that thread ends, and no longer.
static int robust_mutex(int first) {
	static pthread_t holder;
	if (first) {
		int fd = open("/shared/mutex", O_RDWR | O_CREAT, 0600);
		CHECK(!ftruncate(fd, 4096));
		mutex = mmap(0, 4096, RW, MAP_SHARED, fd, 0);
		pthread_mutexattr_t kind;
		CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST));
		CHECK(!pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED) && !pthread_mutex_init(mutex, &kind));
		CHECK(!sem_init(&held, 0, 0) && !sem_init(&may_end, 0, 0));
	} else {
		if (pthread_mutex_trylock(mutex) != EBUSY) return 0;
		CHECK(!sem_post(&may_end) && !pthread_join(holder, 0));
		if (pthread_mutex_trylock(mutex) != EOWNERDEAD) return 0;
		CHECK(!pthread_mutex_consistent(mutex) && !pthread_mutex_unlock(mutex));
	}
	CHECK(!pthread_create(&holder, 0, hold_mutex, 0));
	while (sem_wait(&held)) {}
	return 1;
}

// Between two questions a direct read ends, and its event waits. The ring wraps after a few.
static int asynchronous_reads(int first) {
	enum { EACH = 100 };
	static aio_context_t idle, context;
	static struct iocb request, *list = &request;
	static long count;
	struct io_event event;
	if (first) {
		CHECK(!syscall(SYS_io_setup, 8, &idle) && !syscall(SYS_io_setup, 16, &context));
		request = (struct iocb){.aio_fildes = open("/shared/holder", O_RDONLY | O_DIRECT), .aio_nbytes = 4096};
		request.aio_buf = (long)mmap(0, 4096, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
	}
	for (int i = 0; i < EACH; i++) {
		if (count) {
			while (syscall(SYS_io_getevents, context, 1, 1, &event, 0) != 1) CHECK(errno == EINTR);
			if (event.data != count || event.res != 4096 || memcmp((char *)request.aio_buf, "\177ELF", 4)) return 0;
		}
		request.aio_data = ++count, *(char *)request.aio_buf = 0;
		CHECK(syscall(SYS_io_submit, context, 1, &list) == 1);
	}
	return !syscall(SYS_io_getevents, idle, 0, 1, &event, 0);
}

// As ZGC does, it keeps a large memfd open, and maps it twice. Each question makes it larger.
static int mapped_memfd(int first) {
	enum { SIZE = 8 << 20 };
	static int fd;
	static char *views[2], count;
	char seen;
	if (first) {
		CHECK(!ftruncate(fd = memfd_create("heap", 0), SIZE));
		for (int i = 0; i < 2; i++) CHECK((views[i] = mmap(0, SIZE, RW, MAP_SHARED, fd, 0)) != MAP_FAILED);
	}
	for (long at = 0; at < SIZE; at += 4096)
		if (views[1][at] != count) return 0;
	memset(views[0], ++count, SIZE);
	CHECK(!ftruncate(fd, SIZE + count * 4096));
	return views[1][SIZE - 1] == count && pread(fd, &seen, 1, SIZE - 1) == 1 && seen == count && fcntl(fd, F_GET_SEALS) == F_SEAL_SEAL;
}

static int growing;

static void *grow(void *unused) {
	for (long size = 2;; usleep(1000)) CHECK(!ftruncate(growing, size++ * 4096));
	return unused;
}

// A mapped memfd has another size in every round, and must remain the file that its descriptor leads to.
static int growing_memfd(int first) {
	static char *view, count;
	if (first) {
		CHECK(!ftruncate(growing = memfd_create("growing", 0), 4096) && (view = mmap(0, 4096, RW, MAP_SHARED, growing, 0)) != MAP_FAILED);
		CHECK(!pthread_create(&(pthread_t){0}, 0, grow, 0));
	}
	int kept = *view == count++;
	return pwrite(growing, &count, 1, 0) == 1 && *view == count && kept;
}

static int numa_policy(int first) {
	enum { INTERLEAVE = 3 };
	int mode;
	if (first && syscall(SYS_set_mempolicy, INTERLEAVE, &(long){1}, 64)) return errno == ENOSYS;
	return syscall(SYS_get_mempolicy, &mode, 0, 0, 0, 0) ? errno == ENOSYS : mode == INTERLEAVE;
}

static int watched_link(int first) {
	static int watch;
	char events[99];
	if (first) CHECK(!symlink("bin", "/link") && inotify_add_watch(watch = inotify_init1(IN_NONBLOCK), "/link", IN_ATTRIB | IN_DONT_FOLLOW) > 0);
	return !lchown("/link", 0, 0) && read(watch, events, sizeof events) > 0;
}

// Bytes wait in a named pipe that has two writers and no reader. They would not fit into one of the usual size.
static int between_readers(int first) {
	static char sent[100000] = {[99999] = '!'}, got[2 * sizeof sent];
	static int writer;
	CHECK(!first || !mkfifo("/queue", 0600));
	int reader = open("/queue", O_RDONLY | O_NONBLOCK);
	if (first) CHECK(open("/queue", O_WRONLY) > 0 && fcntl(writer = open("/queue", O_WRONLY | O_NONBLOCK), F_SETPIPE_SZ, 1 << 17) > 0);
	int kept = first || (read(reader, got, sizeof got) == sizeof sent && !memcmp(sent, got, sizeof sent));
	return write(writer, sent, sizeof sent) == sizeof sent && !close(reader) && kept;
}

// Each wait of an hour goes on, for no less than is left of it.
static int timed_waits(int first) {
	static long began;
	if (first) began = monotonic_now(), begin_waits(HOUR);
	for (struct wait *w = waits; w->name; w++) {
		await_sleep(w);
		long left = timeout_now(w);
		if (w->has_ended || monotonic_now() + left < began + HOUR * 1000000L) return 0;
	}
	return 1;
}

// It follows timed_waits. Once the test has made /shared/held, a freeze has lasted 5 s, which each wait must have counted.
static int counted_freeze(int first) {
	for (struct wait *w = waits; w->name && !access("/shared/held", F_OK); w++)
		if (timeout_now(w) > (HOUR - 4999) * 1000000L) return 0;
	return 1;
}

// A timer signals the first thread, as one of Go's profiler does.
static int first_threads_timer(int first) {
	static timer_t timer;
	struct sigevent event = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGRTMIN, ._sigev_un._tid = getpid()};
	if (first) return !timer_create(CLOCK_THREAD_CPUTIME_ID, &event, &timer);
	char text[512] = "", wanted[64];
	int fd = open("/proc/self/timers", O_RDONLY);
	sprintf(wanted, "signal/tid.%d\n", getpid());
	return read(fd, text, sizeof text - 1) > 0 && !close(fd) && strstr(text, wanted);
}

static int look(const char *name, int first) {
#define KIND(kind) \
	if (!strcmp(name, #kind)) return kind(first)
	KIND(robust_mutex);
	KIND(timed_waits);
	KIND(counted_freeze);
	KIND(first_threads_timer);
	KIND(asynchronous_reads);
	KIND(numa_policy);
	KIND(mapped_memfd);
	KIND(growing_memfd);
	KIND(watched_link);
	KIND(between_readers);
	return 0;
}

int main(int count, char **names) {
	for (int i = 1; i < count; i++) CHECK(look(names[i], 1));
	int listener = socket(AF_INET6, SOCK_STREAM, 0);
	struct sockaddr_in6 address = {AF_INET6, htons(7007)};
	CHECK(!bind(listener, (void *)&address, sizeof address) && !listen(listener, 1));
	int peer;
	while ((peer = accept(listener, 0, 0)) < 0) {}
	for (char c; read(peer, &c, 1) == 1;) {
		if (c != '\n') continue;
		int lost = 0;
		for (int i = 1; i < count; i++)
			if (!look(names[i], 0)) lost = dprintf(peer, "%s ", names[i]);
		dprintf(peer, lost ? "\n" : "kept\n");
	}
}
