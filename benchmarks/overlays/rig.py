#!/usr/bin/env python3
"""Runs Perch, BGP EVPN, OVN, VXLAN or wireguard-go on the same work, and prints the run as one line of JSON for table.py.

It needs root, gcc, and Debian's iproute2, iperf3, ethtool, frr, ovn-central, ovn-host and openvswitch-switch.
The test "services" needs nginx, wrk and postgresql.
Everything runs in private PID, mount and network namespaces, and ends with this process.
"""
import argparse
import array
import json
import os
import subprocess
import sys
import tempfile
import time

from lab import Lab, busy_seconds, daemon, sh
from services import services
from systems import FULL_RATE, SYSTEMS
from table import KINDS, longest_delays


def parse():
    p = argparse.ArgumentParser(description=__doc__)
    p.add_argument("system", choices=SYSTEMS)
    p.add_argument("test", choices=["drain", "steady", "services"])
    p.add_argument("--perch", type=os.path.abspath, help="the perch program")
    p.add_argument("--wireguard", type=os.path.abspath, help="the wireguard-go program")
    p.add_argument("--work", type=os.path.abspath, help="where to make the run's directory and keep it, with its logs")
    p.add_argument("--only", default="", help="of services, the loads whose names match")
    p.add_argument("--mtu", type=int, default=1500, help="between the machines")
    p.add_argument("--host-flags", default="", help="more flags for perch host")
    p.add_argument("--tasks", type=int, default=50)
    p.add_argument("--every-ms", type=float, default=20, help="between the messages of a busy connection")
    p.add_argument("--rate", type=float, default=FULL_RATE, help="moves a second")
    p.add_argument("--freeze-ms", type=float, default=0, help="the task is attached nowhere for this long")
    p.add_argument(
        "--ovn-finish",
        default="plain",
        choices=["plain", "off-first"],
        help="off-first stops the old chassis before its ports are unbound",
    )
    p.add_argument("--ovn", default="/usr", help="the prefix of OVN and Open vSwitch, if not Debian's")
    p.add_argument("--tso", action="store_true", help="segment in Open vSwitch, which needs 3.3 or later for tunnels")
    options = p.parse_args()
    if options.system in ("perch", "wireguard") and not getattr(options, options.system):
        p.error(f"--{options.system} must name the program")
    if (options.system, options.test) == ("wireguard", "drain"):
        p.error("wireguard cannot drain")
    if not 1 <= options.tasks <= 2000 or min(options.rate, options.every_ms) <= 0 or options.freeze_ms < 0:
        p.error("--tasks takes 1 to 2000, --rate and --every-ms more than 0, and --freeze-ms at least 0")
    if os.geteuid() != 0:
        p.error("network namespaces need root")
    return options


def cores_over(seconds):
    before = busy_seconds()
    time.sleep(seconds)
    return round((busy_seconds() - before) / seconds, 2)


def drain(lab, system):
    options, result = lab.options, lab.result
    result.update(tasks=options.tasks, rate=options.rate, freeze_ms=options.freeze_ms, every_ms=options.every_ms)
    # A task's three connections come from three machines, so that no busy one keeps the idle one's mapping fresh.
    conns = [
        (lab.clients[(t.index + i) % len(lab.clients)].namespace, t.address, kind)
        for t in lab.servers
        for i, kind in enumerate(KINDS)
    ]
    with open("conns", "w") as listing:
        listing.writelines(f"{client} {server} {kind[0]}\n" for client, server, kind in conns)
    system.arm()
    load = lab.probe("load", "conns", int(options.every_ms * 1000), "samples")
    time.sleep(1)
    system.settle()
    time.sleep(3)
    quiet = time.monotonic_ns()
    result["quiet_cores"] = cores_over(2)
    start = time.monotonic_ns()
    system.drain()
    result["drain_s"] = round((time.monotonic_ns() - start) / 1e9, 2)
    lab.switch_off(0)
    load.stdin.write("wake\n")
    time.sleep(2)
    load.stdin.write("stop\n")
    result.update(json.loads(load.stdout.readline()))
    with open("samples", "rb") as samples:
        result.update(longest_delays(array.array("q", samples.read()), [kind for _, _, kind in conns], quiet, start))


def steady(lab, _):
    result, pairs = lab.result, list(zip(lab.clients, lab.servers))

    def ping(client, server, conns, gap_us, seconds):
        return json.loads(
            lab.probe("ping", client.namespace, server.address, conns, gap_us, seconds, ready=False).stdout.readline()
        )

    for pair in pairs:
        ping(*pair, 1, 1000, 0.05)
    result["rtt"], result["rtt_paced"] = ping(*pairs[0], 1, 0, 2), ping(*pairs[0], 1, 1000, 2)
    before = busy_seconds()
    result["rr64"] = ping(*pairs[0], 64, 0, 2)
    result["rr64"]["cpu_us"] = round(
        (busy_seconds() - before) / 2.2 / result["rr64"]["per_s"] * 1e6, 1
    )  # with 0.2 s of warm-up

    for t in lab.servers:
        daemon("iperf", t.namespace, f"iperf3 -s -B {t.address}")
    time.sleep(0.3)
    for n in (1, 8):
        before, seconds = busy_seconds(), 3
        commands = [
            f"nsenter --net=/run/netns/{client.namespace} iperf3 -c {server.address} -t {seconds} -C cubic -J"
            for client, server in pairs[:n]
        ]
        running = [subprocess.Popen(command.split(), stdout=subprocess.PIPE) for command in commands]
        bits = sum(json.load(r.stdout)["end"]["sum_received"]["bits_per_second"] for r in running)
        result[f"tcp{n}"] = dict(gbit=round(bits / 1e9, 2), cores=round((busy_seconds() - before) / seconds, 2))

    for name, n, rate in (("udp_50k", 1, 50000), ("udp1", 1, 0), ("udp3", 3, 0)):
        sinks = [lab.probe("sink", server.namespace, 2.4) for _, server in pairs[:n]]
        before = busy_seconds()
        floods = [lab.probe("flood", client.namespace, server.address, rate, 2, ready=False) for client, server in pairs[:n]]
        sent = sum(int(flood.stdout.readline()) for flood in floods)
        used = busy_seconds() - before
        received = sum(int(sink.stdout.readline()) for sink in sinks)
        result[name] = dict(sent_per_s=sent // 2, per_s=received // 2, cpu_us=round(used / max(received, 1) * 1e6, 2))


def run(options):
    """Plays the run as the first process of its own namespaces."""
    source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "probe.c")
    options.work = os.environ["RIG_DIRECTORY"]
    os.chdir(options.work)
    subprocess.run(["gcc", "-O2", "-o", "probe", source], check=True)
    sh("mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; mount -t tmpfs tmpfs /var/tmp")
    lab = Lab(options)
    lab.result.update(system=options.system, test=options.test, mtu=options.mtu)
    system = SYSTEMS[options.system](lab)
    lab.probe("echo", *[t.namespace for t in lab.servers])
    time.sleep(0.5)
    lab.result["background_cores"] = cores_over(0.5)
    {"drain": drain, "steady": steady, "services": services}[options.test](lab, system)
    print(json.dumps(lab.result), flush=True)


def isolate(directory):
    os.chmod(directory, 0o711)  # FRR drops its privileges
    private = "timeout -s KILL 200 unshare --net --mount --pid --fork --kill-child --mount-proc".split()
    return subprocess.call(private + [sys.executable] + sys.argv, env={**os.environ, "RIG_DIRECTORY": directory})


def main():
    options = parse()
    if os.getpid() == 1 and "RIG_DIRECTORY" in os.environ:
        return run(options)
    if options.work:
        os.makedirs(options.work, exist_ok=True)
        return isolate(tempfile.mkdtemp(prefix=options.system + "-", dir=options.work))
    with tempfile.TemporaryDirectory(prefix="perch-rig-") as directory:
        return isolate(directory)


if __name__ == "__main__":
    sys.exit(main())
