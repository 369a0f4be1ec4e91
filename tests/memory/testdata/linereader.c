// As keeper.c, for a file of /proc that it has read up to the end of its argument.
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <unistd.h>

int main(int argc, char **argv) {
	static char text[8192], rest[8192];
	sigset_t asked = {0};
	sigaddset(&asked, SIGUSR1), sigprocmask(SIG_BLOCK, &asked, 0);
	for (int i = 0; i < 1200; i++) usleep(1); // Its copy will have slept far less often.

	// Its name comes first in the text, and is shorter by the time that it moves.
	prctl(PR_SET_NAME, "a-longer-name");
	int file = open("/proc/self/status", O_RDONLY);
	long filled = 0, size = strlen(argv[1]);
	while (filled < size || memcmp(text + filled - size, argv[1], size))
		if (read(file, text + filled++, 1) != 1) abort();
	prctl(PR_SET_NAME, "ready");
	while (sigwaitinfo(&asked, 0) < 0) {}

	if (read(file, rest, sizeof rest - 1) < 0) abort();
	int is_whole;
	if (argv[1][size - 1] == '\n') is_whole = strchr("ABCDEFGHIJKLMNOPQRSTUVWXYZ", rest[0]) && strchr(rest, ':') < strchr(rest, '\t');
	else if (!strcmp(argv[1], "\nNoNew")) is_whole = !strncmp(rest, "Privs:\t0\n", 9);
	else is_whole = atoi(rest) >= 1000 && strchr(rest, '\n')[1] == 'n';
	prctl(PR_SET_NAME, is_whole ? "kept" : "lost");
	for (;;) pause();
}
