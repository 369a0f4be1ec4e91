# A move changed a program's host name

**Found by** an independent test of programs' moves.

**How it showed.** A program of `perch run` kept its records under its host name, as MariaDB and RabbitMQ do. After a move, live or cold, it looked under the target's (`move-changes-a-programs-host-name`).

**Cause.** A program's supervisor shared its machine's UTS namespace.

**Fix.** A supervisor has a UTS namespace of its own. The source's mover reads the host and domain names, and adds them to the program's recipe. The target's supervisor takes them.

The name alone would have broken programs that look it up, since often only its own machine's `/etc/hosts` has it. So the lines with that name go along. If the target's file lacks the name, the program gets a private copy with those lines added.

**Cost.** At first that copy [went stale](moved-program-reads-a-stale-hosts-file.md), and [had a limit](large-hosts-file-refuses-every-program.md). No program that can move sees its machine being renamed. A move to a host of 0.7 still changes the name.

**Tests.** That script, `moved-program-cannot-look-its-host-name-up` and `TestOnlyTheEntriesOfTheHostsNameAreTaken`.
