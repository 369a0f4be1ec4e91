// Makes the system call that each line names, and answers with its result. The test reads and writes the calls' buffers, which
// are at a fixed address.
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
	int listener = socket(AF_INET6, SOCK_STREAM, 0), client;
	char line[256];
	if (mmap((void *)0x10000000, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0) == MAP_FAILED) return 1;
	if (bind(listener, (void *)&(struct sockaddr_in6){AF_INET6, htons(7000)}, sizeof(struct sockaddr_in6)) || listen(listener, 1)) return 1;
	FILE *lines = fdopen(client = accept(listener, 0, 0), "r");
	while (fgets(line, sizeof line, lines)) {
		long a[7] = {0};
		sscanf(line, "%ld %ld %ld %ld %ld %ld %ld", a, a + 1, a + 2, a + 3, a + 4, a + 5, a + 6);
		long result = syscall(a[0], a[1], a[2], a[3], a[4], a[5], a[6]);
		dprintf(client, "%ld\n", result < 0 ? -errno : result);
	}
}
