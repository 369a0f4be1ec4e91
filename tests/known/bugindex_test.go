package known

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"

	"perch.example/perch/internal/base/yamlfile"
)

const (
	labelsFile = "tests/known/causes.yaml"
	indexFile  = "journal/bugs-by-cause.md"
)

// A cause is one section of the index. Its label is what causes.yaml calls it.
type cause struct{ label, heading, meaning string }

var causes = []cause{
	{"guess", "A guess stood for a fact", "A sign was taken for what it usually means, or a failure to look was taken for absence."},
	{"missed-case", "A rule missed a case", "The rule was right, but one caller, one kind of task or one order of events did not go through it."},
	{"not-carried", "A move left state behind", "The copy lacked something that the source had, or had it in another form."},
	{"side-effect", "A move disturbed its task", "The move's own work, such as a stop, a probe or a second copy, was noticed by the task or its neighbours."},
	{"platform", "The platform behaved otherwise than assumed", "Linux, CRIU, a runtime, Kubernetes or a library does something that the code did not expect."},
	{"race", "Two things happened at once", "A decision rested on something that changed before the decision was acted on."},
	{"half-done", "A process ended halfway", "Work was left unfinished, or a fact was kept only in the memory of a process that died."},
	{"lost-history", "The store had lost history", "After a restore, a vouch or the return of an old disk, the store's record and the fleet disagreed."},
	{"partial-view", "A node knew only part", "A node that was cut off, paused or behind acted on what it had heard, or others took its word for the whole."},
	{"releases", "Two releases met", "An older process, format or rule was still in use during or after an upgrade."},
	{"limit", "Something had no bound, or reached one", "Work, memory or disk grew with the load, or a limit was too small for ordinary use."},
	{"timer", "A timer or a retry was wrong", "A timeout, a back-off or a pace did not suit the delay that it met."},
	{"interface", "Input, a message or a page misled", "Input was taken in another meaning, or a message, the package or the manual said something untrue."},
	{"test", "A test was wrong", "A test or a checker raised a false alarm, or excused too much."},
	{"several", "Several causes, or none found", "The entry collects unrelated bugs, or its cause was never traced."},
	{"", "Not labelled yet", "These entries have no line in the list of labels."},
}

// The index has no totals, so that two commits that each add an entry merge into an index that is still current.
const indexIntroduction = `# Bugs by cause

This page lists every entry of [bugs/](bugs), fixed or open, under its main cause. [Known issues](../README.md#known-issues) lists those that are open.

The causes are **model-labelled**: a model read each entry's title and the start of its account of the cause, and chose one label. Nobody has checked them, and many entries would fit a second.

The page is generated. To label a new entry, add a line to [causes.yaml](../tests/known/causes.yaml), and run ` + "`go test ./tests/known -update`" + `.

| Cause | Label |
|---|---|
`

// A journalEntry is one file of journal/bugs.
type journalEntry struct{ name, title, label string }

func journalEntries(t *testing.T) []journalEntry {
	t.Helper()
	var labels map[string]string
	if err := yamlfile.Decode([]byte(read(t, filepath.Join(root, labelsFile))), &labels); err != nil {
		t.Fatalf("%s: %v", labelsFile, err)
	}
	files, err := filepath.Glob(filepath.Join(root, "journal/bugs/*.md"))
	if err != nil {
		t.Fatal(err)
	}
	var entries []journalEntry
	for _, file := range files {
		name := strings.TrimSuffix(filepath.Base(file), ".md")
		label := labels[name]
		delete(labels, name)
		if !slices.ContainsFunc(causes, func(c cause) bool { return c.label == label }) {
			t.Errorf("%s gives %s the label %q, which is not in the table at the top of %s", labelsFile, name, label, indexFile)
		}
		firstLine, _, _ := strings.Cut(read(t, file), "\n")
		entries = append(entries, journalEntry{name: name, title: strings.TrimPrefix(firstLine, "# "), label: label})
	}
	for name := range labels {
		t.Errorf("%s labels %s, which is not in journal/bugs", labelsFile, name)
	}
	return entries
}

func indexPage(entries []journalEntry) string {
	var contents, sections strings.Builder
	anchor := strings.NewReplacer(" ", "-", ",", "")
	for _, c := range causes {
		if c.label != "" {
			fmt.Fprintf(&contents, "| [%s](#%s) | `%s` |\n", c.heading, anchor.Replace(strings.ToLower(c.heading)), c.label)
		}
		var links strings.Builder
		for _, entry := range entries {
			if entry.label == c.label {
				fmt.Fprintf(&links, "- [%s](bugs/%s.md)\n", entry.title, entry.name)
			}
		}
		if links.Len() > 0 {
			fmt.Fprintf(&sections, "\n## %s\n\n%s\n\n%s", c.heading, c.meaning, links.String())
		}
	}
	return indexIntroduction + contents.String() + sections.String()
}

func TestTheIndexOfBugsByCauseIsCurrent(t *testing.T) {
	path, want := filepath.Join(root, indexFile), indexPage(journalEntries(t))
	if *update {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
		return
	}
	if diff := cmp.Diff(want, read(t, path)); diff != "" {
		t.Errorf("%s is out of date. Label any new entry in %s, and run `go test ./tests/known -update` (-want +got):\n%s", indexFile, labelsFile, diff)
	}
}
