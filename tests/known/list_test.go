package known

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"perch.example/perch/internal/base/yamlfile"
)

var update = flag.Bool("update", false, "rewrite the README's known issues from open.yaml")

const root = "../.."

type bug struct {
	Name      string      `yaml:"name"`
	Kind      string      `yaml:"kind"`
	Readme    string      `yaml:"readme"`
	CI        []string    `yaml:"ci"`
	OnRequest []string    `yaml:"on_request"`
	Tests     []exactTest `yaml:"tests"`
}

type exactTest struct {
	Package string `yaml:"package"`
	Name    string `yaml:"name"`
}

func (b bug) scripts() []string { return slices.Concat(b.CI, b.OnRequest) }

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

func openBugs(t *testing.T) []bug {
	t.Helper()
	var list struct {
		Bugs []bug `yaml:"bugs"`
	}
	if err := yamlfile.Decode([]byte(read(t, "open.yaml")), &list); err != nil {
		t.Fatalf("open.yaml: %v", err)
	}
	return list.Bugs
}

// allScripts names the programs in testdata that give a verdict.
func allScripts(t *testing.T) (names []string) {
	t.Helper()
	entries, err := os.ReadDir("testdata")
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			t.Fatal(err)
		}
		if info.Mode().IsRegular() && info.Mode()&0o100 != 0 && entry.Name() != "make-old-backups" {
			names = append(names, entry.Name())
		}
	}
	return names
}

func (e exactTest) exists(t *testing.T) bool {
	files, err := filepath.Glob(filepath.Join(root, e.Package, "*_test.go"))
	if err != nil {
		t.Fatal(err)
	}
	return slices.ContainsFunc(files, func(file string) bool {
		return strings.Contains(read(t, file), "\nfunc "+e.Name+"(t *testing.T)")
	})
}

func TestEachOpenBugIsDescribedAndHasATest(t *testing.T) {
	scripts, seen := allScripts(t), map[string]bool{}
	for _, b := range openBugs(t) {
		if b.Name == "" || seen[b.Name] {
			t.Errorf("the name %q is empty or taken", b.Name)
		}
		seen[b.Name] = true
		if !slices.ContainsFunc(kinds, func(k kind) bool { return k.name == b.Kind }) {
			t.Errorf("%s: there is no kind %q", b.Name, b.Kind)
		}
		if strings.TrimSpace(b.Readme) == "" {
			t.Errorf("%s has no line for the README", b.Name)
		}
		if len(b.scripts())+len(b.Tests) == 0 {
			t.Errorf("%s has no test", b.Name)
		}
		for _, script := range b.scripts() {
			if !slices.Contains(scripts, script) {
				t.Errorf("%s: testdata has no executable script %s", b.Name, script)
			}
		}
		for _, test := range b.Tests {
			if !test.exists(t) {
				t.Errorf("%s: %s has no %s", b.Name, test.Package, test.Name)
			}
		}
	}
}

// knownIssues returns the README's section, which is left out while no bug is open.
func knownIssues(bugs []bug) string {
	if len(bugs) == 0 {
		return ""
	}
	var s strings.Builder
	s.WriteString("## Known issues\n\nThese bugs are open, worst first. [Each has a test](tests/known/open.yaml) that is expected to fail.\n\n")
	for _, k := range kinds {
		var lines string
		for _, b := range bugs {
			if b.Kind == k.name {
				lines += "- " + strings.Join(strings.Fields(b.Readme), " ") + "\n"
			}
		}
		if lines != "" {
			fmt.Fprintf(&s, "### %s\n\n%s\n", k.heading, lines)
		}
	}
	return s.String()
}

// section matches all that lies between the README's limits and its table of pages.
var section = regexp.MustCompile(`(?ms)(^## Known issues\n.*?)?^## Documentation\n`)

func TestTheREADMEGivesExactlyTheOpenBugs(t *testing.T) {
	path := filepath.Join(root, "README.md")
	got := read(t, path)
	if !section.MatchString(got) {
		t.Fatal(`the README has no section "Documentation", before which the known issues go`)
	}
	want := section.ReplaceAllLiteralString(got, knownIssues(openBugs(t))+"## Documentation\n")
	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if diff := cmp.Diff(want, got); diff != "" {
		t.Errorf("the README differs from open.yaml; run `go test ./tests/known -update` (-want +got):\n%s", diff)
	}
}
