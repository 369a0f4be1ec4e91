package scripts

import (
	"testing"

	"perch.example/perch/tests/internal/queue"
)

func TestAScriptIsJudgedByItsExitCodeAndItsBug(t *testing.T) {
	const crowded = "HOLDS: refused: the machine had reached fs.fanotify.max_user_groups"
	for _, c := range []struct {
		script Script
		code   int
		output string
		want   queue.Outcome
	}{
		{Script{}, 0, "", queue.Passed},
		{Script{}, 1, "", queue.Failed},
		{Script{}, 2, "", queue.Failed},
		{Script{Bug: "open"}, 0, "", queue.Skipped},
		{Script{Bug: "open"}, 1, "", queue.Passed},
		{Script{Bug: "open"}, 2, "", queue.Failed},
		{Script{}, 0, crowded, queue.Failed},
		{Script{Text: "# Takes every fanotify group."}, 0, crowded, queue.Passed},
	} {
		if got := c.script.judge(c.code, c.output); got.Outcome != c.want {
			t.Errorf("%+v exits %d with %q: the verdict is %+v, want %s", c.script, c.code, c.output, got, c.want)
		}
	}
}
