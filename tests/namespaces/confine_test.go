package namespaces

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"perch.example/perch/tests/internal/binary"
)

// abilities prints which of some things a program can do, each time that a file appears. It reads no key.
func (s *site) abilities(again string) string {
	nodes := strconv.Itoa(os.Getpid())
	for _, n := range s.Nodes() {
		nodes += " " + strconv.Itoa(n.PID())
	}
	for _, lesser := range []string{"setpriv --bounding-set -all", "unshare --user"} {
		p := s.start(exec.Command("sh", "-c", "exec "+lesser+" sh -c 'echo ready; exec sleep 3600'"))
		s.prints(p, "ready")
		nodes += " " + strconv.Itoa(p.Process.Pid)
	}
	// It looks into the cluster's nodes, this test, two processes with less than it has, itself, its supervisor and perch run, and not the machine's other processes.
	return fmt.Sprintf(`keys=%s/keys.yaml again=%s
		can() { what=$1; shift; if "$@" >/dev/null 2>&1; then printf "$what "; fi; }
		while :; do
			can keys sh -c ": <$keys"
			can proc sh -c "for p in %s $$ $PPID $(cut -d ' ' -f 4 /proc/$PPID/stat); do (: </proc/\$p/root$keys) && exit; done; false"
			can mount unshare --mount true
			can enter nsenter --net=/proc/self/ns/net true
			can link ip link set lo up
			can sysctl sh -c "echo 99 >/proc/sys/net/core/somaxconn"
			can write sh -c "mkdir -p $again.d && touch $again.written && ln -f $again.written $again.d/"
			can user setpriv --reuid 65534 --regid 65534 --clear-groups true
			echo .
			until [ -e $again ]; do sleep 0.01; done; rm $again
		done`, s.home.ClusterDir(), again, nodes)
}

const confined = "link sysctl write user .\n"

func TestAProgramHasTheKeysOnlyIfItIsPrivileged(t *testing.T) {
	for name, newSite := range map[string]func(*testing.T) *site{
		"fixed":   func(t *testing.T) *site { t.Parallel(); return newSite(t, "", 0) },
		"movable": newMovableSite,
	} {
		t.Run(name, func(t *testing.T) {
			need(t, "ip", "setpriv", "unshare")
			s := newSite(t)
			for flag, want := range map[string]string{"--privileged=false": confined, "--privileged": "keys proc mount enter " + confined} {
				p := s.perchRun(0, flag, "sh", "-c", s.abilities(filepath.Join(t.TempDir(), "again")))
				if s.prints(p, "."); p.stdout.String() != want {
					t.Errorf("with %s it can use %q, want %q", flag, p.stdout.String(), want)
				}
			}
			inside := exec.Command(binary.Path, "run", "--cluster", ".", "--namespace-dir", s.machines[0].Dir(), "true")
			inside.Dir = s.home.ClusterDir()
			p := s.start(inside)
			if s.exits(p, 1); !strings.Contains(p.stderr.String(), "holds keys") {
				t.Errorf("from among the keys, it said %q", p.stderr.String())
			}
		})
	}
}

func TestAProgramIsNobodyUnlessItsUserIsNamed(t *testing.T) {
	t.Parallel()
	need(t)
	s := newSite(t, "", 0)
	const program = `echo $(grep -E '^(Uid|Gid|CapEff|NoNewPrivs)' /proc/self/status | cut -f2-) $(id -G) $USER $(ulimit -Sn)`
	run := func(flags ...string) *process {
		cmd := s.runCommand(0, append(flags, "sh", "-c", program)...)
		return s.start(exec.Command("sh", append([]string{"-c", `unset PERCH_RUN_USER; ulimit -Sn 777; exec "$@"`, "-"}, cmd.Args...)...))
	}
	expect := func(flag, want string) {
		t.Helper()
		p := run(flag)
		if s.exits(p, 0); p.stdout.String() != want {
			t.Errorf("with %s it is %q, want %q", flag, p.stdout.String(), want)
		}
	}
	const named = "54321 54321 54321 54321 7 7 7 7 0000000000002400 1 7 54321 777\n"
	expect("--", strings.Repeat("65534 ", 8)+"0000000000002400 1 65534 nobody 777\n")
	expect("--user=54321:7", named)
	for _, bad := range []string{"no-such-user", "4294967295", "1:4294967295", "1:", ":1"} {
		s.exits(run("--user="+bad), 2)
	}
	s.check(os.Mkdir(filepath.Join(s.machines[0].Dir(), "criu"), 0o700)) // so that programs can move
	expect("--user=54321:7", named)
}

func TestCRIUKeepsAProgramConfinedOrPrivileged(t *testing.T) {
	need(t, "ip", "setpriv", "unshare")
	s := newCRIUSite(t, 0, 1)
	for flag, want := range map[string]string{"--privileged=false": confined, "--privileged": "keys proc mount enter " + confined} {
		again := filepath.Join(t.TempDir(), "again")
		p := s.perchRun(0, flag, "sh", "-c", s.abilities(again))
		s.prints(p, ".")
		_, task := s.steps()
		s.move(task.ID, 1)
		s.exits(p, 0)
		s.check(os.WriteFile(again, nil, 0o600))
		if s.logged(task.ID, "."); s.output(task.ID) != want {
			t.Errorf("with %s it can use %q after a move, want %q", flag, s.output(task.ID), want)
		}
	}
}

func TestOtherMountsDoNotShowTheKeys(t *testing.T) {
	need(t, "unshare", "mount")
	for name, newSite := range map[string]func(*testing.T) *site{
		"fixed":   func(t *testing.T) *site { t.Parallel(); return newSite(t, "", 0) },
		"movable": newMovableSite,
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			bystander := s.start(exec.Command("unshare", "--user", "sh", "-c", "echo ready; exec sleep 3600"))
			s.prints(bystander, "ready")
			const program = `for f in "$0/an image/${1##*/}" "$0/proc/$2/root$1"; do (: <"$f/keys.yaml") 2>&- && printf "yes " || printf "no "; done
				[ $3 = --privileged ] || { read -r self _ <"$0/proc/self/stat" && [ $self = $$ ]; } || echo "and it is not in that procfs"`
			for flag, want := range map[string]string{"--privileged=false": "no no ", "--privileged": "yes yes "} {
				p := s.start(exec.Command("unshare", "--mount", "sh", "-ec",
					`mkdir "$0/an image" "$0/proc"; mount --bind "${1%/*}" "$0/an image"; mount -t proc proc "$0/proc"
					exec "$3" run --cluster "$1" --namespace-dir "$4" "$5" sh -c "$6" "$0" "$1" "$2" "$5"`,
					t.TempDir(), s.home.ClusterDir(), strconv.Itoa(bystander.Process.Pid), binary.Path, s.machines[0].Dir(), flag, program))
				if s.exits(p, 0); p.stdout.String() != want {
					t.Errorf("with %s it opens the keys by a bind mount and by another procfs: %q, want %q", flag, p.stdout.String(), want)
				}
			}
		})
	}
}

func TestAJailsProcStaysRestricted(t *testing.T) {
	need(t, "unshare", "mount")
	s := newMovableSite(t)
	const program = `[ -e $0/a/self ] || echo empty; [ ! -e $0/a/sys ] || echo whole; [ ! -w $0/a/self/comm ] || echo writable; cat $0/b/version`
	p := s.start(exec.Command("unshare", "--mount", "sh", "-ec",
		`mkdir $0/a $0/b; mount -t proc -o ro,subset=pid proc $0/a; mount -t proc proc $0/b; mount --bind /dev/null $0/b/version
		exec "$1" run --cluster "$2" --namespace-dir "$3" sh -c "$4" $0`, t.TempDir(), binary.Path, s.home.ClusterDir(), s.machines[0].Dir(), program))
	if s.exits(p, 0); p.stdout.String() != "" {
		t.Errorf("the program printed %q", p.stdout.String())
	}
}
