// As random.c, and it also has a child that serves each connection to port 7002 by a fork, and one that runs jobs as a shell does.
// Every process checks its own state, and every parent how its children end.
#define RANDOM_MAIN run_at_random
#include "random.c"
#include <sys/wait.h>

enum { heap_size = 1 << 20, last_id_digits = 100 };

static int wait_for(int pid) {
	int status;
	while (waitpid(pid, &status, 0) != pid) MUST(errno == EINTR);
	return status;
}

// A child's heap must stay as it was at the fork, though its parent goes on writing.
static void check_heap(const char *heap, char filling) { MUST(heap[0] == filling && !memcmp(heap, heap + 1, heap_size - 1)); }

static void echo_all(int fd) {
	static char held[1 << 15];
	for (long n, sent; (n = read(fd, held, sizeof held)) > 0;)
		for (char *at = held; n > 0 && (sent = send(fd, at, n, MSG_NOSIGNAL)) > 0; at += sent) n -= sent;
	// A closed connection that still sends is the agents' to carry.
	for (int unacknowledged; !ioctl(fd, SIOCOUTQ, &unacknowledged) && unacknowledged && (option(fd, TCP_INFO) & 0xff) != TCP_CLOSE;) usleep(1000);
}

static void fork_for_each_connection(void) {
	int listener = socket(AF_INET6, SOCK_STREAM, 0), on = 1, room = 20000, status;
	char *heap = malloc(heap_size);
	long *begun = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
	MUST(!setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) && !setsockopt(listener, SOL_SOCKET, SO_SNDBUF, &room, sizeof room));
	MUST(!bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7002)}, sizeof(struct sockaddr_in6)) && !listen(listener, 128));
	for (long n = 1;; n++) {
		int fd = accept(listener, 0, 0);
		MUST(fd >= 0 && !setsockopt(fd, SOL_TCP, TCP_NODELAY, &on, sizeof on));
		memset(heap, n, heap_size);
		if (!fork()) {
			if (n % 2) setsid(), close(listener);
			MUST(__atomic_add_fetch(begun, 1, __ATOMIC_SEQ_CST) == n);
			echo_all(fd), check_heap(heap, n), _exit(0);
		}
		while (*(volatile long *)begun != n) usleep(500);
		close(fd);
		while (waitpid(-1, &status, WNOHANG) > 0) MUST(status == 0); // So each has been a zombie for a while.
	}
}

// A stage passes a number on, moves the offset that all share, and ends with a code that tells its id.
static void be_a_stage(int delay) {
	long n;
	int parent = getppid(), group = getpgrp();
	MUST(read(3, &n, 8) == 8);
	usleep(delay);
	MUST(lseek(5, 1, SEEK_CUR) == ++n && write(4, &n, 8) == 8 && getppid() == parent && getpgrp() == group);
	_exit(128 + getpid() % last_id_digits);
}

// Each job is a pipeline, whose stages are forks, or programs that a fork or a vfork starts.
static void run_jobs(char *program, unsigned seed) {
	MUST(dup2(open(program, O_RDONLY), 20) == 20);
	for (long n = 0;;) {
		int stages = 1 + rand_r(&seed) % 3, pids[3], ends[2], input;
		MUST(!pipe(ends) && write(ends[1], &n, 8) == 8 && !close(ends[1]));
		for (int i = 0; input = fcntl(ends[0], F_DUPFD, 10), close(ends[0]), i < stages; i++) {
			int way = rand_r(&seed) % 3, has_group = rand_r(&seed) % 2;
			char delay[16];
			sprintf(delay, "%d", rand_r(&seed) % (1 << rand_r(&seed) % 18));
			MUST(!pipe(ends));
			if (!(pids[i] = way ? fork() : vfork())) {
				int output = fcntl(ends[1], F_DUPFD, 10);
				MUST(dup2(input, 3) == 3 && dup2(output, 4) == 4 && dup2(20, 5) == 5 && !close_range(6, 100, 0) && (!has_group || !setpgid(0, 0)));
				if (way == 2) be_a_stage(atoi(delay));
				MUST(execl(program, program, "stage", delay, (char *)0) == 0);
			}
			close(input), close(ends[1]);
		}
		long got;
		MUST(read(input, &got, 8) == 8 && got == (n += stages) && read(input, &got, 8) == 0 && !close(input));
		usleep(rand_r(&seed) % 5000);
		for (int i = 0; i < stages; i++) MUST(wait_for(pids[i]) == (128 + pids[i] % last_id_digits) << 8);
	}
}

static void *outlive(void *child) { MUST(wait_for((long)child) < 0); }

int main(int argc, char **argv) {
	if (!strcmp(argv[1], "stage")) be_a_stage(atoi(argv[2]));
	long server = fork();
	if (!server) fork_for_each_connection();
	long shell = fork();
	if (!shell) run_jobs(argv[0], atol(argv[1]));
	pthread_create(&(pthread_t){0}, 0, outlive, (void *)server), pthread_create(&(pthread_t){0}, 0, outlive, (void *)shell);
	return run_at_random(argc, argv);
}
