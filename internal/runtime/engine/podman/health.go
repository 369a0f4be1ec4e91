package podman

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"perch.example/perch/internal/runtime/transit"
	"perch.example/perch/internal/runtime/wrapper"
)

type healthcheck struct {
	Test     []string
	Interval time.Duration
	Retries  int
}

// scheduleHealthcheck makes the timer that Podman makes at a start, and not at a restore. It has the container's id for
// its name, so Podman removes it when the container stops. Without systemd, Podman schedules no checks either.
func (e Engine) scheduleHealthcheck(ctx context.Context, id string) error {
	if booted, _ := os.Stat("/run/systemd/system"); booted == nil || os.Getenv("DISABLE_HC_SYSTEMD") == "true" {
		return nil
	}
	found, err := inspect[container](ctx, e, "container", id)
	if err != nil {
		return err
	}
	check := found[0].Config.Healthcheck
	if check.Interval <= 0 || len(check.Test) == 0 || check.Test[0] == "NONE" {
		return nil
	}
	podman, err := exec.LookPath("podman")
	if err != nil {
		return err
	}
	timers, err := systemd(ctx, "systemctl", "list-units", "--plain", "--full", "--no-legend", id+"*.timer")
	if err == nil && len(timers) == 0 {
		_, err = systemd(ctx, "systemd-run", "--unit="+id, "--on-active=1ms", "--on-unit-inactive="+check.Interval.String(),
			"--timer-property=AccuracySec=1s", "--setenv=PATH="+os.Getenv("PATH"), podman, "healthcheck", "run", id)
	}
	return err
}

func systemd(ctx context.Context, tool string, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, tool, args...)
	cmd.Stderr = &complaint
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("schedule a health check: %s: %w: %.400s", tool, err, bytes.TrimSpace(complaint.Bytes()))
	}
	return bytes.TrimSpace(out), nil
}

// healthLog returns the file in which Podman keeps a container's latest checks.
func (e Engine) healthLog(ctx context.Context, c container) (string, error) {
	if filepath.IsAbs(c.Config.HealthLogDestination) { // or else the setting is a word, or this Podman has none
		return filepath.Join(c.Config.HealthLogDestination, c.ID+"-healthcheck.log"), nil
	}
	runRoot, err := e.survey(ctx, "info", "--format", "{{.Store.RunRoot}}/{{.Store.GraphDriverName}}-containers")
	if err != nil {
		return "", err
	}
	return filepath.Join(string(bytes.TrimSpace(runRoot)), c.ID, "healthcheck.log"), nil
}

// watchHealth lets perch-runc recognise the signals of the checks that a cold move's stop is about to fail.
func (e Engine) watchHealth(ctx context.Context, c container) error {
	if action := c.Config.HealthcheckOnFailureAction; action == "" || action == "none" {
		return nil
	}
	log, err := e.healthLog(ctx, c)
	if err != nil {
		return err
	}
	record, err := wrapper.Find(transit.Ref{Engine: transit.Podman, ID: c.ID})
	if err != nil {
		return err
	}
	return record.WatchHealth(wrapper.HealthWatch{Log: log, Retries: c.Config.Healthcheck.Retries, Since: time.Now()})
}

// forgetFailures ends the streak of failed health checks that a cold move's stop has caused. Podman keeps it through a start,
// so the next failure, which a server that is starting usually has, would count as the last one allowed.
func (e Engine) forgetFailures(ctx context.Context, c container) error {
	if c.State.Health.FailingStreak == 0 {
		return nil
	}
	path, err := e.healthLog(ctx, c)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var health map[string]any
	if err := json.Unmarshal(text, &health); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	health["FailingStreak"] = 0
	if text, err = json.Marshal(health); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", text, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
