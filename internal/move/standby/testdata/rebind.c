// As churn.c, and it also binds and closes one port all the time. It writes a line the first time that the port is in use.
#define main churn
#include "churn.c"
#undef main

static void *rebind(void *unused) {
	struct sockaddr_in6 own = {AF_INET6, htons(7002), 0, IN6ADDR_LOOPBACK_INIT};
	for (int fd; !bind(fd = socket(AF_INET6, SOCK_DGRAM, 0), (void *)&own, sizeof own);) close(fd);
	perror("bind");
	return 0;
}

int main(int argc, char **argv) {
	pthread_create(&(pthread_t){0}, 0, rebind, 0);
	return churn(argc, argv);
}
