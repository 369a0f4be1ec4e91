# The last checkpoint

## The problem

One host's death in mid-move lost a task, although the other host had all of its state. `source-dies-before-its-release` showed it: the target discarded a whole, restored copy.
The other way round, a source destroyed its copy at the release, while its target might already be dead, or about to fail in `resume`. For a container with files, that was the only good copy.

The survivor may not simply run the task. A source thaws without asking anyone, and a target runs as soon as it is released. So the dead host may have acknowledged work that the survivor's copy lacks.

## Options

| Option | Result |
|---|---|
| Run the survivor's copy at once | Rejected. Streams would go on from an old state, and nobody would be told. |
| Put the store inside the freeze | Rejected. A lost majority would leave tasks frozen, and a target can still die just after its permission. |
| Ask routers: the source thaws on any one's word, and the target runs on the word of all | Prototyped, and rejected. In 4,500 seeds it saved 42 tasks beside 12,777 lost, and in 2 a healthy task stayed frozen for over 2 s. |
| Have the source ask again after "restored", and abort if the target is silent | Only reasoned. It adds a round trip to every freeze, and the second answer can be in flight as well. |
| Keep the copy, and let the scheduler decide | Chosen. It adds nothing to the freeze, and saves the state but not the connections. |

So a target's death before the release never costs the state. If its "restored" had not left, the move aborts. If that was in flight, the source cannot tell the case from one in which
the target ran, so the task is lost with a checkpoint.

## The design

- **The word that closes the move says whether there is a checkpoint.** A later report would be simpler. But in between, the task would read as lost with nothing kept, and a scheduler would restart it afresh,
  or switch its host off. So a failed `resume` no longer closes the move by itself: the store first asks the other host. That move stays open while the other host is silent.
- **The source ends its copy on the target's word**, with the commit as a fallback. A drain holds commits back for up to a second, and a store without a majority for ever. "Running" used to be sent before
  `resume` had ended, and now says whether it has. The cost is one datagram, and the source's memory for the length of one `resume`.
- **A checkpoint is resumed in place.** Restoring it afresh would need its images, which are streamed and not kept. It may be resumed under a cordon, since the commonest keeper is a host that is being drained.
  That drain then moves it.
- **TCP is reset with `SOCK_DESTROY`**, or by injected resets on a kernel without it. Leaving the sockets is not safe: TCP has no epochs, so the copy could send other bytes under numbers that the dead host had used.
- **A restore relearns checkpoints from hosts' accounts.** One is dropped if the task runs elsewhere, or if a later life is known.
- **A restored store keeps the source's copy until the target says that it runs the task.** It used to drop it on the target's account, one order too early. The move is gone by then, so no report of it
  can come. The leader asks the target instead, which works in any order of rejoining and after any number of restores. Holding back the target's acknowledgement was simpler, but a hung `resume` would have
  blocked all its later orders.
- **A source that has been told that its target is gone ignores that target.** Its next word lists a checkpoint, so a late "running" must not end it. The agent saves this.
- **A release that nobody remembers leaves a checkpoint.** That takes two restores, with the source's memory lost between them. The target's copy may not run by itself, since the source may have thawed.
  It was feared to be dropped, but a script of that story showed that it is kept.

## What the tests found

The simulation fails when a host ends a whole copy that has the task's latest state, unless the scheduler asked. Its scheduler resumes most checkpoints.
The assertion fires with the source's rule removed, with the target's, and with the one for accounts. At first it missed the source's, since a copy that ended just before the release was sent never counted as whole.

The audit and the checker took a source's `ErrMoved` as the sign of a release. That now comes later or never, so they go by a freeze that no thaw followed.

The assertion first fired on the simulation's own wrapper of guests, which hid the new methods and so switched the rule off.

Seed 1871 and two biased seeds then left a drain open after healing. It rightly waited for a checkpoint, but its waits were found from the tasks mapped to its hosts, and a lost task is mapped nowhere.
So it gave no reason and raised no alert. It now lists `checkpoint`, and the simulation's operator resumes only those that a drain names, so a silent wait still fails.

In seed 3960 the store listed a checkpoint that no host had. A late "running", which is now ignored, ended it just before the order to keep it. The host noted the failure, but took the move's abort, which comes next, for the store's answer.
That report now stands until the store strikes the checkpoint off.

A wrong guess: that CRIU's start at the target shows that the state has arrived. It starts while the move prepares, so under load the scripts killed the source before its dump. They now wait for the last image.
