package criu

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
)

var update = flag.Bool("update", false, "rewrite the table in docs/reference/kernels.md")

func TestTheManualSaysWhatEachKernelGives(t *testing.T) {
	const path, head = "../../../docs/reference/kernels.md", "| Linux | Gives | Before that |\n|---|---|---|\n"
	var rows strings.Builder
	for _, f := range kernelFeatures {
		fmt.Fprintf(&rows, "| %v | %s | %s%s. |\n", f.since, f.gives, strings.ToUpper(f.without[:1]), f.without[1:])
	}
	page := string(must(os.ReadFile(path)))
	before, rest, _ := strings.Cut(page, head)
	_, after, _ := strings.Cut(rest, "\n\n")
	wanted := before + head + rows.String() + "\n" + after
	if *update {
		if err := os.WriteFile(path, []byte(wanted), 0o644); err != nil {
			t.Fatal(err)
		}
	} else if page != wanted {
		t.Error("the table is out of date; run this test with -update")
	}
}

func TestAHostIsToldWhatItsKernelMakesSlow(t *testing.T) {
	for running, wanted := range map[release]string{
		{6, 1}: "all its memory", {6, 8}: "CRIU carries every task", {6, 12}: "", newestTried: "", {newestTried.major + 1, 0}: "knows none after",
	} {
		if got := strings.Join(kernelWarnings(running), "\n"); !strings.Contains(got, wanted) || (got == "") != (wanted == "") {
			t.Errorf("Linux %v gives %q", running, got)
		}
	}
}
