package controller

import (
	"context"
	"fmt"
	"regexp"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/kubernetes/api"
)

// A step that fails is repeated for as long as it takes. This file shows the error meanwhile, at the end of the move's
// message, where kubectl get podmoves and the evictor see it.

const stuckMark = "it cannot go on, and keeps trying: "

// withoutError returns a message as the move's last step left it.
func withoutError(message string) string {
	message, _, stuck := strings.Cut(message, stuckMark)
	if stuck {
		return strings.TrimSuffix(message, "; ")
	}
	return message
}

// numbers matches the ports and times by which one error differs from try to try. Each write would start the next try at once.
var numbers = regexp.MustCompile(`[0-9]+`)

// showError reads the move afresh, since the step that failed may have changed its copy.
func (c *Controller) showError(ctx context.Context, key kube.ObjectKey, failure error) error {
	m := new(api.PodMove)
	if err := c.api.Get(ctx, key, m); err != nil || m.Ended() {
		return kube.IgnoreNotFound(err)
	}
	message := fmt.Sprintf("%s%.900s", stuckMark, failure.Error())
	if earlier := withoutError(m.Status.Message); earlier != "" {
		message = earlier + "; " + message
	}
	if numbers.ReplaceAllString(message, "") == numbers.ReplaceAllString(m.Status.Message, "") {
		return nil
	}
	m.Status.Message = message
	if err := c.api.Status().Update(ctx, m); err != nil {
		return err
	}
	p := &corev1.Pod{ObjectMeta: metav1.ObjectMeta{Namespace: m.Namespace, Name: m.Name, UID: m.Spec.UID}}
	c.events.Eventf(p, m, corev1.EventTypeWarning, "MoveStuck", "Move", "%.1000s", message)
	return nil
}
