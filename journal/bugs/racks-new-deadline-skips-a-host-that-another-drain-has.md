# A rack's new deadline skipped a host that another drain had

**Found by** an independent test of the core, in 0.7.

**How it showed.** `drains update --deadline` succeeded on a rack's drain, though an earlier drain had one of its hosts. That host's tasks never went cold: `racks-new-deadline-skips-a-host-that-another-drain-has`.

**Cause.** An update was refused only if it would have had no effect on any host.

**Fix.** A deadline or `--allow-cold` is refused, with the other drain's id, until that drain has one that ends no later. At first any deadline would do, as a second test found: `racks-new-deadline-skips-a-host-with-a-later-one`. The rule needs edition 6, and cost nothing.

**Test.** `TestADeadlineThatWouldMissAHostIsRefused` fails without the fix.
