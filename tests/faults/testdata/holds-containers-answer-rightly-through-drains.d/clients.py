"""Records what clients send to counters and get back, and judges that record. Each argument is NAME=ADDRESS.
A name with "bulk" or "crowd" in it gets that load too.

A counter must give each number once, in the order of real time, and leave none out. That fails if a move loses or repeats
a request, goes back to an earlier state, or lets two copies run. No connection may break."""
import os, random, socket, sys, threading, time

now = time.monotonic
REQUESTS = {"redis": b"incr n\r\n", "memcached": b"incr n 1\r\n"}


def say(*words): os.write(1, (" ".join(map(str, words)) + "\n").encode())
def ending(): return os.path.exists("finish")


def dial(address, port=7):
    c = socket.create_connection((address, port))
    c.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return c


class Counter:
    def __init__(self, name, address):
        self.name, self.address, self.record, self.wrong = name, address, [], []
        self.request = REQUESTS.get(name.split("-")[0], b"+\n")

    def ask(self, c, answers, request=None):
        sent = now()
        c.sendall(request or self.request)
        answer = answers.readline().strip().lstrip(":")
        if not answer.isdigit(): raise ValueError(f"it answered {answer!r}")
        self.record.append((int(answer), sent, now()))

    def lasting(self):
        c = dial(self.address)
        answers = c.makefile()
        while not ending():
            self.ask(c, answers)
            time.sleep(random.random() / 25)
        self.ask(c, answers, b"?\n" if self.request == b"+\n" else None)

    def passing(self):
        while not ending():
            with dial(self.address) as c: self.ask(c, c.makefile())
            time.sleep(random.random() / 5)

    def crowd(self):
        """Keeps many connections, most of them idle, and now and then replaces one."""
        all = [dial(self.address) for _ in range(300)]
        while not ending():
            n = int(random.random() ** 3 * len(all))
            self.ask(all[n], all[n].makefile())
            if random.random() < 0.2:
                all[n].close()
                all[n] = dial(self.address)
            time.sleep(0.003)
        for c in all: self.ask(c, c.makefile())

    def bulk(self):
        """Reads slowly, so that both ends' queues are full, and closes its half first."""
        while not ending():
            c, data = dial(self.address, 9 if "splice" in self.name else 8), random.randbytes(random.randrange(4 << 20))
            threading.Thread(target=lambda: (c.sendall(data), c.shutdown(socket.SHUT_WR))).start()
            got = bytearray()
            while part := c.recv(1 << 16):
                got += part
                time.sleep(0.02)
            if got != data: raise ValueError(f"{len(got)} bytes came back, which are not the {len(data)} that were sent")

    def guarded(self, f):
        try: f()
        except Exception as e:
            self.wrong.append(e)
            say("WRONG", self.name, time.strftime("%T"), f.__name__, repr(e))

    def run(self):
        while socket.socket(socket.AF_INET6).connect_ex((self.address, 7)): time.sleep(0.1)
        if self.name == "memcached":
            c = dial(self.address)
            c.sendall(b"set n 0 0 1\r\n0\r\n")
            c.recv(99)
        jobs = [self.lasting, self.lasting, self.passing] + [job for job in (self.bulk, self.crowd) if job.__name__ in self.name]
        threads = [threading.Thread(target=self.guarded, args=(f,)) for f in jobs]
        for t in threads: t.start()
        say("flowing", self.name)
        for t in threads: t.join()
        if not self.wrong: self.guarded(self.judge)
        say("done", self.name, len(self.record), "longest", round(max((r[2] - r[1] for r in self.record), default=0) * 1000))

    def judge(self):
        latest_sent = 0
        for expected, (number, sent, answered) in enumerate(sorted(self.record), 1):
            if number != expected: raise ValueError(f"the answer {number} stands where {expected} should")
            if answered < latest_sent: raise ValueError(f"{number} was given before a lower number was asked for")
            latest_sent = max(latest_sent, sent)


for argument in sys.argv[1:]: threading.Thread(target=Counter(*argument.split("=")).run).start()
time.sleep(9999)
