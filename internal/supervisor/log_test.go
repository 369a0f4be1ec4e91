package supervisor

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestALogFollowsItsRotation(t *testing.T) {
	log, now := &taskLog{path: t.TempDir() + "/log"}, time.Now()
	out, err := os.Create(log.path)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Close()
	write := func(text string, after time.Duration) error {
		now = now.Add(after)
		log.follow(now, int(out.Fd()))
		_, err := out.WriteString(text)
		return err
	}
	if err := errors.Join(
		write("a", 0), os.Rename(log.path, log.path+".1"), write("b", time.Hour), os.WriteFile(log.path, nil, 0o600), write("c", 0),
		os.Rename(log.path, log.path+".2"), write("d", time.Hour), write("e", rotationTime), write("f", 0), os.Remove(log.path), write("g", 0),
	); err != nil {
		t.Fatal(err)
	}
	for suffix, want := range map[string]string{".1": "ab", ".2": "cd", "": "g"} {
		if got, err := os.ReadFile(log.path + suffix); string(got) != want {
			t.Errorf("log%s has %q (%v), want %q", suffix, got, err, want)
		}
	}
}
