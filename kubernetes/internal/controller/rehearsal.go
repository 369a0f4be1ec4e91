package controller

import (
	"context"
	"fmt"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	kube "sigs.k8s.io/controller-runtime/pkg/client"

	"perch.example/perch/kubernetes/api"
)

// Once the task is in the twin there is no way back, and a write that the API server refuses would strand the pod and
// hold its owner for good. No list of grants can rule that out, since owners are of any kind and clusters have their own
// admission rules. So this file makes the handover's writes as dry runs, before the freeze.

// clearForFreeze lets the copying begin if the handover would work.
func (m *move) clearForFreeze(ctx context.Context) error {
	late := time.Since(waitingSince(m.to)) > m.StartTimeout
	if !m.held(ctx) {
		m.Status.Message, m.again = notHeldMessage, poll
		if late {
			m.giveUp(notHeldMessage)
		}
		return nil
	}
	switch err := m.rehearse(ctx); {
	case err == nil:
		m.enter(api.Moving, "")
	case refused(err) || late && !apierrors.IsConflict(err):
		m.giveUp("its handover would be refused: " + err.Error())
	default:
		return err
	}
	return nil
}

// rehearse takes the steps of release and adopt on copies of the move's records.
func (m *move) rehearse(ctx context.Context) error {
	dry := &Controller{Config: m.Config, api: rehearsal{kube.NewDryRunClient(m.api)}}
	r := &move{Controller: dry, PodMove: m.DeepCopy(), id: m.id, from: m.from.DeepCopy(), to: m.to.DeepCopy()}
	for _, step := range []struct {
		what string
		take func(context.Context) error
	}{
		{"give its twin its annotations and owners", r.inherit},
		{"take its old record from its owner", r.disown},
		{"hand its twin to its owner", r.promoteTwin},
		{"hand over what it owns", r.handOverDependents},
		{"delete its old record", r.deleteOldRecord},
		{"give it its name back", r.rehearseSecondHop},
	} {
		if err := step.take(ctx); err != nil {
			return fmt.Errorf("%s: %w", step.what, err)
		}
	}
	return nil
}

// rehearseSecondHop tries, before a first hop, the writes that only a second one makes.
func (m *move) rehearseSecondHop(ctx context.Context) error {
	if m.isLastHop() {
		return nil
	}
	m.Status.From, m.from = m.Status.To, m.to
	m.try("")
	twin, err := m.newTwin()
	if err != nil {
		return err
	}
	// The old record still has the name and its share of the quota. The API server checks those two last.
	err = m.api.Create(ctx, twin)
	if err != nil && !apierrors.IsAlreadyExists(err) && !strings.Contains(err.Error(), "exceeded quota") {
		return err
	}
	return m.edit(ctx, m.from, func() { m.giveBack(m.from) })
}

// A rehearsal is a client whose writes are dry runs. It leaves the caller's objects as the caller has changed them,
// since the API server's answers lack the earlier steps.
type rehearsal struct{ kube.Client }

func copyOf(o kube.Object) kube.Object { return o.DeepCopyObject().(kube.Object) }

func (r rehearsal) Patch(ctx context.Context, o kube.Object, patch kube.Patch, options ...kube.PatchOption) error {
	return r.Client.Patch(ctx, copyOf(o), patch, options...)
}

func (r rehearsal) Status() kube.SubResourceWriter { return statusRehearsal{r.Client.Status()} }

type statusRehearsal struct{ kube.SubResourceWriter }

func (r statusRehearsal) Patch(ctx context.Context, o kube.Object, patch kube.Patch, options ...kube.SubResourcePatchOption) error {
	return r.SubResourceWriter.Patch(ctx, copyOf(o), patch, options...)
}

func (r statusRehearsal) Update(ctx context.Context, o kube.Object, options ...kube.SubResourceUpdateOption) error {
	return r.SubResourceWriter.Update(ctx, copyOf(o), options...)
}
