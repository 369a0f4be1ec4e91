# An agent that had been given up took a new container

**Found by** an independent test of the CNI plugin.

**How it showed.** An agent was cut off and stated off. A new container was attached with its lost task's address, and the task restarted on a second agent of the machine.
The first agent had bound the container to the old epoch, so the second took it for an old copy and removed its device. Every command exited 0.

**Cause.** An unused attachment belonged to whichever agent had a task with its address.

**Fix.** ADD and `perch run --address` record the task's epoch from the store, and an agent with an older copy leaves the attachment alone. Losing a task raises its epoch, so that
covers an ADD before the restart too. The store is not asked for a task that is arriving, since that would lengthen the freeze.

**Test.** `TestAgentThatWasGivenUpLeavesANewContainerAlone`, which failed without the fix.

**Cost.** One read of the store. If it does not answer in 2 s and an agent on the machine has the task, ADD goes ahead as before, and the container belongs to that agent's copy.

**Left.** That container then loses its device when the copy is fenced (`blind-add-joins-a-given-up-copy`). Refusing such an ADD would cure it, but a mover's `resume` must be able to attach a container without a majority.
So must a runtime that restarts a container during an outage of the store, or its existing mapping would stop forwarding. A machine that reaches no replica cannot tell that outage from having been stated off.
Keeping the container at the fence is no cure either: it has run as the old copy, and would go on as the new one.
Refusing only while the agent hears no router either would pass the script. But it would miss a host that still hears a router, and would keep containers from restarting while the whole control plane is down, which the third release allows.

**Why no fix keeps the promises.** This is argued, and nothing was built. Take a machine that is cut off from everything, and gets an ADD of its task's address. In run A the host is stated off before the ADD, and in run B after it. The cut then ends.
Up to the ADD the machine sees the same in both, and the same as in a run where the control plane is only down. The release says that such an ADD "does not call the store", and mappings must forward without a majority, so it has to succeed and carry packets.
In B the container is then the task's rightful copy, and is given up. The fence must cut it off for good, or a copy that was given up carries on as the restarted one. In A the script wants it kept.
No message passed between the two events, so nothing but two machines' clocks could tell A from B, and a wrong guess brings a given-up copy back. So A must end as B does: the container joins the old copy, and is fenced with it. CHECK then fails.
