package cni

import (
	"perch.example/perch/internal/net/netns"
	"perch.example/perch/internal/runtime/pod"
	"perch.example/perch/internal/runtime/transit"
)

// admitPod fails for a Kubernetes pod that has left this node. If the pod is a twin, it tells perch-runc, and returns what it waits for.
func (c *call) admitPod() (*pod.Arrival, error) {
	for _, uid := range c.argument("K8S_POD_UID") {
		if _, err := transit.Machine.AdmitPod(uid); err != nil {
			return nil, err
		} else if err := netns.ForbidMultipath(c.args.Netns); err != nil { // since a pod may not set that sysctl
			return nil, err
		}
	}
	text, twin := c.config.RuntimeConfig.Annotations[pod.ArrivalKey]
	if !twin {
		return nil, nil
	}
	arrival, err := pod.ParseArrival(text)
	if err != nil {
		return nil, err
	}
	return arrival, pod.Machine.Expect(c.args.ContainerID, arrival)
}
