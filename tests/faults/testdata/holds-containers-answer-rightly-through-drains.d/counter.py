"""A counter in an SQLite database, whose kind of journal is the argument. With "-forked" after that, three processes serve it."""
import os, socket, sqlite3, sys, threading


def connect():
    db = sqlite3.connect("/data/db", isolation_level=None, timeout=200)
    db.execute("pragma mmap_size=100000000")
    return db


def serve(caller):
    db = connect()
    with caller:
        for _ in caller.makefile():
            with lock: number = db.execute("insert into t values (randomblob(2000))").lastrowid
            caller.sendall(b"%d\n" % number)


lock, first = threading.Lock(), connect()
first.executescript(f"pragma journal_mode={sys.argv[1].removesuffix('-forked')}; create table t(filling)")
listener = socket.create_server(("::", 7), family=socket.AF_INET6)
if sys.argv[1].endswith("-forked"):
    first.close()  # No connection may cross a fork.
    os.fork() and os.fork()
    first = connect()
while True: threading.Thread(target=serve, args=(listener.accept()[0],)).start()
