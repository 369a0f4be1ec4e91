//go:build faults

package faults

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/tests/internal/binary"
	"perch.example/perch/tests/internal/buglist"
)

var (
	chosen = flag.String("scripts", "ci", "the scripts to play: ci, containers, guards, open, fixed, all, or names with commas between them")
	perch  = flag.String("perch", "", "the absolute path of the binary to play them on (default: a build of this checkout)")
)

const (
	root        = "../.."
	scriptLimit = 20 * time.Minute
	// coresEach are a script's own, since a starved machine breaks the 2 s bound by itself.
	coresEach = 4
)

// A script's exit codes. Any other means that it has shown nothing.
const (
	holds = 0
	fails = 1
)

func TestMain(m *testing.M) { os.Exit(binary.Main(m)) }

// TestScripts expects the scripts of open bugs to fail, and all others to hold. Scripts depend on timing, so an open
// bug's that holds is only reported. Any that shows nothing fails the test.
func TestScripts(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the scripts need root")
	}
	list, err := buglist.Read(root)
	if err != nil {
		t.Fatal(err)
	}
	bugOf := map[string]string{}
	for _, script := range list.BeyondAssumptions {
		bugOf[script] = script
	}
	for _, b := range list.Bugs {
		for _, script := range b.Scripts {
			bugOf[script] = b.Name
		}
	}
	checkout, err := filepath.Abs(root)
	if err != nil {
		t.Fatal(err)
	}
	paths, err := buglist.Scripts(checkout)
	if err != nil {
		t.Fatal(err)
	}
	names := slices.Sorted(maps.Keys(paths))
	switch *chosen {
	case "all":
	case "open", "fixed":
		names = slices.DeleteFunc(names, func(name string) bool { return (bugOf[name] != "") != (*chosen == "open") })
	case "ci", "containers", "guards":
		listed, err := os.ReadFile(*chosen + ".txt")
		if err != nil {
			t.Fatal(err)
		}
		names = strings.Fields(string(listed))
	default:
		names = strings.Split(*chosen, ",")
	}

	var wg sync.WaitGroup
	free := coreSets(t)
	sets := len(free)
	for _, name := range names {
		needed, err := setsNeeded(paths[name])
		if err != nil {
			t.Errorf("the script %s: %v", name, err)
			continue
		}
		taken := make([]string, min(needed, sets))
		for i := range taken {
			taken[i] = <-free
		}
		wg.Go(func() {
			defer func() {
				for _, cores := range taken {
					free <- cores
				}
			}()
			t.Run(name, func(t *testing.T) {
				if needed > sets {
					t.Skipf("it needs %d cores", needed*coresEach)
				}
				code, output := play(t, checkout, paths[name], strings.Join(taken, ","))
				last := output[strings.LastIndexByte(output, '\n')+1:]
				switch bug := bugOf[name]; {
				case bug == "" && code == holds:
					t.Log(last)
				case bug == "":
					t.Errorf("exit %d, from a script of no open bug:\n%s", code, output)
				case code == fails:
					t.Logf("the open bug %s shows, as expected: %s", bug, last)
				case code == holds:
					t.Skipf("UNEXPECTED PASS: the open bug %s did not show: %s", bug, last)
				default:
					t.Errorf("exit %d, so the script of the open bug %s has shown nothing:\n%s", code, bug, output)
				}
			})
		})
	}
	wg.Wait()
}

var coresInHeader = regexp.MustCompile(`(?m)^#.* It needs (\d+) cores\.`)

// setsNeeded returns how many sets of cores a script asks for.
func setsNeeded(script string) (int, error) {
	text, err := os.ReadFile(script)
	match := coresInHeader.FindSubmatch(text)
	if match == nil {
		return 1, err
	}
	cores, err := strconv.Atoi(string(match[1]))
	return (cores + coresEach - 1) / coresEach, err
}

// coreSets divides the cores that this process may use into lists for taskset.
func coreSets(t *testing.T) chan string {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		t.Fatal(err)
	}
	var cores []string
	for core := 0; len(cores) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	sets := make(chan string, len(cores))
	for set := range slices.Chunk(cores, coresEach) {
		if len(set) == coresEach || len(sets) == 0 {
			sets <- strings.Join(set, ",")
		}
	}
	return sets
}

// play runs a script in a PID namespace, so that every process of it ends with it, however it ends.
func play(t *testing.T, checkout, script, cores string) (code int, output string) {
	// t.TempDir is too long for the sockets that go under it, and closed to the scripts' other users.
	tmp, err := os.MkdirTemp("", "known")
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(tmp) //nolint:errcheck // A leftover says nothing of the bug.
	if err := os.Chmod(tmp, 0o1777); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), scriptLimit)
	defer cancel()
	// The shell stays as process 1, so that the script gets signals as usual.
	cmd := exec.CommandContext(ctx, "taskset", "-c", cores, "unshare", "--pid", "--fork", "--mount-proc", "--kill-child",
		"sh", "-c", `"$@"; exit $?`, "sh", script, cmp.Or(*perch, binary.Path))
	cmd.Dir = checkout
	cmd.Env = append(cmd.Environ(), "TMPDIR="+tmp, "PERCH_SOURCE="+checkout,
		"OLD_BACKUPS="+cmp.Or(os.Getenv("OLD_BACKUPS"), filepath.Join(os.TempDir(), "perch-old-backups")))
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	cmd.WaitDelay = 2 * time.Second
	out, err := cmd.CombinedOutput()
	output = strings.TrimSpace(string(out))
	switch {
	case ctx.Err() != nil:
		return -1, output + "\nout of time"
	case cmd.ProcessState == nil || strings.HasPrefix(output, "unshare: "): // its exit code of 1 is no verdict
		return -1, fmt.Sprintf("%s\n%v", output, err)
	}
	return cmd.ProcessState.ExitCode(), output
}
