"""Two servers that speak a little of Redis's protocol, and their client, which checks each answer."""
import os, socket, sqlite3, sys, time


def serve(push, load):
    listener, count = socket.create_server(("::", 7), family=socket.AF_INET6), load()
    while True:
        with listener.accept()[0] as caller:
            try:
                for line in caller.makefile():
                    if line.startswith("RPUSH"): push(int(line.split()[2])); count += 1
                    if line.startswith("DEBUG"): count = load()
                    caller.sendall(b":%d\r\n" % count)
            except ConnectionError: pass


def ledger(folder):
    """Appends to a log, and starts another after 200 records."""
    os.chdir(folder); log = [open("log", "a")]
    def push(n):
        log[0].write(f"{n}\n"); log[0].flush(); os.fsync(log[0])
        if n % 200 == 0: os.rename("log", f"{n:09}"); log[0].close(); log[0] = open("log", "a")
    def load():
        found = [int(line) for name in sorted(os.listdir()) if name[0] != "." for line in open(name)]
        return len(found) if found == list(range(1, len(found) + 1)) else -1
    serve(push, load)


def sqlite(folder):
    def run(sql):
        db = sqlite3.connect(folder + "/db", isolation_level=None)
        try: return db.execute(sql).fetchone()
        finally: db.close()
    run("create table if not exists t (n)")
    serve(lambda n: run(f"insert into t values ({n})"), lambda: run("select count(distinct n) from t")[0])


def client(name, address):
    confirmed, doubt = 0, 0
    def say(*words): print(time.strftime("%T"), name, *words)
    def ask(line):
        c.sendall(line.encode() + b"\r\n")
        if not (answer := answers.readline()): raise ConnectionError("closed")
        if answer.startswith("-LOADING"): raise ConnectionError("loading")
        return answer.strip()
    def count(why):
        nonlocal confirmed, doubt
        has = int(ask("LLEN l")[1:])
        if not confirmed <= has <= confirmed + doubt: say("WRONG: it has", has, "of", confirmed, "confirmed writes", why)
        confirmed, doubt = has, 0
    while True:
        try:
            with socket.create_connection((address, 7), 2) as c, c.makefile() as answers:
                c.settimeout(None); count("on a new connection")
                while not os.path.exists("finish"):
                    doubt = 1
                    if (got := ask(f"RPUSH l {confirmed + 1}")) != f":{confirmed + 1}": say("WRONG: write", confirmed + 1, "got", got); count("then"); continue
                    confirmed, doubt = confirmed + 1, 0
                    if confirmed == 1: print("flowing")
                    if confirmed % 50 == 0: ask("DEBUG LOADAOF"); count("in its files")
                    if confirmed % 150 == 1: ask("BGREWRITEAOF")
                    time.sleep(0.005)
                ask("DEBUG LOADAOF"); count("in the end")
                return print("done", confirmed)
        except OSError as e:
            say("WRONG: its connection broke:" if confirmed and name.endswith("live") else "broke:", e); time.sleep(0.2)


globals()[sys.argv[1]](*sys.argv[2:])
