package main

import (
	"slices"
	"testing"

	"perch.example/perch/tests/internal/queue"
)

func TestGoTestsAreJudgedByTheirVerdicts(t *testing.T) {
	const a, b = "--- PASS: TestA (0.00s)\n", "--- PASS: TestB (0.00s)\n"
	for name, c := range map[string]struct {
		code   int
		output string
		want   queue.Outcome
	}{
		"both pass":                    {0, a + b, queue.Passed},
		"output has no end of line":    {0, a + "noise" + b, queue.Passed},
		"one never ran":                {0, a, queue.Failed},
		"only a subtest has a verdict": {0, a + "    --- PASS: TestB/x (0.00s)\n", queue.Failed},
		"the binary fails afterwards":  {66, a + b, queue.Failed},
		"one skips":                    {0, a + "--- SKIP: TestB (0.00s)\n", queue.Failed},
		"a subtest skips":              {0, a + b + "    --- SKIP: TestB/x (0.00s)\n", queue.Failed},
		"one that may skip does":       {0, "--- SKIP: TestA (0.00s)\n" + b, queue.Passed},
	} {
		got := judgeGoTests(c.code, c.output, []string{"TestA", "TestB"}, func(test string) bool { return test == "TestA" })
		if got.Outcome != c.want {
			t.Errorf("%s: the verdict is %+v, want %s", name, got, c.want)
		}
	}
}

func TestAnAuditThatPanicsIsNotInconclusive(t *testing.T) {
	if got := judgeAudit(2, "panic: oops"); got.Outcome != queue.Failed {
		t.Errorf("a panic gives %+v", got)
	}
	if got := judgeAudit(2, "starved\nVerdict: inconclusive\nThe record is kept"); got.Outcome != queue.Skipped {
		t.Errorf("a starved audit gives %+v", got)
	}
}

func TestJobsAreChosenByTheirNames(t *testing.T) {
	for _, c := range []struct {
		pattern, name string
		has, mayHave  bool
	}{
		{"tests", "tests:tests/e2e:TestJSON", true, true},
		{"tests:tests/e2e:TestJSON", "tests:tests/e2e", false, true},
		{"tests:internal/*", "tests:internal/move/criu", true, true},
		{"*:link-bounce", "faults:link-bounce", true, true},
		{"kubernetes", "kubernetes-drain", false, false},
		{"tests:addr", "race:addr", false, false},
	} {
		chosen := choice{c.pattern}
		if chosen.has(c.name) != c.has || chosen.mayHave(c.name) != c.mayHave {
			t.Errorf("%q has %q: %v, and may have it: %v", c.pattern, c.name, chosen.has(c.name), chosen.mayHave(c.name))
		}
	}
	if err := (choice{"tests:adr"}).checkAllFound([]string{"tests:addr"}); err == nil {
		t.Error("a misspelt name passes")
	}
}

func TestASkipIsExcusedOnlyWhereTheProcessorLacksTheFlag(t *testing.T) {
	const text = "# A comment\nTestAnywhere\nTestKinds/tiles amx_tile\nTestKinds/keys ospke\n"
	excused, err := parseExcuses(text, []string{"fpu", "ospke"})
	if err != nil {
		t.Fatal(err)
	}
	for test, want := range map[string]bool{"TestAnywhere": true, "TestKinds/tiles": true, "TestKinds/keys": false, "TestKinds": false} {
		if got := excused.MatchString(test); got != want {
			t.Errorf("%s is excused: %v", test, got)
		}
	}
}

func TestEachTestIsDealtToOneShard(t *testing.T) {
	tests := []string{"a", "b", "c", "d", "e"}
	for count := 1; count < 8; count++ {
		shards := deal(tests, count)
		all := slices.Sorted(slices.Values(slices.Concat(shards...)))
		if !slices.Equal(all, tests) || slices.ContainsFunc(shards, func(shard []string) bool { return len(shard) == 0 }) {
			t.Errorf("%d shards have %q", count, shards)
		}
	}
}
