"""The machines and tasks of one run: network namespaces, joined by a bridge."""
import os
import subprocess
import time

CONTROL = "ctl"  # the machine of a system's servers; the others are numbered from 0
FABRIC = "peer-fab"


def namespace(machine):
    return f"peer-m{machine}"


def _number(machine):
    return 200 if machine == CONTROL else machine + 1


def ip(machine):
    return f"192.0.2.{_number(machine)}"


def mac(machine):
    return f"02:00:00:ff:00:{_number(machine):02x}"


def sh(command, where=None, stdin=None, env=None, check=True):
    """Runs a shell command in the network namespace named where, and returns its output."""
    enter = ["nsenter", f"--net=/run/netns/{where}"] if where else []
    done = subprocess.run(
        enter + ["sh", "-ec", command], input=stdin, text=True, capture_output=True, env={**os.environ, **(env or {})}
    )
    if check and done.returncode:
        raise SystemExit(f"{command[:300]}: {done.stdout}{done.stderr}")
    return done.stdout


def batch(where, lines):
    sh("ip -batch -", where, "\n".join(lines) + "\n")


def daemon(name, where, command, env=None):
    """Starts a program that logs to NAME.log, and ends with the run."""
    with open(f"{name}.log", "a") as log:
        return subprocess.Popen(
            ["ip", "netns", "exec", where] + command.split(),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={**os.environ, **(env or {})},
        )


def wait(what, ready, seconds=40):
    end = time.monotonic() + seconds
    while not ready():
        if time.monotonic() > end:
            raise SystemExit("gave up on " + what)
        time.sleep(0.1)


def busy_seconds():
    """Returns a clock of the time for which our cores have not been idle, with the kernel and every process."""
    cores = {f"cpu{n}" for n in os.sched_getaffinity(0)}
    with open("/proc/stat") as stat:
        idle = sum(int(f[4]) + int(f[5]) for f in map(str.split, stat) if f[0] in cores)
    return time.monotonic() * len(cores) - idle / 100


def add_namespace(name):
    sh(f"ip netns add {name}")
    sh(
        "cd /proc/sys/net; for f in bridge/bridge-nf-call-*; do [ ! -e $f ] || echo 0 >$f; done;"
        "echo 1 >ipv6/conf/default/disable_ipv6; ip link set lo up",
        name,
    )


class Task:
    """A namespace that starts on the machine home. Unless target is None, a drain moves it there."""

    def __init__(self, index, home, target):
        self.index, self.home, self.target = index, home, target
        self.namespace, self.port = f"peer-t{index}", f"t{index}"
        self.address = f"fd00::{index + 1:x}"
        self.mac = "02:00:00:00:%02x:%02x" % divmod(index + 1, 256)
        add_namespace(self.namespace)


class Lab:
    """For a drain, machine 0 holds the servers, 1 to 5 take them (with a freeze, 1 alone), and 6 to 11 have a client each."""

    def __init__(self, options):
        self.options = options
        self.result = {}  # the run's line of JSON
        self.machines = range(12 if options.test == "drain" else 2)
        self.nodes = [*self.machines, CONTROL]
        self.tasks = []
        add_namespace(FABRIC)
        batch(FABRIC, ["link add fab type bridge mcast_snooping 0", "link set fab up"])
        for m in self.nodes:
            add_namespace(namespace(m))
            link = f"link add m{m} mtu {options.mtu} type veth peer eth0 mtu {options.mtu} netns {namespace(m)}"
            batch(FABRIC, [link, f"link set m{m} master fab up"])
        if options.test == "drain":
            self.servers = [self._add(0, 1 if options.freeze_ms else 1 + i % 5) for i in range(options.tasks)]
            self.clients = [self._add(m) for m in range(6, 12)]
        else:
            self.servers = [self._add(0) for _ in range(8)]
            self.clients = [self._add(1) for _ in range(8)]

    def _add(self, home, target=None):
        self.tasks.append(Task(len(self.tasks), home, target))
        return self.tasks[-1]

    def on(self, machine):
        return [t for t in self.tasks if machine in (t.home, t.target)]

    def others(self, machine):
        return [m for m in self.machines if m != machine]

    def address_machines(self):
        for m in self.nodes:
            neighbours = [f"neigh add {ip(o)} lladdr {mac(o)} dev eth0" for o in self.nodes if o != m]
            batch(namespace(m), [f"link set eth0 address {mac(m)} up", f"addr add {ip(m)}/24 dev eth0"] + neighbours)

    def switch_off(self, machine):
        sh(f"ip link set m{machine} down", FABRIC)

    def probe(self, *args, ready=True):
        """Starts probe.c, and waits for it to say that it is ready."""
        child = subprocess.Popen(
            [self.options.work + "/probe", *map(str, args)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        if ready and child.stdout.readline() != "ready\n":
            raise SystemExit(f"probe {args[0]} failed")
        return child

    def cable(self, mtu, offloads=True):
        """Plugs each task into its machine. One that will move is plugged into both, and a bridge inside it lets one cable through at a time."""
        for t in self.tasks:

            def cable(name, machine):
                return f"link add {name} mtu {mtu} type veth peer {t.port} mtu {mtu} netns {namespace(machine)}"

            if t.target is None:
                batch(t.namespace, [cable("eth0", t.home), f"link set eth0 address {t.mac} up"])
                continue
            # The port keep holds the bridge's carrier up while neither cable forwards.
            lines = [
                f"link add eth0 address {t.mac} mtu {mtu} type bridge mcast_snooping 0",
                cable("old", t.home),
                cable("new", t.target),
            ]
            lines += ["link add keep type veth peer keep2", "link set keep2 up", "link set eth0 up"]
            for port in ("old", "new", "keep"):
                lines += [
                    f"link set {port} master eth0",
                    f"link set {port} type bridge_slave learning off isolated on",
                    f"link set {port} up",
                ]
            batch(t.namespace, lines + ["link set keep type bridge_slave flood off mcast_flood off bcast_flood off"])
        for m in self.machines:
            batch(namespace(m), [f"link set {t.port} up" for t in self.on(m)])
        for t in self.tasks:
            if t.target is not None:
                wait(
                    "carrier",
                    lambda: sh("ip link show new >/dev/null; ip link show old >/dev/null; bridge link", t.namespace).count(
                        "forwarding"
                    )
                    == 3,
                )
        time.sleep(1.1)  # the kernel acts on changes of carrier once a second
        for t in self.tasks:
            if t.target is not None:
                sh("bridge link set dev new state 0", t.namespace)
            if not offloads:
                sh(
                    "; ".join(f"ethtool -K {d} tx off" for d in (["eth0"] if t.target is None else ["old", "new"])),
                    t.namespace,
                )
            sh(
                "cd /proc/sys/net/ipv6/conf/eth0; echo 0 >router_solicitations; ip link set eth0 addrgenmode none; echo 0 >disable_ipv6",
                t.namespace,
            )
            peers = self.clients if t in self.servers else self.servers
            batch(
                t.namespace,
                [f"addr add {t.address}/64 dev eth0 nodad"]
                + [f"neigh add {p.address} lladdr {p.mac} dev eth0" for p in peers],
            )
