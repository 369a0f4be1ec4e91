// Sets up the tree of processes that its argument names. For each line that a client sends, every process makes its checks. The
// first then answers with a count of the lines, and "kept" or the check that has failed.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <netinet/in.h>
#include <pthread.h>
#include <sched.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/shm.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define CHECK(x) do if (!(x)) fail(__LINE__, #x); while (0)
#define RW (PROT_READ | PROT_WRITE)
enum { page = 4096, mebibyte = 1 << 20 };

// Every child answers through one pipe, and is asked through its own.
enum { answers_out = 100, answers_in, questions_in };
static int listener, client = -1, members[64], member_count;
static long count;
static int owes;
static char *program;

static void fail(int line, const char *check) {
	dprintf(getpid() != 1 ? answers_out : client < 0 ? 2 : client, "%ld line %d in process %d: %s (%m)\n", count, line, getpid(), check);
	_exit(1);
}

// ask has a member make its checks, and passes on its failure.
static void ask(int member) {
	char answer[256];
	CHECK(write(member, "?", 1) == 1);
	long size = read(answers_in, answer, sizeof answer);
	if (size != 1) write(client, answer, size), _exit(1);
}

// next_question answers the last, and returns once every member has answered the next.
static int next_question(void) {
	char c;
	if (getpid() != 1) {
		if (owes++) CHECK(write(answers_out, "!", 1) == 1);
		if (read(questions_in, &c, 1) != 1) _exit(0);
		return ++count;
	}
	if (owes++) dprintf(1, "asked\n"), dprintf(client, "%ld kept\n", count);
	else CHECK(!listen(listener, 1) && (client = accept(listener, 0, 0)) >= 0);
	if (read(client, &c, 1) != 1) _exit(0);
	count++;
	for (int i = 0; i < member_count; i++) ask(members[i]);
	return count;
}
#define FOR_EACH_QUESTION while (next_question())

// member forks one of the first process's that is asked, and returns as fork does. Any one of its descendants may answer for it.
static int member(void) {
	int ends[2], pid;
	CHECK(!pipe(ends) && (pid = fork()) >= 0);
	if (pid) return close(ends[0]), members[member_count++] = ends[1], pid;
	CHECK(dup2(ends[0], questions_in) == questions_in);
	close(ends[0]), close(ends[1]), close(answers_in);
	while (member_count) close(members[--member_count]);
	return owes = 0;
}

// stay_in_place is the life of a process whose ids must not change.
static void stay_in_place(void) {
	int pid = getpid(), parent = getppid(), group = getpgrp(), session = getsid(0);
	FOR_EACH_QUESTION CHECK(getpid() == pid && getppid() == parent && getpgrp() == group && getsid(0) == session);
}

static void run_again(const char *kind) { CHECK(execl(program, program, kind, (char *)0)); }

// become_orphan goes on in a child, once the caller has ended.
static void become_orphan(void) {
	int parent = getpid();
	if (fork()) _exit(0);
	while (getppid() == parent) usleep(100);
}

static void wait_for(int pid) { while (waitpid(pid, 0, 0) != pid) CHECK(errno == EINTR); }

static void generations(void) {
	if (!member()) stay_in_place();
	if (!member()) run_again("stay-in-place");
	if (!member()) {
		for (int depth = 0, pid; depth < 3; depth++)
			if (pid = fork()) wait_for(pid), abort();
		run_again("stay-in-place");
	}
	for (int last = 0, pid; next_question(); last = pid) { // No id is given twice.
		if (!(pid = fork())) _exit(0);
		wait_for(pid);
		CHECK(!last || pid == last + 1);
	}
}

static void sessions(void) {
	int leader, pid;
	if (!member()) setsid(), stay_in_place();
	if (!(leader = member())) setpgid(0, 0), stay_in_place();
	CHECK(!setpgid(leader, leader));
	if (!member()) setpgid(0, leader), stay_in_place();
	if (!(pid = member())) setpgid(0, 0), become_orphan(), stay_in_place(); // Its group's leader has gone.
	wait_for(pid);
	if (!(pid = member())) { // So has its session's, and it has a sibling there that runs another program.
		setsid();
		if (!fork()) run_again("pause");
		become_orphan(), stay_in_place();
	}
	wait_for(pid);
	if (!member()) { // Its session's leader is its sibling.
		setsid();
		if (!(pid = fork())) become_orphan(), stay_in_place();
		for (wait_for(pid);;) pause();
	}
	for (int is_subreaper = 0; is_subreaper < 2; is_subreaper++) { // Its session's leader is no near relative.
		if (member()) continue;
		prctl(PR_SET_CHILD_SUBREAPER, is_subreaper);
		for (int depth = 0; depth < 2; depth++)
			if (pid = fork()) wait_for(pid), abort();
		setsid();
		if (!(pid = fork())) become_orphan(), stay_in_place();
		for (wait_for(pid);;) pause();
	}
	stay_in_place();
}

static void subreaper(void) {
	if (member()) stay_in_place();
	int self = getpid(), status;
	CHECK(!prctl(PR_SET_CHILD_SUBREAPER, 1));
	FOR_EACH_QUESTION {
		if (!fork()) become_orphan(), _exit(getppid() == self ? 0 : 1);
		for (int i = 0; i < 2; i++) CHECK(wait(&status) > 0 && status == 0);
	}
}

static volatile int child_signals;
static void count_child_signal(int signal) { child_signals++; }

static int make_zombie(int code, int signal, int user) {
	int pid = fork();
	if (pid) {
		while (waitid(P_PID, pid, &(siginfo_t){0}, WEXITED | WNOWAIT)) CHECK(errno == EINTR);
		return pid;
	}
	if (user) setsid(), setuid(user);
	prctl(PR_SET_DUMPABLE, 0), raise(signal), _exit(code);
}

static void check_zombie(int pid, int how, int status, int user) {
	siginfo_t info;
	CHECK(!waitid(P_PID, pid, &info, WEXITED | WNOWAIT | WNOHANG));
	CHECK(info.si_pid == pid && info.si_code == how && info.si_status == status && info.si_uid == user);
}

// One process has been told of its zombies, and must not be told again. The other has yet to be.
static void zombies(void) {
	if (!member()) {
		sigset_t set;
		sigemptyset(&set), sigaddset(&set, SIGCHLD), sigprocmask(SIG_BLOCK, &set, 0);
		for (int pid = make_zombie(3, 0, 0); next_question(); wait_for(pid), pid = make_zombie(3, 0, 0)) {
			siginfo_t info;
			CHECK(sigtimedwait(&set, &info, &(struct timespec){0}) == SIGCHLD && info.si_pid == pid && info.si_status == 3);
		}
	}
	int exited = make_zombie(200, 0, 1000), killed = make_zombie(0, SIGKILL, 0), crashed = make_zombie(0, SIGSEGV, 0);
	signal(SIGCHLD, count_child_signal);
	FOR_EACH_QUESTION {
		check_zombie(exited, CLD_EXITED, 200, 1000), check_zombie(killed, CLD_KILLED, SIGKILL, 0), check_zombie(crashed, CLD_KILLED, SIGSEGV, 0);
		CHECK(child_signals == 0 && getsid(exited) == exited);
		siginfo_t first;
		CHECK(!waitid(P_ALL, 0, &first, WEXITED | WNOWAIT) && first.si_pid == exited);
	}
}

// A child that has ended stays, though its parent then asks for no more zombies. busybox's nc does that.
static void ignored_zombies(void) {
	int flags = member() ? SA_NOCLDWAIT : 0, pid = make_zombie(4, 0, 0);
	struct sigaction action = {.sa_handler = flags ? SIG_DFL : SIG_IGN, .sa_flags = flags}, has;
	CHECK(!sigaction(SIGCHLD, &action, 0));
	FOR_EACH_QUESTION {
		check_zombie(pid, CLD_EXITED, 4, 0);
		CHECK(!sigaction(SIGCHLD, 0, &has) && has.sa_handler == action.sa_handler && (has.sa_flags & SA_NOCLDWAIT) == flags);
	}
}

// A wait for any child gives the eldest that has ended. The younger ends at the second question.
static void ordered_children(void) {
	siginfo_t info;
	int elder = make_zombie(0, 0, 0), younger = fork();
	if (!younger) pause();
	FOR_EACH_QUESTION {
		if (count == 2) CHECK(!kill(younger, SIGKILL) && !waitid(P_PID, younger, &info, WEXITED | WNOWAIT));
		CHECK(!waitid(P_ALL, 0, &info, WEXITED | WNOWAIT) && info.si_pid == elder);
	}
}

static void costly_zombie(void) {
	enum { faults = 500 };
	int pid = fork();
	if (!pid) {
		char *memory = mmap(0, page, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
		for (int i = 0; i < faults; i++) *memory = 1, madvise(memory, page, MADV_DONTNEED);
		_exit(0);
	}
	struct rusage used;
	FOR_EACH_QUESTION CHECK(!syscall(SYS_waitid, P_PID, pid, &(siginfo_t){0}, WEXITED | WNOWAIT, &used) && used.ru_minflt >= faults);
}

// Its parent has yet to ask whether a child has been continued.
static void continued(void) {
	int pid = member(), status;
	if (!pid) stay_in_place();
	CHECK(!kill(pid, SIGSTOP) && waitpid(pid, &status, WUNTRACED) == pid && !kill(pid, SIGCONT));
	ask(members[0]);
	signal(SIGCHLD, count_child_signal);
	FOR_EACH_QUESTION {
		siginfo_t info;
		CHECK(!waitid(P_PID, pid, &info, WCONTINUED | WSTOPPED | WNOHANG | WNOWAIT) && info.si_code == CLD_CONTINUED && child_signals == 0);
	}
}

// Each question moves one offset twice, and leaves data between the two children for the next.
static void shared_files(void) {
	int file = open("/mnt/file", O_RDWR | O_CREAT, 0600), set = epoll_create1(0), through[2], pair[2];
	struct epoll_event event;
	long got;
	CHECK(file >= 0 && !pipe(through) && !socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair));
	CHECK(write(through[1], &count, 8) == 8 && write(pair[1], &count, 8) == 8);
	if (!member()) {
		close(through[1]), close(pair[1]), dup2(file, 50), dup2(1, 51), dup2(file, 1), close(file);
		FOR_EACH_QUESTION {
			CHECK(read(through[0], &got, 8) == 8 && got == count - 1 && read(pair[0], &got, 8) == 8 && got == count - 1);
			CHECK(write(1, "a", 1) == 1 && lseek(50, 0, SEEK_CUR) == 2 * count - 1 && fcntl(pair[0], F_GETFD) == FD_CLOEXEC);
			CHECK(epoll_wait(set, &event, 1, 0) == 1 && event.data.u64 == 7);
		}
	}
	if (!member()) {
		close(through[0]), close(pair[0]), close(set), close(0);
		FOR_EACH_QUESTION CHECK(write(through[1], &count, 8) == 8 && write(pair[1], &count, 8) == 8 && write(file, "b", 1) == 1 && fcntl(0, F_GETFD) < 0);
	}
	close(through[0]), close(through[1]), close(pair[0]), close(pair[1]);
	CHECK(!epoll_ctl(set, EPOLL_CTL_ADD, answers_out, &(struct epoll_event){EPOLLOUT, {.u64 = 7}}));
	FOR_EACH_QUESTION CHECK(lseek(file, 0, SEEK_CUR) == 2 * count);
}

static volatile int io_signals;
static void count_io_signal(int signal) { io_signals++; }

// The first process hears of its child's messages by SIGIO, as nginx's does. One is left unread.
static void signalled_channel(void) {
	int pair[2];
	CHECK(!socketpair(AF_UNIX, SOCK_STREAM, 0, pair) && write(pair[1], "", 1) == 1);
	if (!member()) FOR_EACH_QUESTION CHECK(write(pair[1], "", 1) == 1);
	signal(SIGIO, count_io_signal);
	CHECK(!fcntl(pair[0], F_SETFL, O_ASYNC) && !fcntl(pair[0], F_SETOWN, getpid()));
	FOR_EACH_QUESTION CHECK(io_signals == count && read(pair[0], &(char){0}, 1) == 1);
}

static void *fork_and_wait(void *runs_again) {
	stack_t stack = {malloc(16 * page), 0, 16 * page};
	CHECK(!sigaltstack(&stack, 0));
	int pid = member();
	if (!pid && runs_again) run_again("stay-in-place");
	if (!pid) stay_in_place();
	CHECK(write(answers_out, "", 1) == 1);
	waitpid(pid, 0, __WNOTHREAD), abort();
}

static void threads_children(void) {
	for (long i = 0; i < 2; i++) CHECK(!pthread_create(&(pthread_t){0}, 0, fork_and_wait, (void *)i) && read(answers_in, &(char){0}, 1) == 1);
	stay_in_place();
}

static void become(int user) { CHECK(!setgroups(0, 0) && !setgid(user) && !setuid(user)); }

// The first process gives up its privileges after some of its children have begun.
static void settings(void) {
	int signal;
	cpu_set_t one, has;
	CPU_ZERO(&one);
	CPU_SET(sched_getcpu(), &one);
	CHECK(!sched_setaffinity(0, sizeof one, &one));
	if (!member()) FOR_EACH_QUESTION CHECK(getuid() == 0 && !sched_getaffinity(0, sizeof has, &has) && CPU_EQUAL(&one, &has));
	if (!member()) {
		become(1001), prctl(PR_SET_PDEATHSIG, SIGTERM);
		FOR_EACH_QUESTION CHECK(getuid() == 1001 && !prctl(PR_GET_PDEATHSIG, &signal) && signal == SIGTERM);
	}
	become(1002);
	if (!member()) FOR_EACH_QUESTION CHECK(getuid() == 1002);
	stay_in_place();
}

// An entrypoint gives up root and runs its server, and so does a child of its.
static void entrypoint(void) {
	close(listener);
	if (!member()) become(1001), run_again("stay-in-place");
	CHECK(dup2(members[0], questions_in) >= 0);
	become(1002), run_again("server");
}

static void server(void) {
	members[member_count++] = dup(questions_in);
	if (!member()) stay_in_place();
	stay_in_place();
}

// Its /dev is mounted with noexec.
static void zero_device(void) {
	long *shared = mmap(0, page, RW, MAP_SHARED, open("/dev/zero", O_RDWR), 0);
	if (!member()) FOR_EACH_QUESTION ++*shared;
	FOR_EACH_QUESTION CHECK(*shared == count && mprotect(shared, page, RW | PROT_EXEC));
}

static char *map(long size, int flags, int filling) { return memset(mmap(0, size, RW, flags | MAP_ANONYMOUS, -1, 0), filling, size); }

static int is_filled(const char *area, long size, char with) { return area[0] == with && !memcmp(area, area + 1, size - 1); }

// share_and_check keeps a part of the area for itself, and the test measures what the rest costs.
static void share_and_check(char *area, long size, char filling) {
	memset(area, getpid(), mebibyte / 16);
	FOR_EACH_QUESTION CHECK(is_filled(area, mebibyte / 16, getpid()) && is_filled(area + mebibyte / 16, size - mebibyte / 16, filling));
}

enum { forked_size = 16 * mebibyte };

static void forked_memory(void) {
	char *area = map(forked_size, MAP_PRIVATE, 'a'), *wiped = map(page, MAP_PRIVATE, 'w'), *left = map(page, MAP_PRIVATE, 'l');
	CHECK(!madvise(wiped, page, MADV_WIPEONFORK) && !madvise(left, page, MADV_DONTFORK));
	if (!member()) FOR_EACH_QUESTION CHECK(is_filled(wiped, page, 0) && madvise(left, page, MADV_NORMAL) && is_filled(area, forked_size, 'a'));
	for (int i = 0; i < 3; i++)
		if (!member()) share_and_check(area, forked_size, 'a');
	share_and_check(area, forked_size, 'a');
}

// Only the children still share it.
static void siblings_memory(void) {
	char *area = map(forked_size, MAP_PRIVATE, 'a');
	for (int i = 0; i < 4; i++)
		if (!member()) share_and_check(area, forked_size, 'a');
	share_and_check(memset(area, 'b', forked_size), forked_size, 'b');
}

// Each half is shared by others, so no one forker has both.
static void divided_memory(void) {
	char *area = map(2 * forked_size, MAP_PRIVATE, 'a');
	if (!member()) memset(area, 'b', forked_size), stay_in_place();
	if (!member()) stay_in_place();
	memset(area + forked_size, 'c', forked_size), stay_in_place();
}

static void *fork_and_rest(void *unused) {
	if (!member()) stay_in_place();
	CHECK(write(answers_out, "", 1) == 1);
	for (;;) pause();
}

// Only the children of different threads still share it, and none can be forked from another.
static void threads_memory(void) {
	char *area = map(forked_size, MAP_PRIVATE, 'a');
	for (int i = 0; i < 3; i++) CHECK(!pthread_create(&(pthread_t){0}, 0, fork_and_rest, 0) && read(answers_in, &(char){0}, 1) == 1);
	munmap(area, forked_size), stay_in_place();
}

// At the second question, each child writes one byte in each huge page that it shares.
static void shared_huge_pages(void) {
	enum { huge = 2 * mebibyte };
	char *area = (char *)(((long)mmap(0, forked_size + huge, RW, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + huge - 1) & -huge);
	madvise(area, forked_size, MADV_HUGEPAGE), memset(area, 'a', forked_size);
	for (int i = 0; i < 2; i++)
		if (!member()) FOR_EACH_QUESTION for (int at = 0; count == 2 && at < forked_size; at += huge) area[at]++;
	stay_in_place();
}

static void *hold_mutex(void *mutex) {
	CHECK(!pthread_mutex_lock(mutex) && write(answers_out, "", 1) == 1);
	for (;;) pause();
}

// A grandchild's second thread holds a mutex. Its parent ends at the second question, so its standby is made afresh.
static void orphans_mutex(void) {
	pthread_mutex_t *mutex = (void *)map(page, MAP_SHARED, 0);
	pthread_mutexattr_t kind;
	CHECK(!pthread_mutexattr_init(&kind) && !pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST));
	CHECK(!pthread_mutexattr_setpshared(&kind, PTHREAD_PROCESS_SHARED) && !pthread_mutex_init(mutex, &kind));
	int parent = fork();
	if (!parent) {
		if (!fork()) CHECK(!pthread_create(&(pthread_t){0}, 0, hold_mutex, mutex));
		for (;;) pause();
	}
	CHECK(read(answers_in, &(char){0}, 1) == 1);
	FOR_EACH_QUESTION {
		if (count == 2) kill(parent, SIGKILL), wait_for(parent);
		CHECK(pthread_mutex_trylock(mutex) == EBUSY);
	}
}

// The file's descriptor is still open, so each standby maps it again in the freeze.
static void patched_file(void) {
	int file = open("patched", O_RDWR | O_CREAT, 0600);
	CHECK(!ftruncate(file, forked_size));
	memset(mmap(0, forked_size, RW, MAP_PRIVATE, file, 0), 'a', forked_size);
	if (!member()) stay_in_place();
	stay_in_place();
}

// The child has only a part of it, and later none of its pages. The last is new at each question.
static void shared_memory(void) {
	long *counts = (long *)map(4 * page, MAP_SHARED, 0), *second = counts + page / 8, *dropped = counts + 2 * page / 8, *fresh = 0;
	char *sparse = mmap(0, 1L << 32, RW, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
	if (!member()) {
		CHECK(!munmap(counts, page) && !mprotect(dropped, page, PROT_READ));
		FOR_EACH_QUESTION CHECK(++*second == 2 * count - 1 && *dropped == (count % 2 ? 0 : count - 1) && ++sparse[count << 24] == 1);
	}
	FOR_EACH_QUESTION {
		CHECK(++*counts == count && ++*second == 2 * count && sparse[count << 24] == 1 && (!fresh || *fresh == count - 1));
		if (count % 2) *dropped = count;
		else CHECK(!madvise(dropped, page, MADV_REMOVE));
		munmap(fresh, page), fresh = (long *)map(page, MAP_SHARED, 0), *fresh = count;
	}
}

// One is as small as PostgreSQL's, and is used beyond its size. The other has been removed.
static void segments(void) {
	int small = (shmctl(shmget(IPC_PRIVATE, 1, 0600), IPC_RMID, 0), shmget(0x1234, 56, IPC_CREAT | 0640)), large = shmget(0x5678, mebibyte, IPC_CREAT | 0600);
	long *first = shmat(small, 0, 0), *seen = shmat(small, 0, SHM_RDONLY), *second = shmat(large, 0, 0);
	struct shmid_ds state;
	CHECK(first != (void *)-1 && second != (void *)-1 && !shmctl(large, IPC_RMID, 0));
	if (!member()) FOR_EACH_QUESTION first[500]++, second[count * page / 8] = count;
	FOR_EACH_QUESTION {
		CHECK(seen[500] == count && second[count * page / 8] == count && second[page / 8] == 1 && shmget(0x1234, 0, 0) == small && shmget(0x5678, 0, 0) < 0);
		CHECK(!shmctl(small, IPC_STAT, &state) && state.shm_nattch == 4 && state.shm_segsz == 56 && state.shm_perm.mode == 0640 && state.shm_perm.cuid == getuid());
		CHECK(!shmctl(large, IPC_STAT, &state) && state.shm_nattch == 2 && state.shm_perm.mode == (SHM_DEST | 0600));
	}
}

// At each question, one child of each sort takes the place of the last.
static void successors(void) {
	char *area = map(4 * mebibyte, MAP_PRIVATE, 0);
	int pids[2] = {0};
	do {
		while (member_count) close(members[--member_count]);
		for (int i = 0; i < 2 && pids[i]; i++) wait_for(pids[i]);
		memset(area, count, 4 * mebibyte);
		if (!(pids[0] = member())) FOR_EACH_QUESTION CHECK(is_filled(area, 4 * mebibyte, count - 1));
		if (!(pids[1] = member())) run_again("stay-in-place");
	} while (next_question());
}

static void workers(int count) {
	while (count--)
		if (!member()) stay_in_place();
	stay_in_place();
}

static int stay_idle(void *unused) { for (;;) pause(); }

static void clone_with(int flags) {
	CHECK(clone(stay_idle, map(16 * page, MAP_PRIVATE, 0) + 16 * page, flags | SIGCHLD, 0) > 0);
	stay_in_place();
}

static void one_directory(void) { clone_with(CLONE_FS); }
static void one_memory(void) { clone_with(CLONE_VM); }
static void own_host_name(void) { clone_with(CLONE_NEWUTS); }
static void own_ids(void) { clone_with(CLONE_NEWPID); }

// A child has something that is not carried, and a child of its own. Both end at the second question.
static void passing_obstacle(void) {
	int pid = member();
	if (!pid) {
		if (!(pid = fork())) stay_in_place();
		CHECK(syscall(SYS_userfaultfd, 1) >= 0 && write(answers_out, "", 1) == 1);
		wait_for(pid), _exit(0);
	}
	CHECK(read(answers_in, &(char){0}, 1) == 1);
	FOR_EACH_QUESTION if (count == 2) close(members[--member_count]), wait_for(pid);
}

int main(int argc, char **argv) {
	program = argv[0];
	if (getpid() == 1) {
		int ends[2];
		if (fcntl(answers_in, F_GETFD) < 0) CHECK(!pipe(ends) && dup2(ends[0], answers_in) >= 0 && dup2(ends[1], answers_out) >= 0 && !close(ends[0]) && !close(ends[1]));
		listener = socket(AF_INET6, SOCK_STREAM, 0);
		CHECK(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)));
	}
	for (char *c = argv[1]; *c; c++) *c = *c == '-' ? '_' : *c;
#define KIND(f) if (!strcmp(argv[1], #f)) f()
	KIND(pause);
	KIND(stay_in_place);
	KIND(generations);
	KIND(sessions);
	KIND(subreaper);
	KIND(zombies);
	KIND(ignored_zombies);
	KIND(ordered_children);
	KIND(costly_zombie);
	KIND(continued);
	KIND(shared_files);
	KIND(threads_children);
	KIND(settings);
	KIND(forked_memory);
	KIND(siblings_memory);
	KIND(divided_memory);
	KIND(threads_memory);
	KIND(shared_huge_pages);
	KIND(orphans_mutex);
	KIND(patched_file);
	KIND(signalled_channel);
	KIND(entrypoint);
	KIND(server);
	KIND(zero_device);
	if (!strcmp(argv[1], "workers")) workers(atoi(argv[2]));
	KIND(successors);
	KIND(shared_memory);
	KIND(segments);
	KIND(one_directory);
	KIND(one_memory);
	KIND(own_host_name);
	KIND(own_ids);
	KIND(passing_obstacle);
	abort();
}
