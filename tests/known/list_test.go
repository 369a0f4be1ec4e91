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

var update = flag.Bool("update", false, "rewrite the pages that are generated from open.yaml and causes.yaml")

const root = "../.."

type kind struct{ name, heading string }

// kinds are worst first.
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
		if len(b.Scripts)+len(b.Stock)+len(b.Tests) == 0 {
			t.Errorf("%s has no test", b.Name)
		}
		for _, script := range b.Scripts {
			if scripts[script] == "" {
				t.Errorf("%s: testdata has no executable script %s", b.Name, script)
			}
		}
		for _, test := range b.Stock {
			if _, err := os.Stat(filepath.Join(root, "tests/stock/open", test)); err != nil {
				t.Errorf("%s: %v", b.Name, err)
			}
		}
		for _, test := range b.Tests {
			if !exists(t, test) {
				t.Errorf("%s: %s has no %s", b.Name, test.Package, test.Name)
			}
		}
	}
}

func bullets(bugs []buglist.Bug, kind string) (lines []string) {
	for _, b := range bugs {
		if b.Kind == kind {
			lines = append(lines, "- "+strings.Join(strings.Fields(b.Text), " ")+"\n")
		}
	}
	return lines
}

// readmeSection folds every kind but lost data, which no reader should have to look for.
func readmeSection(bugs []buglist.Bug) string {
	var section strings.Builder
	section.WriteString("\nEach of these open bugs breaks a promise, and [has a test](docs/reference/testing.md#fault-scripts-and-open-bugs) that is expected to fail.\n")
	for i, k := range kinds {
		lines := bullets(bugs, k.name)
		switch {
		case len(lines) == 0:
		case i == 0:
			fmt.Fprintf(&section, "\n### %s\n\n%s", k.heading, strings.Join(lines, ""))
		default:
			fmt.Fprintf(&section, "\n<details><summary>%s (%d)</summary>\n\n%s\n</details>\n", k.heading, len(lines), strings.Join(lines, ""))
		}
	}
	return section.String()
}

// endsWith checks all that follows a heading in a file.
func endsWith(t *testing.T, file, heading, want string) {
	path := filepath.Join(root, file)
	before, got, _ := strings.Cut(read(t, path), heading)
	if *update {
		if err := os.WriteFile(path, []byte(before+heading+want), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("%s differs from open.yaml; run `go test ./tests/known -update` (-want +got):\n%s", file, diff)
	}
}

func TestTheReadmeEndsWithExactlyTheOpenBugs(t *testing.T) {
	endsWith(t, "README.md", "\n## Known issues\n", readmeSection(openBugs(t)))
}
