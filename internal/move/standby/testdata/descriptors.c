// As contained.c, for descriptors and timers.
#define main contained
#include "contained.c"
#undef main
#include <sys/timerfd.h>

static const struct timespec no_wait, long_wait = {20};

// So many come due in a freeze that some are caught just before their interrupt.
static void due_timer_files(void) {
	enum { timers = 900 };
	static int all[timers];
	for (int i = 0; i < timers; i++) CHECK((all[i] = timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK)) >= 0);
	void *keep_setting(void *unused) {
		for (;;) {
			for (int i = 0; i < timers; i++) CHECK(!timerfd_settime(all[i], 0, &(struct itimerspec){{}, {0, 1 + random() % 15000000}}, 0));
			for (int i = 0; i < timers; i++) CHECK(ppoll(&(struct pollfd){all[i], POLLIN}, 1, &long_wait, 0) == 1);
		}
	}
	CHECK(!pthread_create(&(pthread_t){0}, 0, keep_setting, 0));
	FOR_EACH_QUESTION {}
}

static long nanoseconds(clockid_t clock) {
	struct timespec t;
	CHECK(!clock_gettime(clock, &t));
	return t.tv_sec * 1000000000 + t.tv_nsec;
}

// Every tick is counted once, whether or not a look at the timer has counted it already.
static void counting_timer_files(void) {
	enum { period = 100000 };
	const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_BOOTTIME, CLOCK_REALTIME};
	int all[3], far = timerfd_create(CLOCK_REALTIME, 0), fired = timerfd_create(CLOCK_MONOTONIC, 0);
	long began[3], counted[3] = {}, ticks;
	struct itimerspec left;
	for (int i = 0; i < 3; i++) {
		began[i] = nanoseconds(clocks[i]);
		struct itimerspec setting = {{0, period}, {began[i] / 1000000000, began[i] % 1000000000}};
		CHECK(!timerfd_settime(all[i] = timerfd_create(clocks[i], 0), TFD_TIMER_ABSTIME, &setting, 0));
	}
	CHECK(!timerfd_settime(far, 0, &(struct itimerspec){{}, {900}}, 0) && !timerfd_settime(fired, 0, &(struct itimerspec){{}, {0, 1}}, 0));
	FOR_EACH_QUESTION {
		for (int i = 0; i < 3; i++) {
			long least = (nanoseconds(clocks[i]) - began[i]) / period;
			CHECK(read(all[i], &ticks, 8) == 8 && (counted[i] += ticks) >= least && counted[i] <= 1 + (nanoseconds(clocks[i]) - began[i]) / period);
		}
		CHECK(!usleep(1000) && !timerfd_gettime(all[0], &left));
		CHECK(!timerfd_gettime(far, &left) && left.it_value.tv_sec > 600 && ppoll(&(struct pollfd){fired, POLLIN}, 1, &long_wait, 0) == 1);
	}
}

static int new_timer(clockid_t clock, struct sigevent event, struct itimerspec setting) {
	int id;
	CHECK(!syscall(SYS_timer_create, clock, &event, &id) && !syscall(SYS_timer_settime, id, 0, &setting, 0));
	return id;
}

static long seconds_left(int timer) {
	struct itimerspec left;
	CHECK(!syscall(SYS_timer_gettime, timer, &left));
	return left.it_value.tv_sec;
}

static void posix_timers(void) {
	static int of_thread;
	sigset_t set;
	siginfo_t info;
	sigemptyset(&set), sigaddset(&set, SIGALRM), sigprocmask(SIG_BLOCK, &set, 0);
	struct sigevent alarm = {.sigev_signo = SIGALRM};
	CHECK(!syscall(SYS_timer_delete, new_timer(CLOCK_MONOTONIC, alarm, (struct itimerspec){})));
	int idle = new_timer(CLOCK_BOOTTIME, alarm, (struct itimerspec){}), far = new_timer(CLOCK_REALTIME, alarm, (struct itimerspec){{}, {900}});
	int silent = new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_notify = SIGEV_NONE}, (struct itimerspec){{}, {900}});
	int of_process = new_timer(CLOCK_PROCESS_CPUTIME_ID, alarm, (struct itimerspec){{5}, {900}});
	void watch_self(void) {
		struct sigevent own = {.sigev_notify = SIGEV_THREAD_ID, .sigev_signo = SIGPROF, ._sigev_un._tid = gettid()};
		of_thread = new_timer(CLOCK_THREAD_CPUTIME_ID, own, (struct itimerspec){{}, {900}});
	}
	run(new_worker(), watch_self);
	for (;;) {
		CHECK(!setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {0, 1}}, 0));
		for (sigset_t waiting; sigpending(&waiting), !sigismember(&waiting, SIGALRM);) {}
		int first = new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_signo = SIGALRM, .sigev_value.sival_int = 7}, (struct itimerspec){{}, {0, 1}});
		long began = nanoseconds(CLOCK_MONOTONIC);
		int second = new_timer(CLOCK_MONOTONIC, alarm, (struct itimerspec){{0, 1000000}, {0, 1000}});
		long set_by = nanoseconds(CLOCK_MONOTONIC);
		CHECK(!usleep(3000) && !seconds_left(second));
		await_question();
		CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && info.si_code == SI_KERNEL);
		CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && info.si_timerid == first && info.si_int == 7);
		long least = (nanoseconds(CLOCK_MONOTONIC) - set_by) / 1000000 - 1;
		CHECK(sigtimedwait(&set, &info, &long_wait) > 0 && info.si_timerid == second);
		CHECK(info.si_overrun >= least && info.si_overrun <= (nanoseconds(CLOCK_MONOTONIC) - began) / 1000000);
		CHECK(!syscall(SYS_timer_delete, first) && !syscall(SYS_timer_delete, second));
		while (sigtimedwait(&set, 0, &no_wait) > 0) {}
		CHECK(!seconds_left(idle) && seconds_left(far) > 600 && seconds_left(silent) > 600 && seconds_left(of_process) > 600 && seconds_left(of_thread) > 600);
	}
}

// Its timers come due at every moment of a freeze, and each must fire once.
static void due_posix_timers(void) {
	enum { timers = 200 };
	static sigset_t set;
	sigemptyset(&set), sigaddset(&set, SIGRTMIN), sigprocmask(SIG_BLOCK, &set, 0);
	void *keep_setting(void *unused) {
		for (int i = 0; i < timers; i++) new_timer(CLOCK_MONOTONIC, (struct sigevent){.sigev_signo = SIGRTMIN}, (struct itimerspec){});
		for (;;) {
			for (int i = 0; i < timers; i++) CHECK(!syscall(SYS_timer_settime, i, 0, &(struct itimerspec){{}, {0, 1 + random() % 15000000}}, 0));
			for (int i = 0; i < timers; i += sigtimedwait(&set, 0, &long_wait) > 0) CHECK(errno != EAGAIN);
			CHECK(sigtimedwait(&set, 0, &no_wait) < 0);
			errno = 0;
		}
	}
	CHECK(!pthread_create(&(pthread_t){0}, 0, keep_setting, 0));
	FOR_EACH_QUESTION {}
}

int main(int argc, char **argv) {
	listener = socket(AF_INET6, SOCK_STREAM, 0);
	CHECK(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)));
	for (char *c = argv[1]; *c; c++) *c = *c == '-' ? '_' : *c;
	KIND(due_timer_files);
	KIND(counting_timer_files);
	KIND(posix_timers);
	KIND(due_posix_timers);
	abort();
}
