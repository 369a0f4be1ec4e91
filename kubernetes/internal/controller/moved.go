package controller

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	admissionv1 "k8s.io/api/admissionregistration/v1"
	corev1 "k8s.io/api/core/v1"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/log"

	"perch.example/perch/internal/base/wait"
	"perch.example/perch/kubernetes/api"
)

// What the webhook for owners is asked about fails while no controller runs. So this file gives that webhook a condition,
// by which the API server asks only about the UIDs that pods have left, or are leaving.

const (
	ownersWebhook, movedCondition = "owners.perch.example", "has-moved"
	// maxListed keeps the condition within CEL's 100,000 characters. Past it, shorter prefixes match other pods too.
	maxListed = 90_000
	// relistEvery is how soon a pod that has gone, or has failed to move, leaves the list.
	relistEvery = 10 * time.Second
)

// uidPrefix also keeps what a user has written in the annotation out of the expression.
var uidPrefix = regexp.MustCompile(`^[0-9a-f]{8}`)

// namesOneOf returns an expression that holds for an object that has, or had, one of the UIDs as an owner.
func namesOneOf(uids []string) string {
	var prefixes []string
	for _, uid := range uids {
		if prefix := uidPrefix.FindString(uid); prefix != "" {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.Sort(prefixes)
	for length := 8; ; length-- {
		for i := range prefixes {
			prefixes[i] = prefixes[i][:length]
		}
		if prefixes = slices.Compact(prefixes); len(prefixes)*(length+1) <= maxListed {
			return fmt.Sprintf("[object, oldObject].exists(x, x != null && x.?metadata.?ownerReferences.orValue([]).exists(o, "+
				"o.kind == 'Pod' && size(o.uid) >= %d && '%s'.contains(o.uid.substring(0, %[1]d))))",
				length, strings.Join(prefixes, " "))
		}
	}
}

// listMoved brings the condition up to date. A move calls it before its pod leaves a record.
func (c *Controller) listMoved(ctx context.Context) error {
	c.listing.Lock()
	defer c.listing.Unlock()
	var config admissionv1.MutatingWebhookConfiguration
	if err := c.api.Get(ctx, kube.ObjectKey{Name: webhookName}, &config); err != nil {
		return kube.IgnoreNotFound(err)
	}
	var moves api.PodMoveList
	var pods corev1.PodList
	if err := errors.Join(c.api.List(ctx, &moves), c.cache.List(ctx, &pods, kube.UnsafeDisableDeepCopy)); err != nil {
		return err
	}
	var left []string
	for _, m := range moves.Items {
		if m.Status.Phase != api.Failed {
			left = append(left, string(m.Spec.UID), string(m.Status.From.UID))
		}
	}
	for i := range pods.Items {
		p := &pods.Items[i]
		left = append(left, slices.DeleteFunc(uids(p), func(uid string) bool { return uid == string(p.UID) })...)
		if mayOwnForItsPod(p) { // The cache may not show it among its pod's UIDs yet.
			left = append(left, string(p.UID))
		}
	}
	wanted := admissionv1.MatchCondition{Name: movedCondition, Expression: namesOneOf(left)}
	for i := range config.Webhooks {
		if hook := &config.Webhooks[i]; hook.Name == ownersWebhook && !slices.Contains(hook.MatchConditions, wanted) {
			hook.MatchConditions = append(slices.DeleteFunc(hook.MatchConditions, func(old admissionv1.MatchCondition) bool { return old.Name == wanted.Name }), wanted)
			return c.api.Update(ctx, &config)
		}
	}
	return nil
}

func (c *Controller) keepListingMoved(ctx context.Context) error {
	for more := true; more; more = wait.For(ctx, relistEvery) {
		if err := c.listMoved(ctx); err != nil {
			log.FromContext(ctx).Error(err, "cannot tell the API server which pods have moved; still trying")
		}
	}
	return nil
}
