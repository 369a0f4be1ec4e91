# Process 1 of a job's PID and mount namespaces. It gives the job a disk at $TMPDIR, and runs it.
# The first argument says whether the job also gets a /run of its own, and the rest is its command.

# The image lives in a tmpfs that only the loop device holds, so its memory is freed as the namespace ends.
# The option "discard" frees that of deleted files sooner.
own_disk() {
	PATH=$PATH:/usr/sbin:/sbin
	mount -n -t tmpfs -o size=100% tmpfs /run &&
		truncate -s 64G /run/disk &&
		mkfs.ext4 -q -m 0 -O sparse_super2 -E lazy_itable_init,lazy_journal_init,nodiscard,num_backup_sb=0 /run/disk &&
		mount -n -o loop,discard,noinit_itable /run/disk "$TMPDIR" &&
		rmdir "$TMPDIR/lost+found" &&
		chmod 1777 "$TMPDIR" &&
		umount -n -l /run
}

(own_disk) || exit
[ "$1" = false ] || mount -n -t tmpfs -o mode=755 tmpfs /run || exit
shift

# This tells the queue that any exit code from now on is the job's.
echo >&3
exec 3>&-

# The shell stays, so that the job gets signals as usual, and its orphans are reaped.
"$@"
exit $?
