package podman

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"time"
)

type healthcheck struct {
	Test     []string
	Interval time.Duration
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
