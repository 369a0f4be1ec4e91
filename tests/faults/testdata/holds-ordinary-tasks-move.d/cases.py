"""Small tasks that each do one ordinary thing. The arguments are a case's name and the directory of its volume.

A case sets itself up, and returns a function that describes what it sees. That may assert too. The task answers each
caller on port 7 with that description, its volume's files, its settings and its memory. Each answer must equal the first."""
import ctypes, fcntl, hashlib, json, mmap, os, pickle, random, resource, select, signal, socket, stat, struct, subprocess, sys, threading, time, traceback

libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = libc.mremap.restype = libc.shmat.restype = ctypes.c_void_p
size_t, pointer = ctypes.c_size_t, ctypes.c_void_p
MIB, PAGE = 1 << 20, 4096
PRIVATE, SHARED, ANONYMOUS, NORESERVE = 2, 1, 0x20, 0x4000
CASES, KEPT, FAMILY = {}, [], [os.getpid()]


def case(f):
    CASES[f.__name__.replace("_", "-")] = f


def container_case(f):
    """A program that does this is refused, as the manual says."""
    if os.environ.get("IN"): case(f)


def must(result):
    if result in (-1, 2**64 - 1): raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


def area(size, flags=PRIVATE | ANONYMOUS, fd=-1, offset=0, protection=3):
    return must(libc.mmap(None, size_t(size), protection, flags, fd, ctypes.c_long(offset)))


def advise(at, size, advice): must(libc.madvise(pointer(at), size_t(size), advice))
def protect(at, size, protection): must(libc.mprotect(pointer(at), size_t(size), protection))
def unmap(at, size): must(libc.munmap(pointer(at), size_t(size)))
def view(at, size): return (ctypes.c_char * size).from_address(at)
def digest(data): return hashlib.md5(data).hexdigest()[:12]
def summary(at, size): return digest(view(at, size))
def put(at, data): ctypes.memmove(at, data, len(data))


def allow(mib):
    """Says how far the case's memory may grow with no move."""
    global slack
    slack = mib


def background(f): threading.Thread(target=f, daemon=True).start()


def fill(at, size, step=PAGE):
    for offset in range(0, size, step): put(at + offset, os.urandom(16))


def filled(size, flags=PRIVATE | ANONYMOUS, fd=-1):
    at = area(size, flags, fd)
    fill(at, size)
    return at


def new_file(path, size=PAGE):
    fd = os.open(path, os.O_RDWR | os.O_CREAT, 0o644)
    os.write(fd, os.urandom(size))
    return fd


def contents(fd): return digest(os.pread(fd, 1 << 28, 0)), os.fstat(fd).st_size, os.fstat(fd).st_nlink, oct(os.fstat(fd).st_mode)


def child(prepare):
    """Forks a process that calls prepare, and returns a function that has it call prepare's result."""
    ours, theirs = socket.socketpair()
    if os.fork() == 0:
        try:
            del FAMILY[:]
            look = prepare()
            theirs.send(pickle.dumps(FAMILY + [os.getpid()]))
            while request := theirs.recv(PAGE):
                try: answer = look(*pickle.loads(request))
                except Exception: answer = "child failed: " + traceback.format_exc()
                theirs.send(pickle.dumps(answer))
        finally: os._exit(1)
    theirs.close()
    FAMILY.extend(pickle.loads(ours.recv(PAGE)))

    def ask(*arguments):
        ours.send(pickle.dumps(arguments))
        return pickle.loads(ours.recv(1 << 16))
    return ask


def joined(write, *readers):
    """Asserts that what is written one way is seen in the others."""
    word = os.urandom(8)
    write(word)
    for n, read in enumerate(readers): assert read() == word, f"reader {n} does not see a write"


def shared_with_child(at, size, fd=None):
    other = child(lambda: lambda: (view(at, 8).raw, summary(at + PAGE, size - PAGE)))

    def look():
        joined(lambda word: put(at, word), lambda: other()[0], *([lambda: os.pread(fd, 8, 0)] if fd else []))
        return summary(at + PAGE, size - PAGE), other()[1]
    return look


def busy(at, size):
    """Counts in random pages without a pause, and returns a function that compares them with its own tally."""
    words, tally, lock = (ctypes.c_uint64 * (size // 8)).from_address(at), [0] * (size // PAGE), threading.Lock()
    for page in range(len(tally)): words[page * 512 + 4] = 0

    def count():
        while True:
            with lock:
                for page in random.choices(range(len(tally)), k=20):
                    words[page * 512 + 4] += 1
                    tally[page] += 1
            time.sleep(0.001)

    def look(read=lambda page: words[page * 512 + 4]):
        with lock: return sum(read(page) != n for page, n in enumerate(tally))
    background(count)
    return look


def word_in(fd): return lambda page: struct.unpack("Q", os.pread(fd, 8, page * PAGE + 32))[0]


def acl(*users):
    entries = [(1, 7, -1), *((2, 6, user) for user in users), (4, 0, -1), (16, 6, -1), (32, 0, -1)]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *e) for e in entries)


# Files with names

@case
def idle(): pass

@case
def acls():
    os.mkdir("d"); os.close(new_file("d/before"))
    os.setxattr("d", "system.posix_acl_default", acl(1000)); os.setxattr("d", "system.posix_acl_access", acl(1001))
    os.mkdir("d/inner"); os.close(new_file("d/after")); os.close(new_file("d/bare")); os.mkfifo("d/pipe"); os.symlink("after", "d/link")
    os.removexattr("d/bare", "system.posix_acl_access"); os.chmod("d/after", 0o600)
    os.setxattr(".", "system.posix_acl_default", acl(1002))

@case
def long_acl():
    os.close(new_file("f")); os.setxattr("f", "system.posix_acl_access", acl(*range(1000, 1100)))

@case
def acl_with_only_a_mode():
    os.mkdir("d"); os.setxattr("d", "system.posix_acl_default", struct.pack("<I" + "HHi" * 3, 2, 1, 7, -1, 4, 5, -1, 32, 0, -1)); os.close(new_file("d/f"))

@case
def special_modes():
    for mode in 0o4755, 0o2755, 0o2644, 0o1644, 0, 0o6711:
        os.close(new_file(f"f{mode:o}")); os.chown(f"f{mode:o}", 1000, 70000); os.chmod(f"f{mode:o}", mode)
    os.mkdir("group"); os.chown("group", 0, 50); os.chmod("group", 0o3775); os.mkdir("group/in"); os.mkdir("group/plain"); os.chmod("group/plain", 0o755)
    os.close(new_file("ping")); os.setxattr("ping", "security.capability", struct.pack("<5I", 0x2000001, 1 << 10, 0, 0, 0))

@case
def attributes():
    os.close(new_file("f")); os.mkdir("d")
    for path in "f", "d":
        os.setxattr(path, "user.empty", b""); os.setxattr(path, "user.binary", bytes(range(256))); os.setxattr(path, "user.long", b"x" * 2000)

@case
def times():
    for n, seconds in enumerate([0, 1, -1, -86400 * 365, 315532800, 2**31 + 5, 4102444800]):
        os.close(new_file(f"f{n}")); os.utime(f"f{n}", ns=(seconds * 10**9 + 7, seconds * 10**9 + 999999999))

@case
def odd_names():
    for name in b"a b", b"line\nend", b"\xff\xfe", b"x" * 255, b"f (deleted)", b".nfs0001", b"back\\040slash", b".wh.file": KEPT.append(new_file(name))
    os.symlink("nowhere", "dangling"); os.symlink("loop", "loop"); os.symlink("x/" * 400, "long"); os.lchown("dangling", 1000, 1000)
    return lambda: [contents(fd) for fd in KEPT]

@case
def mapped_odd_names():
    places = [filled(PAGE, SHARED, new_file(name)) for name in ("a b", "f (deleted)", "tab\there")]
    return lambda: [summary(at, PAGE) for at in places]

@case
def links_and_holes():
    fd = new_file("f"); os.pwrite(fd, b"end", 40 * MIB); os.mkdir("d")
    for n in range(300): os.link("f", f"d/{n}")
    os.posix_fallocate(new_file("reserved"), 0, 8 * MIB); os.link("reserved", "other")

@case
def many_files():
    for d in range(30):
        os.mkdir(str(d))
        for n in range(100): os.close(new_file(f"{d}/{n}", n * 10))

@case
def files_in_tmp():
    paths = [f"{d}/ordinary-{os.urandom(4).hex()}" for d in ("/tmp", "/dev/shm")]
    fds = [new_file(path, 100_000) for path in paths]
    return lambda: [(contents(fd), digest(open(path, "rb").read()), os.path.samestat(os.fstat(fd), os.stat(path))) for fd, path in zip(fds, paths)]

@case
def directory_that_is_not_listed():
    os.mkdir("drop"); os.close(new_file("drop/f")); os.chmod("drop", 0o111); os.chmod(".", 0o555)

@container_case
def watched_volume():
    watch = must(libc.inotify_init1(os.O_NONBLOCK)); must(libc.inotify_add_watch(watch, b".", 0x3c6))
    return lambda: select.select([watch], [], [], 0)[0] and os.read(watch, PAGE).hex()

@case
def locks():
    a, b = new_file("a"), new_file("b"); fcntl.flock(a, fcntl.LOCK_EX); fcntl.lockf(b, fcntl.LOCK_EX, 10)
    def taken(lock, path):
        try: lock(os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError: return True
    global read_files
    read_files = False  # Closing a file would drop its lock.
    return child(lambda: lambda: (taken(fcntl.flock, "a"), taken(fcntl.lockf, "b")))


# Files with no name, and mapped ones

def unnamed(path, size):
    fd = new_file(path, size); os.unlink(path)
    return fd

@case
def deleted_file():
    fd = unnamed("f", 3 * MIB + 17); again = os.open(f"/proc/self/fd/{fd}", os.O_RDONLY); os.lseek(again, 99, 0)
    def look():
        joined(lambda word: os.pwrite(fd, word, 0), lambda: os.pread(again, 8, 0)); os.pwrite(fd, bytes(8), 0)
        return contents(fd), os.lseek(again, 0, 1), os.lseek(fd, 0, 1)
    return look

@case
def deleted_files_of_one_name():
    fds = [unnamed("f", size) for size in (0, 1, PAGE, 2 * MIB)] + [new_file("f")]
    return lambda: [contents(fd) for fd in fds]

@case
def deleted_file_in_a_deleted_directory():
    os.makedirs("d/e"); fd = unnamed("d/e/f", MIB); os.removedirs("d/e")
    return lambda: contents(fd)

@case
def deleted_files_in_tmp():
    fds = [unnamed(f"{d}/gone-{os.urandom(4).hex()}", 2 * MIB) for d in ("/tmp", "/dev/shm")]
    return lambda: [contents(fd) for fd in fds]

@case
def deleted_sparse_file():
    fd = unnamed("f", PAGE); os.pwrite(fd, b"middle", 50 * MIB); os.ftruncate(fd, 100 * MIB)
    return lambda: (contents(fd), os.fstat(fd).st_blocks < 8192)

@case
def deleted_mapped_file():
    fd = unnamed("f", 4 * MIB)
    return shared_with_child(filled(4 * MIB, SHARED, fd), 4 * MIB, fd)

@case
def deleted_mapped_file_with_no_descriptor():
    fd = unnamed("f", 4 * MIB); at = filled(4 * MIB, SHARED, fd); os.close(fd)
    return shared_with_child(at, 4 * MIB)

@case
def deleted_file_mapped_privately():
    fd = unnamed("f", 4 * MIB); at = area(4 * MIB, PRIVATE, fd); fill(at, 4 * MIB, 3 * PAGE)
    return lambda: (summary(at, 4 * MIB), contents(fd))

@case
def deleted_file_that_is_written():
    fd = unnamed("f", 16 * MIB); look = busy(area(16 * MIB, SHARED, fd), 16 * MIB)
    return lambda: (look(), look(word_in(fd)))

@case
def deleted_file_that_grows_and_shrinks():
    allow(40)
    fd, model, lock = unnamed("f", 0), bytearray(), threading.Lock()
    def work():
        while True:
            with lock:
                if random.random() < 0.1:
                    del model[random.randrange(len(model) + 1):]; os.ftruncate(fd, len(model))
                else:
                    at, data = random.randrange(4 * MIB), os.urandom(5000)
                    model.extend(bytes(max(at - len(model), 0))); model[at:at + 5000] = data; os.pwrite(fd, data, at)
            time.sleep(0.002)
    def look():
        with lock: return os.pread(fd, 8 * MIB, 0) == model
    background(work)
    return look

@case
def temporary_file_that_is_named_later():
    fds = [os.open(".", os.O_TMPFILE | os.O_RDWR, 0o640) for _ in range(8)]
    for fd in fds: os.write(fd, b"draft" * 1000)
    def look():
        must(libc.linkat(-100, f"/proc/self/fd/{fds.pop()}".encode(), -100, b"published", 0x400))
        text = open("published").read(); os.unlink("published"); os.utime(".", (1, 1))
        return digest(text.encode())
    return look

@case
def file_with_only_another_name():
    fd = new_file("first", MIB); at = area(MIB, SHARED, fd); os.link("first", "second"); os.unlink("first")
    def look():
        joined(lambda word: put(at, word), lambda: os.pread(fd, 8, 0), lambda: open("second", "rb").read(8)); put(at, bytes(8)); os.utime("second", (1, 1))
    return look

@case
def unsynced_writes():
    os.mkdir("busy"); fd = new_file("busy/f", 16 * PAGE); at = area(16 * PAGE, SHARED, fd); os.close(fd); last = view(at, 8).raw; log = open("busy/log", "ab", 0); lines = 0
    def look():
        nonlocal last, lines
        seen = view(at, 8).raw == last, os.path.getsize("busy/log") == lines
        put(at, last := os.urandom(8)); log.write(b"x"); lines += 1
        return seen
    return look

@case
def replaced_mapped_file():
    fd = new_file("f", MIB); at = area(MIB, SHARED, fd, protection=1); os.close(fd); os.close(new_file("new", MIB)); os.rename("new", "f")
    return lambda: summary(at, MIB)

@case
def mapped_file_that_is_written():
    os.mkdir("busy"); fd = new_file("busy/f", 32 * MIB); look = busy(area(32 * MIB, SHARED, fd), 32 * MIB)
    return lambda: (look(), look(word_in(fd)))

@case
def mapped_file_that_a_child_writes():
    os.mkdir("busy"); fd = new_file("busy/f", 32 * MIB); at = area(32 * MIB, SHARED, fd); os.close(fd)
    return child(lambda: busy(at, 32 * MIB))

@case
def file_that_is_mapped_for_each_write():
    os.mkdir("busy"); tally, lock = [0] * 1024, threading.Lock()
    for path in "busy/f", (other := f"/dev/shm/each-{os.urandom(4).hex()}"): os.ftruncate(new_file(path, 0), 1024 * PAGE)
    def work():
        while True:
            with lock:
                page = random.randrange(1024); tally[page] += 1
                for path in "busy/f", other:
                    fd = os.open(path, os.O_RDWR); at = area(PAGE, SHARED, fd, page * PAGE); os.close(fd)
                    ctypes.c_uint64.from_address(at + 32).value += 1; unmap(at, PAGE)
            time.sleep(0.002)
    def look():
        with lock, open("busy/f") as a, open(other) as b: return [sum(word_in(f.fileno())(page) != n for page, n in enumerate(tally)) for f in (a, b)]
    background(work)
    return look

@case
def mapping_past_the_end():
    fds = new_file("f", 5000), unnamed("g", 5000), os.memfd_create("short"); os.write(fds[2], b"x" * 5000)
    places = [area(64 * MIB, SHARED, fd) for fd in fds]
    return lambda: ([summary(at, 2 * PAGE) for at in places], [contents(fd) for fd in fds])

@case
def memfd():
    fd = os.memfd_create("heap"); os.ftruncate(fd, 32 * MIB)
    return shared_with_child(filled(32 * MIB, SHARED, fd), 32 * MIB, fd)

@case
def memfd_with_two_views():
    fd = os.memfd_create("heap"); os.ftruncate(fd, 32 * MIB); first, second = area(32 * MIB, SHARED, fd), area(32 * MIB, SHARED, fd); os.close(fd)
    look = busy(first, 32 * MIB)
    return lambda: (look(), look(lambda page: ctypes.c_uint64.from_address(second + page * PAGE + 32).value))

@case
def sealed_memfd():
    fd = os.memfd_create("sealed", os.MFD_ALLOW_SEALING); os.write(fd, os.urandom(MIB + 3)); fcntl.fcntl(fd, fcntl.F_ADD_SEALS, 15)
    at = area(MIB, PRIVATE, fd, protection=1)
    return lambda: (contents(fd), fcntl.fcntl(fd, fcntl.F_GET_SEALS), summary(at, MIB), os.readlink(f"/proc/self/fd/{fd}"))

@case
def sparse_memfd():
    fd = os.memfd_create("sparse"); os.ftruncate(fd, 1024 * MIB); at = area(1024 * MIB, SHARED, fd); fill(at, 1024 * MIB, 8 * MIB)
    return lambda: ([view(at + n * 8 * MIB, 16).raw.hex() for n in range(0, 128, 31)], os.fstat(fd).st_blocks < 8192)

@case
def shared_memory():
    return shared_with_child(filled(32 * MIB, SHARED | ANONYMOUS), 32 * MIB)

@case
def shared_memory_that_is_written():
    at = area(32 * MIB, SHARED | ANONYMOUS)
    return child(lambda: busy(at, 32 * MIB))

@case
def sparse_shared_memory():
    at = area(1024 * MIB, SHARED | ANONYMOUS | NORESERVE); fill(at, 1024 * MIB, 8 * MIB)
    return lambda: [view(at + n * 8 * MIB, 16).raw.hex() for n in range(0, 128, 31)]

@container_case
def system_v_memory():
    at = must(libc.shmat(must(libc.shmget(0, size_t(8 * MIB), 0o1600)), None, 0)); fill(at, 8 * MIB)
    return shared_with_child(at, 8 * MIB)

@case
def deleted_program():
    open("cat", "wb").write(open("/usr/bin/cat", "rb").read()); os.chmod("cat", 0o755)
    cat = subprocess.Popen(["./cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0); os.unlink("cat")
    return lambda: (cat.stdin.write(b"x"), cat.stdout.read(1).hex())


# Private memory

def workers(at, size, count, prepare=lambda n: None):
    others = [child(lambda: (prepare(n), lambda: summary(at, size))[1]) for n in range(count)]
    return lambda: [other() for other in others]

@case
def forked_workers():
    return workers(filled(100 * MIB), 100 * MIB, 4)

@case
def small_forked_workers():
    return workers(filled(8 * MIB), 8 * MIB, 6, lambda n: background(lambda: time.sleep(9999)))

@case
def forked_workers_with_threads():
    return workers(filled(100 * MIB), 100 * MIB, 4, lambda n: background(lambda: time.sleep(9999)))

@case
def forked_workers_that_wrote():
    at = filled(100 * MIB); look = workers(at, 100 * MIB, 3, lambda n: fill(at + n * PAGE, 90 * MIB, 17 * PAGE)); fill(at, 100 * MIB, 23 * PAGE)
    return lambda: (look(), summary(at, 100 * MIB))

@case
def forked_workers_that_dropped_pages():
    at = filled(100 * MIB); look = workers(at, 100 * MIB, 3, lambda n: advise(at + n * 10 * MIB, 15 * MIB, mmap.MADV_DONTNEED))
    advise(at + 60 * MIB, 10 * MIB, mmap.MADV_DONTNEED)
    return lambda: (look(), summary(at, 100 * MIB))

@case
def forked_workers_whose_parent_let_go():
    at = filled(100 * MIB); look = workers(at, 100 * MIB, 3); unmap(at, 100 * MIB)
    return look

@case
def forked_workers_whose_parent_reloaded():
    at = filled(60 * MIB); old = workers(at, 60 * MIB, 2); fill(at, 60 * MIB); new = workers(at, 60 * MIB, 2)
    return lambda: (old(), new(), summary(at, 60 * MIB))

@case
def forked_workers_that_protected_a_part():
    at = filled(100 * MIB)
    return workers(at, 100 * MIB, 3, lambda n: protect(at + n * MIB, 20 * MIB, 1))

@case
def forked_grandchildren():
    at = filled(80 * MIB)
    def middle():
        fill(at, 20 * MIB)
        return workers(at, 80 * MIB, 2, lambda n: fill(at + 10 * MIB, 20 * MIB, 5 * PAGE))
    other = child(middle)
    return lambda: (other(), summary(at, 80 * MIB))

@case
def forked_workers_that_are_busy():
    at, looks = filled(100 * MIB), []
    for n in range(3): looks.append(child(lambda: (look := busy(at + n * MIB, 4 * MIB), lambda: (look(), summary(at + 10 * MIB, 90 * MIB)))[1]))
    return lambda: [look() for look in looks]

@case
def forked_workers_with_advice():
    wiped, kept_back, at = filled(40 * MIB), filled(40 * MIB), filled(80 * MIB); advise(wiped, 40 * MIB, 18); advise(kept_back, 40 * MIB, mmap.MADV_DONTFORK)
    first, second = workers(wiped, 40 * MIB, 1, lambda n: fill(wiped, MIB)), workers(at, 80 * MIB, 2)
    return lambda: (first(), second(), summary(wiped, 40 * MIB), summary(kept_back, 40 * MIB))

@case
def forked_workers_with_a_patched_file():
    at = filled(70 * MIB, PRIVATE, new_file("f", 70 * MIB))
    return workers(at, 70 * MIB, 3, lambda n: advise(at, n * MIB, mmap.MADV_DONTNEED))

@case
def forked_workers_with_huge_pages():
    at = area(128 * MIB); advise(at, 128 * MIB, mmap.MADV_HUGEPAGE); fill(at, 128 * MIB)
    return workers(at, 128 * MIB, 3, lambda n: fill(at, 128 * MIB, 2 * MIB + PAGE))

@case
def snapshots_by_fork():
    at = filled(100 * MIB); look = busy(at, 8 * MIB); want, failures = summary(at + 8 * MIB, 92 * MIB), []
    def work():
        while True:
            if (pid := os.fork()) == 0: os._exit(summary(at + 8 * MIB, 92 * MIB) != want)
            if status := os.waitpid(pid, 0)[1]: failures.append(status)
            time.sleep(0.2)
    background(work)
    allow(100)
    return lambda: (look(), failures)

@case
def forked_family_at_random():
    """Each process writes, drops, moves and protects inherited pages, forks and ends, and checks every page against its own list."""
    allow(1000)
    PAGES, failures = 2048, area(PAGE, SHARED | ANONYMOUS)
    blocks = [[area(PAGES * PAGE), [0] * PAGES] for _ in range(8)]
    def word(at, page): return ctypes.c_uint64.from_address(at + page * PAGE + 8 * (page % 512))
    def write(at, tags, pages):
        for page in pages: tags[page] = word(at, page).value = random.getrandbits(63) + 1
    def live(depth):
        children, end = [], time.time() + random.uniform(1, 12)
        while depth == 0 or children or time.time() < end:
            block = random.choice(blocks); at, tags = block; first = random.randrange(PAGES); count = random.randrange(1, min(PAGES - first, 64) + 1); dice = random.random()
            if dice < 0.55: write(at, tags, random.sample(range(PAGES), 3))
            elif dice < 0.65: write(at, tags, range(first, first + count))
            elif dice < 0.72: advise(at + first * PAGE, count * PAGE, mmap.MADV_DONTNEED); tags[first:first + count] = [0] * count
            elif dice < 0.76: protect(at + first * PAGE, count * PAGE, random.choice([0, 1])); time.sleep(0.05); protect(at + first * PAGE, count * PAGE, 3)
            elif dice < 0.77: must(libc.mmap(pointer(at + first * PAGE), size_t(count * PAGE), 3, PRIVATE | ANONYMOUS | 0x10, -1, ctypes.c_long(0))); tags[first:first + count] = [0] * count
            elif dice < 0.772 and libc.mremap(pointer(at), size_t(PAGES * PAGE), size_t(PAGES * PAGE), 3, pointer(to := area(PAGES * PAGE))) == to: block[0] = to
            elif dice > 0.98 and depth < 2 and len(children) < 3 - depth and (depth == 0 or time.time() < end):
                if (pid := os.fork()) == 0:
                    try: live(depth + 1)
                    finally: os._exit(0)
                children.append(pid)
            elif wrong := [page for page in range(PAGES) if word(at, page).value != tags[page]]: put(failures, b"%d wrong pages at depth %d" % (len(wrong), depth))
            for pid in children[:]:
                ended, status = os.waitpid(pid, os.WNOHANG)
                if ended: children.remove(pid)
                if status: put(failures, b"a child ended with %d" % status)
            time.sleep(0.01)
    for at, tags in blocks: write(at, tags, range(PAGES))
    background(lambda: live(0))
    return lambda: view(failures, 99).value.decode()

@case
def sparse_memory():
    at = area(2048 * MIB, PRIVATE | ANONYMOUS | NORESERVE); fill(at, 2048 * MIB, 2 * MIB)
    return lambda: digest(b"".join(view(at + n * 2 * MIB, 16).raw for n in range(1024)))

@case
def sparse_memory_with_huge_advice():
    allow(200)  # khugepaged fills 16 MiB in every 10 s.
    at = area(1024 * MIB, PRIVATE | ANONYMOUS | NORESERVE); fill(at, 1024 * MIB, 2 * MIB); advise(at, 1024 * MIB, mmap.MADV_HUGEPAGE)
    return lambda: digest(b"".join(view(at + n * 2 * MIB, 16).raw for n in range(512)))

@case
def huge_pages_that_were_trimmed():
    allow(200)  # khugepaged fills 16 MiB in every 10 s.
    at = area(400 * MIB); advise(at, 400 * MIB, mmap.MADV_HUGEPAGE); fill(at, 400 * MIB)
    for n in range(200): advise(at + n * 2 * MIB + 16 * PAGE, 2 * MIB - 16 * PAGE, mmap.MADV_DONTNEED)
    return lambda: digest(b"".join(view(at + n * 2 * MIB, 16).raw for n in range(200)))

@case
def memory_that_was_only_read():
    at = area(400 * MIB); summary(at, 400 * MIB); fill(at, MIB)
    return lambda: summary(at, 400 * MIB)

@case
def memory_that_was_only_read_by_workers():
    at = area(200 * MIB)
    return workers(at, 200 * MIB, 3, lambda n: summary(at, 200 * MIB))

@case
def large_reservation():
    at = area(1 << 40, PRIVATE | ANONYMOUS | NORESERVE, protection=0); protect(at + (1 << 39), MIB, 3); fill(at + (1 << 39), MIB)
    return lambda: summary(at + (1 << 39), MIB)

@case
def closed_memory():
    at = filled(8 * MIB)
    def look():
        protect(at, 8 * MIB, 1); seen = summary(at, 8 * MIB); protect(at, 8 * MIB, 0)
        return seen
    return look

@case
def locked_memory():
    at, lazy = filled(16 * PAGE), area(4 * MIB); must(libc.mlock(pointer(at), size_t(16 * PAGE))); must(libc.mlock2(pointer(lazy), size_t(4 * MIB), 1))
    return lambda: summary(at, 16 * PAGE)

@case
def many_mappings():
    at = filled(20000 * PAGE)
    for n in range(0, 20000, 2): protect(at + n * PAGE, PAGE, 1)
    return lambda: summary(at, 20000 * PAGE)

@case
def no_huge_pages():
    must(libc.prctl(41, 1, 0, 0, 0)); other = child(lambda: (must(libc.prctl(41, 0, 0, 0, 0)), lambda: libc.prctl(42, 0, 0, 0, 0))[1])
    return lambda: (libc.prctl(42, 0, 0, 0, 0), other())

@case
def huge_pages_only_by_advice():
    libc.prctl(41, 1, 2, 0, 0)  # Linux 6.18 brought this.
    filled(20 * MIB)
    return lambda: libc.prctl(42, 0, 0, 0, 0)

@case
def direct_reads():
    os.close(new_file("f", MIB)); fd, at, buffer = os.open("f", os.O_RDONLY | os.O_DIRECT), filled(64 * MIB), area(MIB)
    return lambda: (must(libc.pread(fd, pointer(buffer), size_t(MIB), ctypes.c_long(0))), summary(buffer, MIB), summary(at, 64 * MIB))


# Processes and their settings

@case
def many_threads():
    for _ in range(300): background(lambda: time.sleep(9999))
    return threading.active_count

@case
def limits():
    for which, value in (resource.RLIMIT_NOFILE, 64), (resource.RLIMIT_FSIZE, MIB), (resource.RLIMIT_AS, 1024 * MIB), (resource.RLIMIT_CORE, 0), (resource.RLIMIT_CPU, 600):
        resource.setrlimit(which, (value, resource.getrlimit(which)[1]))
    at = filled(32 * MIB)
    return lambda: summary(at, 32 * MIB)

@case
def scheduling():
    os.umask(0o77); os.nice(5); os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0)); open("/proc/self/oom_score_adj", "w").write("500")
    return lambda: (os.nice(0), os.sched_getscheduler(0))

@case
def many_processes():
    sleepers = [subprocess.Popen(["sleep", "9999"]) for _ in range(150)]
    return lambda: [(p.pid, p.poll()) for p in sleepers]

@case
def daemon():
    def detach():
        os.setsid()
        return lambda: (os.getpid(), os.getppid(), os.getsid(0), os.getpgrp())
    other = child(detach)
    return lambda: (other(), os.getpid(), os.getppid())

@container_case
def orphan():
    ours, theirs = socket.socketpair()
    if (pid := os.fork()) == 0:
        if os.fork() == 0:
            while theirs.recv(1): theirs.send(b"%d %d" % (os.getpid(), os.getppid()))
        os._exit(0)
    os.waitpid(pid, 0)
    return lambda: (ours.send(b"?"), ours.recv(99).decode())

@case
def zombie():
    if (pid := os.fork()) == 0: os._exit(7)
    return lambda: os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT).si_status

@case
def spawner():
    failures = []
    def work():
        while True:
            if (said := subprocess.run("echo a | cat", shell=True, capture_output=True)).stdout != b"a\n" or said.returncode: failures.append(repr(said))
            time.sleep(0.02)
    background(work)
    return lambda: failures

@case
def kills_its_group():
    signal.signal(signal.SIGUSR1, lambda *_: None)
    return lambda: (os.killpg(0, signal.SIGUSR1), os.getpgrp())

@case
def pending_signals():
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2, 40]); os.kill(os.getpid(), signal.SIGUSR2); os.kill(os.getpid(), 40)
    return lambda: sorted(signal.sigpending())

@case
def rounding_mode():
    libm = ctypes.CDLL("libm.so.6"); libm.fesetround(0x800); three = float(len("abc"))
    return lambda: (libm.fegetround(), (1 / three).hex())

@case
def speculation_barriers():
    for which in 0, 1: libc.prctl(53, which, 4, 0, 0)
    other = child(lambda: (libc.prctl(53, 0, 8, 0, 0), lambda: libc.prctl(52, 0, 0, 0, 0))[1])
    return lambda: ([libc.prctl(52, which, 0, 0, 0) for which in (0, 1)], other())

@case
def seccomp_filter():
    program = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, 63, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
    must(libc.prctl(38, 1, 0, 0, 0)); must(libc.prctl(22, 2, struct.pack("HP", 4, ctypes.addressof(program)), 0, 0))
    return lambda: libc.uname(ctypes.create_string_buffer(999))

@case
def not_dumpable():
    must(libc.prctl(4, 0, 0, 0, 0))
    return lambda: libc.prctl(3, 0, 0, 0, 0)


# Sockets

TCP, SOCKET, V6 = socket.IPPROTO_TCP, socket.SOL_SOCKET, socket.IPPROTO_IPV6
OPTIONS = [(SOCKET, n) for n in (2, 6, 7, 8, 9, 10, 12, 13, 15, 18, 20, 21, 29, 30, 35, 47, 60)] + [(TCP, n) for n in (1, 3, 4, 5, 6, 7, 8, 9, 13, 16, 18, 23, 25, 27, 30, 34, 36)] + [(V6, n) for n in (16, 23, 25, 26, 49, 67)] + [(0, n) for n in (1, 2, 8, 10, 11, 15, 24)]

def options(*sockets, but=()):
    def read(s, level, name):
        try: return s.getsockopt(level, name, 32).hex()
        except OSError as e: return e.errno
    return {f"{n}/{level}/{name}": read(s, level, name) for n, s in enumerate(sockets) for level, name in OPTIONS if (level, name) not in but}

def connection(before=(), after=(), family=socket.AF_INET6):
    listener, client, host = socket.socket(family), socket.socket(family), "::1" if family == socket.AF_INET6 else "127.0.0.1"
    for s in listener, client:
        for option in before: s.setsockopt(*option)
    listener.bind((host, 8000)); listener.listen(); client.connect((host, 8000)); client.send(b"x"); server = listener.accept()[0]; server.recv(1)
    for s in listener, client, server:
        for option in after: s.setsockopt(*option)
    def look():
        client.send(b"ab"); assert server.recv(9) == b"ab"
        return options(listener), options(client, server, but=[(SOCKET, 7), (SOCKET, 8), (V6, 26), (TCP, 23), (TCP, 30)])  # A connection has no use for these, or tunes them itself.
    return look

@case
def plain_connection(): return connection()

@case
def ipv4_connection(): return connection([(0, 1, 0x10), (0, 2, 9), (SOCKET, 2, 1)], family=socket.AF_INET)

@case
def tuned_connection():
    return connection([(SOCKET, 2, 1), (SOCKET, 15, 1), (TCP, 9, 5), (V6, 26, 1), (SOCKET, 8, 50000), (TCP, 7, 3), (TCP, 27, 1)],
                      [(SOCKET, 9, 1), (TCP, 1, 1), (TCP, 4, 15), (TCP, 5, 15), (TCP, 6, 3), (TCP, 18, 30000), (TCP, 25, 16384), (TCP, 13, b"reno"), (V6, 67, 0x20),
                       (SOCKET, 13, struct.pack("ii", 1, 5)), (SOCKET, 20, struct.pack("ll", 9, 0)), (SOCKET, 47, 10**8), (SOCKET, 12, 3), (TCP, 36, 1)])

@case
def fast_open(): return connection([(TCP, 23, 4096), (TCP, 30, 1)])

@case
def sockets_at_rest():
    fresh, bound, udp = socket.socket(socket.AF_INET6), socket.socket(), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    fresh.setsockopt(TCP, 1, 1); bound.setsockopt(0, 15, 1); bound.bind(("0.0.0.0", 8000)); udp.bind(("::", 8000))
    for option in (V6, 49, 1), (V6, 25, 1), (SOCKET, 35, 1), (SOCKET, 6, 1), (0, 10, 3), (SOCKET, 8, 100000): udp.setsockopt(*option)
    return lambda: options(fresh, bound, udp)

@case
def full_connection():
    listener = socket.create_server(("127.0.0.1", 8000)); client = socket.create_connection(("127.0.0.1", 8000)); server = listener.accept()[0]; client.setblocking(False)
    stream, sent, got = os.urandom(32 * MIB), 0, 0
    def look():
        nonlocal sent, got
        while got < sent:
            part = server.recv(MIB); assert part and part == stream[got:got + len(part)]; got += len(part)
        sent = got = 0
        try:
            while True: sent += client.send(stream[sent:sent + 65536])
        except BlockingIOError: pass
    allow(100)
    return look

@case
def unix_sockets():
    os.mkdir("busy"); listener, client = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX); path = os.path.abspath("busy/control")
    listener.bind(path); listener.listen(); client.connect(path); server = listener.accept()[0]; client.send(b"x")
    def look():
        with socket.socket(socket.AF_UNIX) as another: another.connect(path); listener.accept()[0].close()
        return server.recv(9).decode(), client.send(b"x")
    return look

def unix_server(address, kind=socket.SOCK_STREAM):
    """Workers and clients are processes of their own. Some connections wait, are half closed, or have unread data."""
    listener = socket.socket(socket.AF_UNIX, kind); listener.bind(address); listener.listen(50)
    def facts(s): return [repr(s.getsockname()), repr(s.getpeername()), s.getsockopt(SOCKET, socket.SO_PEERCRED, 12).hex(), s.getsockopt(SOCKET, socket.SO_PASSCRED), [e for _, e in polled(s)], peek(s)]
    def polled(s):
        poller = select.poll(); poller.register(s, select.POLLIN | select.POLLOUT | select.POLLRDHUP)
        return poller.poll(0)
    def peek(s):
        try: return s.recv(99, socket.MSG_PEEK | socket.MSG_DONTWAIT).hex()
        except OSError as e: return e.errno
    def end(make, count):
        ends = [make() for _ in range(count)]
        return lambda: [facts(s) for s in ends]
    def dial(silent=False):
        s = socket.socket(socket.AF_UNIX, kind); s.connect(address)
        if silent: return s
        s.send(b"hello %d" % s.fileno())
        if s.fileno() % 3 == 0: s.shutdown(socket.SHUT_WR)
        return s
    def accept():
        s = listener.accept()[0]; s.send(b"welcome %d" % s.fileno())
        if s.fileno() % 4 == 0: s.shutdown(socket.SHUT_WR)
        if s.fileno() % 5 == 0: s.setsockopt(SOCKET, socket.SO_RCVBUF, 50000)
        return s
    ends = []
    for _ in range(3): ends += [child(lambda: end(dial, 6)), child(lambda: end(accept, 6))]
    ends.append(child(lambda: end(lambda: dial(silent=True), 2)))  # CRIU refuses one that has written before it is accepted.
    return lambda: ([look() for look in ends], polled(listener))

@case
def unix_server_with_workers():
    os.mkdir("busy")
    return unix_server(os.path.abspath("busy/socket"))

@case
def unix_server_with_a_relative_name():
    os.mkdir("busy")
    return unix_server("busy/socket")

@case
def unix_server_with_an_abstract_name(): return unix_server("\0server")

@case
def unix_server_of_packets(): return unix_server("\0server", socket.SOCK_SEQPACKET)

@case
def pipes_and_events():
    r, w = os.pipe(); os.write(w, b"x" * 5000); counter = os.eventfd(5); poller = select.epoll(); poller.register(r); poller.register(counter, select.EPOLLIN)
    os.mkdir("busy"); os.mkfifo("busy/pipe"); fifo = os.open("busy/pipe", os.O_RDWR); os.write(fifo, b"y")
    return lambda: (sorted(poller.poll(0)), os.write(w, os.read(r, 9999)), os.write(fifo, os.read(fifo, 9)))


def describe_files():
    """Leaves out the directory "busy", whose files the case checks itself."""
    found = {}
    for top, directories, files in os.walk("."):
        directories[:] = [d for d in directories if d != "busy"]
        for path in [top] + [os.path.join(top, name) for name in files]:
            s = os.lstat(path)
            found[path] = [oct(s.st_mode), s.st_uid, s.st_gid, s.st_mtime_ns]
            found[path] += [name + "=" + digest(os.getxattr(path, name, follow_symlinks=False)) for name in sorted(os.listxattr(path, follow_symlinks=False)) if "SGI_ACL" not in name]
            if stat.S_ISLNK(s.st_mode): found[path].append(os.readlink(path))
            if stat.S_ISREG(s.st_mode) and read_files and s.st_mode & 0o4: found[path] += [s.st_nlink, s.st_size, s.st_nlink > 9 or digest(open(path, "rb").read())]
    return found


def describe_settings():
    names = "Umask", "Uid", "Gid", "Groups", "VmLck", "THP_enabled", "SigBlk", "SigIgn", "SigCgt", "Cap", "NoNewPrivs", "Seccomp", "Speculation", "Cpus_allowed:"
    return [line.strip() for line in open("/proc/self/status") if line.startswith(names)] + [open("/proc/self/" + name).read() for name in ("limits", "oom_score_adj", "comm")] + [os.getcwd()]


def memory():
    """The MiB that the case's processes use together, apart from the page cache."""
    return sum(int(line.split()[1]) for pid in FAMILY for line in open(f"/proc/{pid}/smaps_rollup") if line.startswith(("Pss_Anon", "Pss_Shmem"))) // 1024


def differences(old, new, path=""):
    if isinstance(old, dict) and isinstance(new, dict): return [d for key in sorted(old | new) for d in differences(old.get(key), new.get(key), f"{path}/{key}")]
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new): return [d for n, pair in enumerate(zip(old, new)) for d in differences(*pair, f"{path}/{n}")]
    return [] if old == new else [f"{path} was {old!r}, is {new!r}"]


def main():
    if len(sys.argv) == 1: return print(*CASES)
    os.makedirs(sys.argv[2], exist_ok=True)
    os.chdir(sys.argv[2])
    look = CASES[sys.argv[1]]() or (lambda: None)
    def describe(): return json.loads(json.dumps({"case": look(), "files": describe_files(), "settings": describe_settings()}))
    first = describe()
    describe()
    first_memory = memory()
    listener = socket.create_server(("::", 7), family=socket.AF_INET6)
    while True:
        caller = listener.accept()[0]
        caller.makefile().read()
        try:
            found = differences(first, describe())
            if memory() > first_memory * 1.1 + slack: found.append(f"memory was {first_memory} MiB, is {memory()}")
        except Exception as e: found = [repr(e)]
        caller.sendall(ascii("; ".join(found[:4]) or "same")[1:-1].encode())
        caller.close()


read_files, slack = True, 12
main()
