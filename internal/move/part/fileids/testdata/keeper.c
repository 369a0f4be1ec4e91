// keeper WAY FILE keeps the file's device and inode numbers in one way, prints its descriptor, and then answers each line.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#define IS(way) !strcmp(words[1], way)

static char *share(const char *name) {
	int fd = open(name, O_RDWR | O_CREAT, 0600);
	if (ftruncate(fd, 1 << 20)) abort();
	char *memory = mmap(0, 1 << 20, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
	close(fd);
	return memory;
}

int main(int count, char **words) {
	char name[64] = "lock_";
	struct stat status;
	int fd = open(words[2], O_RDWR);
	if (fstat(fd, &status)) abort();
	if (IS("leased") && (fcntl(fd, F_SETLEASE, F_WRLCK) || mmap(0, 4096, PROT_WRITE, MAP_SHARED, fd, 0) == MAP_FAILED)) abort();
	void *library = IS("library") ? dlopen(words[2], RTLD_NOW) : 0;
	if (library && !malloc(8192)) abort(); // so that no buffer is in the page of its entry

	if (IS("bytes in a name")) {
		for (int i = 0; i < 16; i++) sprintf(name + strlen(name), "%02x", ((unsigned char *)&status)[i]);
		share(name);
	}
	if (IS("numbers in a name")) sprintf(name, "%lu-%lu.lock", status.st_dev, status.st_ino), share(name);
	if (IS("shared table")) memcpy(share(name) + (256 << 10) - 4, &status, 16);
	if (IS("nothing shared")) share(name);
	if (IS("stat in the heap")) memcpy(malloc(sizeof status), &status, sizeof status);
	if (IS("beside its descriptor")) memcpy(malloc(24), (long[]){fd, status.st_ino, status.st_dev}, 24);
	if (IS("alone in the heap")) memcpy(malloc(32), (long[]){-1, status.st_dev, status.st_ino, -1}, 32);

	printf("%d\n", fd);
	fflush(stdout);
	for (char line[4096]; scanf("%4095s", line) == 1; fflush(stdout)) {
		if (strcmp(line, "fork")) puts(dlopen(line, RTLD_NOW) == library ? "same" : "other");
		else if (!fork()) { // Both then wait for the end of their input.
			printf("%d\n", getpid());
			fflush(stdout);
			_exit(read(0, line, 1));
		} else _exit(read(0, line, 1));
	}
}
