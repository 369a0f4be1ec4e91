// Keeps making areas and dividing them, in ways that Linux always lets become one area again. Both engines' tests use it.

enum { divided_page = 4096, divided_most = 600 };

static struct { char *at; long size; int is_excused; } divided[divided_most];
static int divided_count;
static pthread_mutex_t divided_lock = PTHREAD_MUTEX_INITIALIZER;

// CRIU's test sets this to a function whose result changes at a move. An area whose middle is replaced after a move is then
// not counted, since that is the open bug inherited-area-takes-in-no-new-mapping.
static long (*which_copy)(void);

static char *map_at(char *at, long size, int rights) {
	return mmap(at, size, rights, MAP_PRIVATE | MAP_ANONYMOUS | (at ? MAP_FIXED : 0), -1, 0);
}

// moved_to returns written memory that merges with no neighbour in the source, but would if it were mapped in its place.
static char *moved_to(char *at, long size) {
	return mremap(memset(map_at(0, size, RW), 7, size), size, size, MREMAP_MAYMOVE | MREMAP_FIXED, at);
}

static void divide_one(void) {
	long third = divided_page * (random() % 4 ? 1 + random() % 4 : 20), size = 3 * third;
	long copy = which_copy ? which_copy() : 0;
	char *at = map_at(0, size, RW);
	int way = random() % 7;
	switch (way) {
	case 0: mprotect(memset(at, 7, size) + third, third, PROT_NONE); break;
	case 1: mprotect(memset(at, 7, size) + third, third, PROT_READ); break;
	case 2: at[0] = at[size - 1] = 7, mprotect(at + third, third, PROT_NONE); break;
	case 3: map_at(memset(at, 7, size) + third, third, PROT_NONE); break;
	case 4: madvise(memset(at, 7, size) + third, third, MADV_DONTDUMP); break;
	case 5: mprotect(moved_to(at, size) + third, third, PROT_NONE); break;
	case 6: at[0] = 7, madvise(at, size, MADV_DONTNEED), mprotect(at + third, third, PROT_NONE); break;
	}
	divided[divided_count].is_excused = way == 3 && which_copy && which_copy() != copy;
	divided[divided_count].at = at, divided[divided_count++].size = size;
}

// An area that is never written, between two that are.
static void divide_unwritten(void) {
	enum { third = 2 * divided_page };
	char *at = map_at(0, 5 * third, PROT_NONE) + third;
	moved_to(at - third, third), moved_to(at + 3 * third, third);
	mprotect(map_at(at, 3 * third, RW) + third, third, PROT_NONE);
	divided[divided_count].is_excused = 0;
	divided[divided_count].at = at, divided[divided_count++].size = 3 * third;
}

static void *keep_dividing(void *unused) {
	for (;; usleep(1000)) {
		pthread_mutex_lock(&divided_lock);
		if (divided_count < divided_most) divide_one();
		pthread_mutex_unlock(&divided_lock);
	}
}

// No move may be under way.
static void divide_some(void) {
	divide_unwritten();
	while (divided_count < 60) divide_one();
}

// count_still_divided also starts again. No move may be under way.
static int count_still_divided(void) {
	int apart = 0;
	pthread_mutex_lock(&divided_lock);
	for (int i = 0; i < divided_count; i++) {
		char *at = divided[i].at;
		long size = divided[i].size;
		if (i > 0) at[0] = at[size - 1] = 7;
		mprotect(at, size, RW), madvise(at, size, MADV_DODUMP);
		if (mremap(at, size, size + divided_page, 0) != MAP_FAILED) munmap(at + size, divided_page);
		else apart += errno == EFAULT && !divided[i].is_excused;
	}
	while (divided_count > 0) divided_count--, munmap(divided[divided_count].at, divided[divided_count].size);
	divide_some();
	pthread_mutex_unlock(&divided_lock);
	return apart;
}

// takes_in_new_mapping maps over the middle of a written area, and reports whether the three parts have become one.
static int takes_in_new_mapping(char *at) {
	map_at(at + divided_page, divided_page, RW);
	return mremap(at, 3 * divided_page, 4 * divided_page, 0) != MAP_FAILED || errno != EFAULT;
}
