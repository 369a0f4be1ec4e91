# A backup could not be saved to a mounted bucket

**Found by** playing the scripts that CI leaves out. Release 0.5 has it too.

**How it showed.** Under Debian's rclone 1.60, `perch backup save` ended with "input/output error", and saved nothing.

**Cause.** The empty file that claims the backup's name was created for reading only. That mount creates a file only for a writer.

**Fix.** It is opened for writing.

**Test.** `backup-without-hard-links`, which fails without the fix. It needs rclone and FUSE, so CI does not play it.

**Cost.** None.
