package cli

import (
	"strings"
	"testing"
)

func TestBlankAndRepeatedFlagsAreBadUsage(t *testing.T) {
	t.Setenv("PERCH_HOME", t.TempDir())
	t.Setenv("PERCH_CLUSTER", "")
	for line, want := range map[string]string{
		"drain --rack a --rack b":                  "one value",
		"cordon --rack a --rack=b":                 "one value",
		"--cluster a status --cluster b":           "one value",
		"task list --state lost --state running":   "one value",
		"store init --data-dir a --data-dir b":     "one value",
		"drain h --exclude-rack= --exclude-rack r": "--exclude-rack cannot be empty",
		"drain h --to a,,b":                        "--to cannot be empty",
		"keys add --only=":                         "--only cannot be empty",
		"host --listen 192.0.2.1:1 --rack=":        "--rack cannot be empty",
	} {
		a, _, stderr := newApp("")
		if code := a.run(t.Context(), strings.Fields(line)); code != exitUsage || !strings.Contains(stderr.String(), want) {
			t.Errorf("perch %s: exit %d, %s", line, code, stderr)
		}
	}
}

func TestListsAddUp(t *testing.T) {
	t.Setenv("PERCH_HOME", t.TempDir())
	t.Setenv("PERCH_CLUSTER", "")
	a, _, stderr := newApp("")
	if code := a.run(t.Context(), strings.Fields("drain h --to a --to b,c --json --json")); code != exitFailed || !strings.Contains(stderr.String(), "perch up") {
		t.Errorf("exit %d, %s", code, stderr)
	}
}

func TestAListOnSeveralLinesIsBadUsage(t *testing.T) {
	a, _, stderr := newApp("")
	if code := a.run(t.Context(), []string{"drain", "h", "--exclude-rack", "a\nb"}); code != exitUsage || !strings.Contains(stderr.String(), "one line") {
		t.Errorf("it exits %d: %s", code, stderr)
	}
}
