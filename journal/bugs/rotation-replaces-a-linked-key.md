# A rotation replaced a linked key with a plain file

**Found by** an independent test of the operator's tools. The release has it.

**How it showed.** `ca.key` was a symbolic link into a guarded volume. After the authority was replaced, its only live key lay in the cluster's directory, and the guarded copy was dead.

**Cause.** `replace` wrote the new file beside the link, and renamed it over the link.

**Fix.** It follows the link first, and writes, renames and syncs where the file lies. All of the directory's files go through it.

**Test.** `TestALinkedFileIsRewrittenWhereItLies`, and the script `rotation-replaces-a-linked-key`.

**Cost.** A link into a read-only place now fails the command, where it used to be replaced. No other cure was tried.
