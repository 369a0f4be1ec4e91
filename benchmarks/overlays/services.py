"""Real servers on one machine's task, and their usual load generators on another's."""
import glob
import os
import re
import time

from lab import busy_seconds, daemon, sh, wait

SECONDS = 2


def start_servers(client, server):
    os.environ["PATH"] += ":" + ":".join(glob.glob("/usr/lib/postgresql/*/bin"))
    home = "/run/services"
    sh(f"mkdir -m 1777 {home}; head -c 600 /dev/urandom >{home}/small; head -c 100000 /dev/urandom >{home}/large")
    with open(f"{home}/nginx.conf", "w") as conf:
        conf.write(
            f"daemon off; worker_processes 2; pid {home}/pid; events {{}} http {{ access_log off; sendfile on;"
            f"keepalive_requests 1000000000; server {{ listen [::]:8080; root {home}; }} }}"
        )
    daemon("nginx", server.namespace, f"nginx -e stderr -c {home}/nginx.conf")
    sh(f"cd {home}; runuser -u postgres -- initdb -N -A trust pg; echo 'host all all ::/0 trust' >>pg/pg_hba.conf")
    as_postgres = "setpriv --reuid postgres --regid postgres --clear-groups"
    daemon("postgres", server.namespace, f"{as_postgres} postgres -D {home}/pg -h * -k {home} -c fsync=off")
    wait("postgres", lambda: "accepting" in sh(f"pg_isready -h {server.address}", client.namespace, check=False))
    sh(f"pgbench -h {server.address} -U postgres -i -q postgres", client.namespace)


def services(lab, _):
    client, server = lab.clients[0], lab.servers[0]
    start_servers(client, server)

    def pgbench(clients):
        command = f"pgbench -h {server.address} -U postgres -n -S -c {clients} -j {min(clients, 2)} -T {SECONDS} postgres"
        return float(re.search(r"tps = ([\d.]+)", sh(command, client.namespace))[1])

    def wrk(connections, path, more=""):
        said = sh(f"wrk -t2 -d{SECONDS} -c{connections} {more} http://[{server.address}]:8080/{path}", client.namespace)
        if "Non-2xx" in said or "Socket errors" in said:
            raise SystemExit(said)
        return float(re.search(r"Requests/sec: +([\d.]+)", said)[1])

    def udp(rate):
        sink = lab.probe("sink", server.namespace, SECONDS + 0.1)
        lab.probe("flood", client.namespace, server.address, rate, SECONDS, ready=False).wait()
        return int(sink.stdout.readline()) / SECONDS

    loads = {
        "pgbench1": lambda: pgbench(1),
        "pgbench16": lambda: pgbench(16),
        "http_600B": lambda: wrk(64, "small"),
        "http_new": lambda: wrk(16, "small", "--header 'Connection: close'"),
        "http_100KB": lambda: wrk(16, "large"),
        "udp_20k": lambda: udp(20000),
        "udp_flood": lambda: udp(0),
    }
    for name, load in loads.items():
        if re.search(lab.options.only, name):
            before, began = busy_seconds(), time.monotonic()
            rate = load()
            cores = (busy_seconds() - before) / (time.monotonic() - began)
            lab.result[name] = dict(per_s=round(rate), cores=round(cores, 2))
