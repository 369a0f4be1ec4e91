# The thaw of a task that sends without pause stopped its host's other tasks

**Found by** an independent test of the packet path, as `thaw-of-a-sender-stops-its-hosts-other-tasks`. [The fix for a thaw's overflow](thaw-overflows-the-device.md) brought it, and no release has it.

**How it showed.** A program that floods UDP, and is sent 100,000 datagrams a second, was moved. Another task on its target waited 7.3 s, against 66 ms before that fix.

**Cause.** After every 256 waiting packets of any kind, the thaw read the device until it was empty, or for 4 MiB. This device was never empty, and all lanes wait for a thaw.

**Fix.** Only TCP's data counts. Each such segment pays for three reads, and the whole thaw reads at most 16 MiB.

**Tests.** `TestAThawReadsNoMoreThanItsSegmentsPayFor` failed before. The script's bystander now waits 47 ms.

**Cost.** A program that answers each request with over two packets can overflow its device at a thaw again, once thousands of requests have waited.
