package services

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/internal/runtime/pod"
)

// A throttle can make a pod too slow for its probes. To pass those in its place would hide its real failures for the whole
// copy. So this file tells the mover when a probe over the network is waiting, and the throttle pauses as it does for an exec.

// keepNotingProbes runs until ctx ends. It has its own loop, since a slow search must not let the detour's routes lapse.
func keepNotingProbes(ctx context.Context, from kube.Reader) {
	for wait.For(ctx, excuseEvery) {
		var pods corev1.PodList
		if err := from.List(ctx, &pods, kube.UnsafeDisableDeepCopy); err != nil { // FollowMoves meets the same error, and ends.
			continue
		}
		ports, err := leavingPorts(pods.Items, func(networkProbe) bool { return true })
		if err := errors.Join(err, noteProbes(pod.Machine, prober, ports)); err != nil {
			slog.Warn("a throttle may fail a pod's probes", "err", err)
		}
	}
}

// noteProbes marks each sandbox that has a connection from the command to one of its ports.
func noteProbes(sandboxes pod.Sandboxes, command string, ports map[string][]netip.AddrPort) error {
	if len(ports) == 0 {
		return nil
	}
	sockets, err := netlink.SocketDiagTCP(unix.AF_INET6)
	if err != nil {
		return err
	}
	var failed error
	for sandbox, to := range ports {
		probed, err := ownsConnection(sockets, command, to)
		if probed {
			err = sandboxes.NoteProbe(sandbox)
		}
		failed = errors.Join(failed, err)
	}
	return failed
}
