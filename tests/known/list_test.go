package known

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"perch.example/perch/tests/internal/buglist"
)

var update = flag.Bool("update", false, "rewrite the known issues of README.md from open.yaml")

const root = "../.."

type kind struct{ name, heading string }

// kinds are in the README's order, worst first.
var kinds = []kind{
	{"lost data", "Lost data"},
	{"wrong answer", "Wrong answers"},
	{"crash or hang", "Crashes and hangs"},
	{"hole", "Security holes"},
	{"other promise", "Other broken promises"},
}

func read(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(data)
}

func openBugs(t *testing.T) []buglist.Bug {
	t.Helper()
	list, err := buglist.Read(root)
	if err != nil {
		t.Fatal(err)
	}
	return list.Bugs
}

func exists(t *testing.T, e buglist.Test) bool {
	files, err := filepath.Glob(filepath.Join(root, e.Package, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(files, func(file string) bool {
		return strings.Contains(read(t, file), "\nfunc "+e.Name+"(t *testing.T)")
	})
}

func TestEachOpenBugIsDescribedAndHasATest(t *testing.T) {
	scripts, err := buglist.Scripts(root)
	if err != nil {
		t.Fatal(err)
	}
	seen := map[string]bool{}
	for _, b := range openBugs(t) {
		if b.Name == "" || seen[b.Name] {
			t.Errorf("the name %q is empty or taken", b.Name)
		}
		seen[b.Name] = true
		if !slices.ContainsFunc(kinds, func(k kind) bool { return k.name == b.Kind }) {
			t.Errorf("%s: there is no kind %q", b.Name, b.Kind)
		}
		if strings.TrimSpace(b.Text) == "" {
			t.Errorf("%s has no text", b.Name)
		}
		if len(b.Scripts)+len(b.Tests) == 0 {
			t.Errorf("%s has no test", b.Name)
		}
		for _, script := range b.Scripts {
			if scripts[script] == "" {
				t.Errorf("%s: testdata has no executable script %s", b.Name, script)
			}
		}
		for _, test := range b.Tests {
			if !exists(t, test) {
				t.Errorf("%s: %s has no %s", b.Name, test.Package, test.Name)
			}
		}
	}
}

func knownIssues(bugs []buglist.Bug) string {
	var s strings.Builder
	s.WriteString("\nThese bugs are open, worst first. Each breaks a promise above or in the manual, and [has a test](tests/known/open.yaml) that is expected to fail.\n")
	for _, k := range kinds {
		var lines string
		for _, b := range bugs {
			if b.Kind == k.name {
				lines += "- " + strings.Join(strings.Fields(b.Text), " ") + "\n"
			}
		}
		if lines != "" {
			fmt.Fprintf(&s, "\n### %s\n\n%s", k.heading, lines)
		}
	}
	return s.String()
}

func TestTheReadmeEndsWithExactlyTheOpenBugs(t *testing.T) {
	const heading = "\n## Known issues\n"
	path, want := filepath.Join(root, "README.md"), knownIssues(openBugs(t))
	before, got, _ := strings.Cut(read(t, path), heading)
	if *update {
		if err := os.WriteFile(path, []byte(before+heading+want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("the README differs from open.yaml; run `go test ./tests/known -update` (-want +got):\n%s", diff)
	}
}
