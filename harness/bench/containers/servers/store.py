# Keeps values in SQLite. With an argument, it lists the files that it needs to run.
import selectors, socket, sqlite3, sys, os

if sys.argv[1:]:
    modules = (getattr(m, "__file__", None) for name, m in sys.modules.items() if name != "__main__")
    print(os.path.realpath(sys.executable), *filter(None, modules), sep="\n")
    sys.exit()

db = sqlite3.connect("/data/db")
db.executescript("pragma journal_mode = wal; pragma synchronous = normal; create table pairs(key integer primary key, value blob)")
listener, ready = socket.create_server((b"::", 7000), family=socket.AF_INET6, backlog=1024), selectors.DefaultSelector()
ready.register(listener, selectors.EVENT_READ)


def answer(unread):
    while len(unread) >= (size := 11 if unread[:1] == b"G" else 1011):
        key, value = int(unread[1:11]), unread[11:size]
        del unread[:size]
        if value:
            db.execute("replace into pairs values (?, ?)", (key, value))
            yield b"+"
        else:
            row = db.execute("select value from pairs where key = ?", (key,)).fetchone()
            yield row[0] if row else b"no such key"
    db.commit()


def serve(client, unread):
    """Answers what has come, and says whether the connection is still open."""
    try:
        more = client.recv(1 << 18)
        unread += more
        client.sendall(b"".join(answer(unread)))
    except OSError:
        return False
    return bool(more)


while True:
    for (client, _, _, unread), _ in ready.select():
        if client is listener:
            client = listener.accept()[0]
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            ready.register(client, selectors.EVENT_READ, bytearray())
        elif not serve(client, unread):
            ready.unregister(client)
            client.close()
