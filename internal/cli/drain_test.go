package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"perch.example/perch/client"
)

func TestAnAbortedDrainDoesNotHideItsLosses(t *testing.T) {
	for lost, want := range map[int]client.Outcome{0: client.Aborted, 10: client.Lost} {
		a, _, _ := newApp("")
		err := a.showDrain(func(func(client.DrainEvent)) (client.Drained, error) {
			return client.Drained{Moved: 3, Lost: lost}, &client.Error{Outcome: client.Aborted, Detail: "it was cancelled"}
		})
		if client.OutcomeOf(err) != want || lost > 0 && !strings.Contains(err.Error(), "3 tasks moved and 10 lost") {
			t.Errorf("with %d lost: %v", lost, err)
		}
	}
}

func TestAPlansNumbersAreDecimal(t *testing.T) {
	read := func(order, limit string) (client.Plan, error) {
		path := filepath.Join(t.TempDir(), "plan.yaml")
		text := "---\n# A note.\n---\nplan:\n  - {address: web, order: " + order + "}\ngroup_limits:\n  db: " + limit
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return readPlan(path)
	}
	if plan, err := read("010", "011"); err != nil || plan.Steps[0].Order != 10 || plan.GroupLimits["db"] != 11 {
		t.Errorf("010 and 011 gave %+v, %v", plan, err)
	}
	for _, c := range [][2]string{{"1.9", "1"}, {`"1"`, "1"}, {"1", "0.5"}, {"1", "0x10"}, {"1", ""}} {
		if _, err := read(c[0], c[1]); err == nil || !strings.Contains(err.Error(), "want a whole number") {
			t.Errorf("an order of %q and a limit of %q gave %v", c[0], c[1], err)
		}
	}
}

func TestAPlanMayBeTheAPIsJSON(t *testing.T) {
	read := func(text string) (client.Plan, error) {
		path := filepath.Join(t.TempDir(), "plan.json")
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		return readPlan(path)
	}
	plan, err := read(`{"groupLimits": {"a\/b": 1}, "plan": [{"address": "db", "to": "\ud83d\udc1f\\/\"", "group": "a\/b"}]}`)
	if err != nil || plan.GroupLimits["a/b"] != 1 || plan.Steps[0].Group != "a/b" || plan.Steps[0].To != "\U0001f41f\\/\"" {
		t.Errorf("it gave %+v, %v", plan, err)
	}
	if _, err := read(`{"groupLimits": {"a": 1}, "group_limits": {"a": 2}}`); err == nil {
		t.Error("both spellings were taken")
	}
}

func TestAnEndlessPlanIsRefused(t *testing.T) {
	if _, err := readPlan("/dev/zero"); err == nil || !strings.Contains(err.Error(), "larger than") {
		t.Errorf("it gave %v", err)
	}
}
