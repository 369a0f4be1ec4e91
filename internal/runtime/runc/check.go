package runc

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
)

// Warnings names what would keep this machine's containers from moving, if it has a runc.
func Warnings(ctx context.Context) (warnings []string) {
	if _, err := exec.LookPath(Default.Path); err != nil {
		return nil
	}
	var major, minor int
	version, err := Default.Client().Version(ctx)
	if _, unread := fmt.Sscanf(version.Runc, "%d.%d", &major, &minor); err == nil && unread == nil && slices.Compare([]int{major, minor}, []int{1, 1}) < 0 {
		warnings = append(warnings, fmt.Sprintf("runc is version %s, and moving containers needs 1.1 or later", version.Runc))
	}
	if _, err := exec.LookPath("tar"); err != nil {
		warnings = append(warnings, "tar is not installed, and CRIU needs it for a container's tmpfs mounts")
	}
	return warnings
}
