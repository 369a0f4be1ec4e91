package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/wait"
)

// These are the node's paths. The standby cannot log to this container, whose output ends with it.
const (
	standbyBinary = "/opt/perch/bin/perch-kubernetes"
	standbyLog    = "/run/perch-runc/standby.log"
)

// keepStandingBy runs the process that passes probes when nothing else does. It is left running when ctx ends.
func keepStandingBy(ctx context.Context, agent string) {
	err := spare.Thread(func() error {
		if err := enterNode(); err != nil {
			return err
		}
		for more := true; more; more = wait.For(ctx, time.Second) {
			slog.Warn("the standby for probes has ended, and is restarted", "err", runStandby(agent), "log", standbyLog)
		}
		return nil
	})
	if err != nil {
		slog.Error("pods will fail their probes while they cannot answer and perch-services is down", "err", err)
	}
}

func runStandby(agent string) error {
	if err := os.MkdirAll(filepath.Dir(standbyLog), 0o700); err != nil {
		return err
	}
	log, err := os.OpenFile(standbyLog, os.O_WRONLY|os.O_CREATE|os.O_TRUNC|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(standbyBinary, "standby", "--cluster", keysDir, "--agent", agent)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	if err := leaveContainer(cmd.Process.Pid); err != nil {
		return errors.Join(fmt.Errorf("take it out of its container's cgroups: %w", err), cmd.Process.Kill(), cmd.Wait())
	}
	return cmd.Wait()
}
