# A freeze outlasted its forecast

**Found by** independent tests at the limits. It is fixed for zombies and watches, and open for the rest.

**How it showed.** A container with 5,000 zombies was forecast 22 ms, and frozen for 27 s on crowded cores. Others froze for seconds with 80,000 watches, or with full send queues.

**Cause.** The forecast did not count those.

**Fix.** A zombie now costs 1 ms, a watch 0.04 ms, and the bytes that wait in TCP connections as much as memory that is copied in the freeze. So by default, about 2,000 zombies or 50,000 watches are refused before any freeze, with a remedy.
The first two prices are low estimates from those scripts, and were not measured on a calm machine.

**Cost.** A check reads each process's list of mappings, each inotify descriptor's watches, and the namespace's table of connections once more. The freeze is unchanged.

**Tests.** `TestAForecastNamesWhatWouldTakeLongest`, `zombies-freeze-a-container-far-beyond-its-forecast` and `many-watches-freeze-a-container-far-beyond-its-forecast`.

## What is left

- **The link's speed.** Bytes are priced at about 4 Gbit/s. With full queues and a link of 1 Gbit/s, the forecast is now 530 ms, and the freeze 4.2 s. Deleted files and a fast writer of files are alike.
- **What begins during the copy,** such as a large child.
- **Families with many libraries,** whose mappings [are not all priced](default-stall-refuses-a-family.md).

The first two need a second forecast at the task's turn, from the speed that the rounds have had and from what each part says that it still owes. That has not been built.
