# The repeat of a refusal had another detail

**Found by** `holds-json-model-under-faults`, which failed once: a repeated `SwitchOff` had the same outcome and reason, and another detail.

**Which was wrong.** The product. The API promises that a repeat "gives the first answer", and the detail is the only part that names the host at fault.

**Cause.** The leader refuses a few requests by what only it knows. Here a host that the state called unreachable answered the leader's last search, which takes an agent that returns within that second. So the script seldom meets it.
The log then kept only a placeholder with the reason, and a repeat got "this request has been refused already". Every refusal of the leader's had this fault.

**Fix.** From cluster version 0.7 the log has a `Decline`, which stores the whole refusal under the request's own identity. The first answer is that stored outcome too. A replica of 0.6 can read no such command, so until the upgrade is finished the placeholder stays.

**Test.** `TestTheLeadersFinalRefusalOutlastsItsCauseAndItsLeader` now compares the two answers whole. It fails without the fix.
