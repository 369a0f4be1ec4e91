// Prints the first address of a name, as the C library resolves it.
#include <netdb.h>
#include <stdio.h>

int main(int argc, char **argv) {
	struct addrinfo *found;
	char text[64];
	if (argc != 2 || getaddrinfo(argv[1], NULL, NULL, &found) ||
	    getnameinfo(found->ai_addr, found->ai_addrlen, text, sizeof text, NULL, 0, NI_NUMERICHOST))
		return 1;
	puts(text);
	return 0;
}
