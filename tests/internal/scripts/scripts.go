// Package scripts turns the fault scripts into jobs for the queue, and judges them by the list of open bugs.
package scripts

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"perch.example/perch/tests/internal/buglist"
	"perch.example/perch/tests/internal/queue"
)

// limit ends a script whose own limit has failed. The slowest take about a quarter of an hour.
const limit = 20 * time.Minute

// A script's exit codes. Any other means that it has shown nothing.
const (
	holds = 0
	fails = 1
)

// A Script plays a fault on real processes.
type Script struct {
	Name string
	// Text is the script's source.
	Text string
	// Bug names the open bug that the script is expected to show, if any.
	Bug string
	// Cores is what the script's header asks for, or 0.
	Cores int

	checkout, path string
}

var coresInHeader = regexp.MustCompile(`(?m)^#.* It needs (\d+) cores\.`)

// Choose returns scripts of the checkout at an absolute path. The choice is one of the lists ci, containers and guards,
// or open, fixed or all, or names with commas between them.
func Choose(checkout, choice string) ([]Script, error) {
	bugOf, err := openBugs(checkout)
	if err != nil {
		return nil, err
	}
	paths, err := buglist.Scripts(checkout)
	if err != nil {
		return nil, err
	}
	names := slices.Sorted(maps.Keys(paths))
	switch choice {
	case "all":
	case "open", "fixed":
		names = slices.DeleteFunc(names, func(name string) bool { return (bugOf[name] != "") != (choice == "open") })
	case "ci", "containers", "guards":
		listed, err := os.ReadFile(filepath.Join(checkout, "tests/faults", choice+".txt"))
		if err != nil {
			return nil, err
		}
		names = strings.Fields(string(listed))
	default:
		names = strings.Split(choice, ",")
	}

	var chosen []Script
	for _, name := range names {
		if paths[name] == "" {
			return nil, fmt.Errorf("%q is no executable script in tests/faults/testdata or tests/known/testdata", name)
		}
		text, err := os.ReadFile(paths[name])
		if err != nil {
			return nil, err
		}
		s := Script{Name: name, Text: string(text), Bug: bugOf[name], checkout: checkout, path: paths[name]}
		if match := coresInHeader.FindStringSubmatch(s.Text); match != nil {
			if s.Cores, err = strconv.Atoi(match[1]); err != nil {
				return nil, fmt.Errorf("the script %s: %w", name, err)
			}
		}
		chosen = append(chosen, s)
	}
	return chosen, nil
}

// openBugs returns the bug that each script is expected to show.
func openBugs(checkout string) (map[string]string, error) {
	list, err := buglist.Read(checkout)
	if err != nil {
		return nil, err
	}
	bugOf := map[string]string{}
	for _, b := range list.Bugs {
		for _, script := range b.Scripts {
			bugOf[script] = b.Name
		}
	}
	return bugOf, nil
}

// OldBackups returns the directory that make-old-backups fills.
func OldBackups() string {
	return cmp.Or(os.Getenv("OLD_BACKUPS"), filepath.Join(os.TempDir(), "perch-old-backups"))
}

// Job returns a job that plays the script on a binary, with a set of cores to itself or as many as it asks for.
// It skips if the queue has fewer cores than that.
func (s Script) Job(perch string, cores int) *queue.Job {
	if s.Cores > cores {
		skip := queue.Verdict{Outcome: queue.Skipped, Note: fmt.Sprintf("it needs %d cores", s.Cores)}
		return &queue.Job{Name: s.Name, Command: []string{"true"}, Need: queue.Light, Judge: func(int, string) queue.Verdict { return skip }}
	}
	return &queue.Job{
		Name:      s.Name,
		Command:   []string{s.path, perch},
		Dir:       s.checkout,
		Env:       []string{"PERCH_SOURCE=" + s.checkout, "PERCH_RUN_USER=root", "OLD_BACKUPS=" + OldBackups()},
		Need:      queue.Alone(max(s.Cores, queue.CoresPerSet)),
		Isolation: queue.OwnDiskAndRun,
		Limit:     limit,
		Judge:     s.judge,
	}
}

// judge expects the scripts of open bugs to fail, and all others to hold. Scripts depend on timing, so an open bug's
// that holds is only reported. Any that shows nothing has failed.
func (s Script) judge(code int, output string) queue.Verdict {
	last := output[strings.LastIndexByte(output, '\n')+1:]
	switch {
	// Many scripts accept a refusal, which would prove nothing if other jobs had taken all of the machine's groups.
	case strings.Contains(output, "fs.fanotify.max_user_groups") && !strings.Contains(s.Text, "fanotify"):
		return queue.Verdict{Outcome: queue.Failed, Note: "the machine ran out of fanotify groups, so the script has shown nothing"}
	case s.Bug == "" && code == holds:
		return queue.Verdict{Outcome: queue.Passed, Note: last}
	case s.Bug == "":
		return queue.Verdict{Outcome: queue.Failed, Note: fmt.Sprintf("exit %d, from a script of no open bug", code)}
	case code == fails:
		return queue.Verdict{Outcome: queue.Passed, Note: fmt.Sprintf("the open bug %s shows, as expected: %s", s.Bug, last)}
	case code == holds:
		return queue.Verdict{Outcome: queue.Skipped, Note: fmt.Sprintf("UNEXPECTED PASS: the open bug %s did not show: %s", s.Bug, last)}
	}
	return queue.Verdict{Outcome: queue.Failed, Note: fmt.Sprintf("exit %d, so the script of the open bug %s has shown nothing", code, s.Bug)}
}
