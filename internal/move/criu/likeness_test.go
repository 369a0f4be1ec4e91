package criu

import (
	"errors"
	"os"
	"slices"
	"testing"
)

func TestATargetMustBeAlikeInWhatATaskNeeds(t *testing.T) {
	for _, l := range likenesses {
		values, err := l.offered()
		if errors.Is(err, errUnknown) {
			continue
		}
		for _, value := range append(must(values, err), "another") {
			var wanted error
			if value == "another" {
				wanted = l.lack
			}
			rest, err := CheckProcessor(append(encodeFeatures(features(), hashFeature(l.name), hashFeature(value)), "files"...))
			if !errors.Is(err, wanted) || string(rest) != "files" {
				t.Errorf("a need for the %s %q gives %v, and the rest is %q", l.name, value, err, rest)
			}
		}
	}
}

func TestOnlyATaskWithARingNeedsItsLayout(t *testing.T) {
	for hasRings, wanted := range map[bool][]string{false: nil, true: must(ringLayout())} {
		if got := must(neededRingLayout([]Tree{{Root: os.Getpid(), hasRings: hasRings}}, false)); !slices.Equal(got, wanted) {
			t.Errorf("with rings %v it needs %q", hasRings, got)
		}
	}
}

func TestEachProfileOfALabelIsNamed(t *testing.T) {
	got := profilesIn("unconfined\nrunc (unconfined)\na b//child (enforce)\nc//&unconfined//&d (mixed)\n")
	if !slices.Equal(got, []string{"runc", "a b//child", "c", "d"}) {
		t.Errorf("they are %q", got)
	}
}
