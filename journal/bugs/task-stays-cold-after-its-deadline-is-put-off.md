# A task stayed cold after its deadline was put off

**Found by** an independent reading of the drains' code, and then shown in the driver's rig.

**How it showed.** A deadline sent a task cold, and the target refused it before the stop. The operator put the deadline off by an hour. The task was restarted all the same, with no live try.

**Cause.** A failed cold move marks its task as one whose live moves have failed. That is untrue of a task that only lacked time.

**Fix.** From cluster version 0.8, lifting a deadline or putting it off by over 5 s clears that mark. A task that really cannot move live goes cold again by the usual rules.

**Not changed.** A cold move that is open at that moment goes on, as the API says of every update. The leader cannot tell whether its stop has just begun, and to take it back then would restart the task and leave it on its host.
If that move fails, the mark is set again, until `perch drains resume`.

**Cost.** Each such update gives a task three more cold tries.

**Test.** `TestATaskIsTriedLiveAgainOnceItsDeadlineIsPutOff`.
