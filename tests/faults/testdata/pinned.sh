# Sourced after lib.sh and apart.sh by the scripts on cold moves.

mkdir pinned # a move sends all of a directory in which its program writes
cat >pinned/pinned.py <<'END'
# pinned.py NAME [SECONDS_TO_STOP [PEER]]: counts requests on port 7, and saves the count on its machine's disk at SIGUSR1. Its System V
# semaphore keeps it from moving live, unless LIVE is set. It lacks SO_REUSEADDR, and closes first. NAME.lives is its shared log.
import ctypes, os, signal, socket, sys, time
name, rest = sys.argv[1], sys.argv[2:]
saved = "/var/lib/" + name
def log(*words):
    with open(name + ".lives", "a") as f: print(*words, file=f)
def stop(*_):
    log("stopping"); time.sleep(float(rest[0]) if rest else 0)
    if rest[1:]:
        c = socket.create_connection((rest[1], 7)); c.sendall(b"heard"); log(c.recv(5).decode())
    with open(saved, "w") as f: f.write(str(count))
    log("stopped"); os._exit(0)
count = int(open(saved).read()) if os.path.exists(saved) else 0
if not os.environ.get("LIVE"): ctypes.CDLL(None).semget(0, 1, 0o1600)
held = b"x" * (int(os.environ.get("MIB", 0)) << 20)
signal.signal(signal.SIGUSR1, stop)
s = socket.socket(socket.AF_INET6); s.bind(("::", 7)); s.listen()
log("started")
while True:
    c = s.accept()[0]; count += 1
    mask = os.umask(0); os.umask(mask)
    c.sendall(f"{count} {os.environ.get('MARK')} {mask:o} {os.sysconf('SC_OPEN_MAX')}".encode()); c.close()
END
# pinned NAME HOST "FLAGS" [ARG...]: starts it.
pinned() {
	spawn "$1" "$2" env -C pinned "$PERCH" run --namespace-dir "/run/$2/perch" --name "$1" --stop-signal USR1 $3 -- "${PROBE[0]}" pinned.py "$1" "${@:4}"
	within 10 lived "$1" started || die "task $1"
}
lives() { echo $(cat "pinned/$1.lives"); }
lived() { [ "$(lives "$1")" = "$2" ]; }
# count HOST NAME: asks from that host.
count() { task "$1" "${PROBE[0]}" -c 'import socket, sys; print(socket.create_connection((sys.argv[1], 7), 5).makefile().read())' "$(field "$2" address)"; }
wrong=()
# expect WHAT GOT PATTERN
expect() { [[ $2 == $3 ]] || wrong+=("$1: '$2', not '$3';"); }
judge() { verdict "${wrong[*]:-$1}" is "${#wrong[@]} == 0"; }
