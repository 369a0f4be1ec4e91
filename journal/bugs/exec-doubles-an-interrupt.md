# A command of `perch exec` gets Ctrl-C twice

**Found by** an independent test of upgrades. It is open.

**How it shows.** A tool that takes a second interrupt for an order to quit at once skips its clean end. The quit key is passed on in the same way.

**Cause.** The terminal signals both processes, and Perch passes its own on. `os/signal` does not say who sent one.

**Rejected on paper.** Passing none on in the terminal's foreground would drop a script's `kill -INT`.

**Test.** `exec-doubles-an-interrupt`.
