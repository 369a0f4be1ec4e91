package controller

import (
	"context"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/client"
)

// A new machine may take a deleted Node's name before the controller has retired the old host. The store keeps that name for the
// old machine while it has tasks, so the new node never gets ready. This file tells such a Node from the one that the host was.

// nodeTagPrefix begins the word of a roster's value that stands for the UID of the last Node that had the host's IP address.
const nodeTagPrefix = "node-"

// nodeTag is short, since the roster has one for each node. Two UIDs with one tag only leave the old host to its operator.
func nodeTag(node *corev1.Node) string {
	return fmt.Sprintf("%s%08x", nodeTagPrefix, crc32.ChecksumIEEE([]byte(node.UID)))
}

// latestTag returns the tag to keep in the place of a roster's value. node is nil if none has the host's name.
func latestTag(value string, node *corev1.Node, h client.Host) string {
	if node != nil && hasAddressOf(node, h) {
		return nodeTag(node)
	}
	for word := range strings.FieldsSeq(value) {
		if strings.HasPrefix(word, nodeTagPrefix) {
			return word
		}
	}
	return ""
}

func hasAddressOf(node *corev1.Node, h client.Host) bool {
	ip := h.Locator.AddrPort().Addr().String()
	return slices.ContainsFunc(node.Status.Addresses, func(a corev1.NodeAddress) bool { return a.Address == ip })
}

// isSuccessor reports whether a Node is another than the one with the tag, and is at another address than the host.
func isSuccessor(node *corev1.Node, tag string, h client.Host) bool {
	return tag != "" && tag != nodeTag(node) && len(node.Status.Addresses) > 0 && !hasAddressOf(node, h)
}

// runsContainer reports whether a pod's kubelet last said so. A new machine's kubelet soon says that the old one's have ended.
func runsContainer(p *corev1.Pod) bool {
	runs := func(s corev1.ContainerStatus) bool { return s.State.Running != nil }
	return slices.ContainsFunc(p.Status.ContainerStatuses, runs) || slices.ContainsFunc(p.Status.InitContainerStatuses, runs)
}

// giveWay switches a silent host off for its successor, whose agent then takes the name.
func (c *Controller) giveWay(ctx context.Context, h client.Host, tag string, ofPods podTasks) error {
	if !h.Unreachable || h.State == client.HostOff {
		return nil
	}
	node := new(corev1.Node)
	if err := c.api.Get(ctx, kube.ObjectKey{Name: h.Name}, node); err != nil { // The cache may be behind.
		return kube.IgnoreNotFound(err)
	}
	if !isSuccessor(node, tag, h) {
		return nil
	}
	isOff, err := c.switchOffUnwanted(ctx, h, ofPods)
	if !isOff {
		return err
	}
	log.FromContext(ctx).Info("switched off the host of a node that another machine has replaced", "node", h.Name, "tasks", h.Tasks)
	return c.deleteLost(ctx, ofPods)
}
