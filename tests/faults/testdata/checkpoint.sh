# Sourced after apart.sh by the scripts in which a host dies just as a move's target has restored the task.

# On a machine that has /run/hold, CRIU restores only once that file has gone. Podman only asks for its version.
mkdir bin; cat >bin/criu <<END
#!/bin/sh
case " \$* " in *" restore "* | *" swrk "*) while [ -e /run/hold ] && ! grep -qx podman /proc/\$PPID/comm; do sleep 0.05; done ;; esac
exec $(command -v criu) "\$@"
END
chmod +x bin/criu; PATH=$T/bin:$PATH

# lose ADDRESS HOST: moves a task from a to b, and kills that host's agent while b's "restored" waits in a's socket. It sets $KEEPER.
lose() {
	on b touch /run/hold
	spawn move op "$PERCH" move "$1" --to b
	within 20 has_images || die "the restore: $(cat move.log)"
	count_sent; within 20 has_sent 15 || die "the state's last part" # the source then polls
	kill -STOP "${PID[a]}"; unrule b; local before=$(saved); on b rm /run/hold
	within 20 has_saved "$before" && ready b >&2 || die "the target's word"
	stop "$2"; KEEPER=b
	[ "$2" = a ] || { kill -CONT "${PID[a]}"; KEEPER=a; within 20 has_released || die "the release"; }
	perch host off "$2" >/dev/null || die "host off"
	wait "${PID[move]}"
	[ "$(field "$1" state)" = lost ] || die "the task is not lost: $(cat move.log)"
}
has_images() { compgen -G '/proc/[0-9]*/root/run/b/perch/criu/scratch/images/*/images/sockets.json'; }
count_sent() { rule b output "ip daddr $(ip_of a) udp dport 7420 counter"; }
has_sent() { is "$(on b nft list table ip field | grep -oP 'packets \K\d+') >= $1"; }
saved() { on b sh -c 'cksum $(find /run/b/perch -name state)'; }
has_saved() { [ "$(saved)" != "$1" ]; }
has_released() { is "$(metric a 'perch_.*freeze.*_count') > 0"; }

restart_agent() { stop "$1"; agent "$1" --mover criu --task-log-dir "$T/out-$1"; await_ready "$1"; }
