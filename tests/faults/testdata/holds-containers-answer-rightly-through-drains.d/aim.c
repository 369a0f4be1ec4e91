// Ends at a random moment, up to so many microseconds after a tracer has stopped one of some running processes. It gives up after 2 s.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
	char ran[argc], path[40], text[400] = {};
	memset(ran, 0, argc);
	srandom(getpid());
	for (int tries = 0; tries < 5000; tries++, usleep(300))
		for (int i = 2; i < argc; i++) {
			sprintf(path, "/proc/%s/stat", argv[i]);
			int fd = open(path, O_RDONLY), size = read(fd, text, sizeof text - 1);
			close(fd);
			if (size <= 0) continue;
			int stopped = strchr(text, ')')[2] == 't';
			if (stopped && ran[i] > 20) return usleep(random() % atoi(argv[1]));
			ran[i] = stopped ? 0 : ran[i] + (ran[i] < 99);
		}
	return 1;
}
