# Sourced first. The machines a and b have different host names, and each has only its own in /etc/hosts, as Debian's installer leaves it.
for library in lib apart files-rig runtimes-rig; do . "${PERCH_SOURCE:?a checkout}/tests/faults/testdata/$library.sh"; done
declare -A NAMED=()
for m in a b; do
	unshare --uts sh -c "hostname web-${m}1; : >named-$m; exec sleep 9999" & NAMED[$m]=$!
	within 5 test -e "named-$m" || die "the name of $m"
done
enter() { enter_apart "$1"; [ -z "${NAMED[$1]:-}" ] || ENTER+=(--uts="/proc/${NAMED[$1]}/ns/uts"); }
cluster c; apart a b
for m in a b; do own_etc $m; printf '127.0.0.1 localhost\n127.0.1.1 web-%s1\n10.0.0.1 db\n' $m >hosts; on $m cp hosts /etc/hosts || die "the hosts of $m"; done
