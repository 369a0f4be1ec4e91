// It echoes its input. Meanwhile a thread of its child, the first if there is an argument, needs the lock of the pipe at descriptor 3.
#include <pthread.h>
#include <sys/ioctl.h>
#include <unistd.h>

static void *save(void *none) {
	for (int waiting;; usleep(1000))
		ioctl(3, FIONREAD, &waiting);
}

static void *echo(void *none) {
	for (char c; read(0, &c, 1) == 1;)
		write(1, &c, 1);
	_exit(0);
}

int main(int count, char **words) {
	pthread_t other;
	if (fork())
		for (;;)
			pause();
	pthread_create(&other, 0, count > 1 ? echo : save, 0);
	(count > 1 ? save : echo)(0);
}
