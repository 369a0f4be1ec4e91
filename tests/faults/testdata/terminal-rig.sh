# Sourced after files-rig.sh by the scripts that type at an operator's shell.

# at_terminal PYTHON: runs that on a, beside an interactive bash in which $x is `perch exec` for the task at $ADDRESS.
# It has say(KEYS, PATTERN), which types and returns the output up to a match, and move(), which takes the task to b.
at_terminal() {
	x="$PERCH exec --namespace-dir /run/a/perch $ADDRESS --" on a "${PROBE[0]}" -c 'import os, pty, re, select, signal, subprocess, sys
pid, terminal = pty.fork()
if not pid:
    for s in signal.SIGINT, signal.SIGQUIT: signal.signal(s, signal.SIG_DFL)
    os.execvpe("bash", ["bash", "--norc"], os.environ | {"PS1": "outer> ", "TERM": "xterm", "HISTFILE": ""})
def say(keys, pattern="outer> "):
    os.write(terminal, keys.encode()); out = ""
    while not re.search(pattern, out):
        if not select.select([terminal], [], [], 15)[0]: sys.exit(f"no {pattern} in {out!r}")
        out += os.read(terminal, 1 << 16).decode()
    return out
def move(): subprocess.run([sys.argv[1], "move", sys.argv[2], "--to", "b"], check=True, stdout=2)
say("")
'"$1" "$PERCH" "$ADDRESS"
}
