# A list on several lines was cut to its first

**Found by** an independent test of the operator's tools, after the release.

**How it showed.** `--exclude-rack "$(cat racks)"` sent tasks to an excluded rack, and a gateway kept one of its prefixes.

**Cause.** pflag reads one record of CSV.

**Fix.** Such a value is refused, from a flag, the environment or a file.

**Tests.** `TestAListOnSeveralLinesIsBadUsage`, and the script `list-on-several-lines-is-cut-to-its-first`.

**Cost.** A node whose file has such a list no longer starts.
