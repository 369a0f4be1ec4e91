package store_test

import (
	"testing"
	"time"

	"perch.example/perch/client"
)

func TestAnEndedTermMakesNoOperatorsCall(t *testing.T) {
	c, ctx := newCluster(t, 1, 0), t.Context()
	stale := c.newClient(time.Minute)
	for _, scheduler := range []*client.Client{stale, c.newClient(time.Minute)} {
		must(scheduler.BeginTerm(ctx, client.TermRequest{Holder: "s"}))
	}
	failure := func(_ any, err error) error { return err }
	for call, err := range map[string]error{
		"ChangeReplicas":  failure(stale.ChangeReplicas(ctx, client.ReplicaChange{Remove: stale.Replicas()[0]})),
		"Vouch":           failure(stale.Vouch(ctx, stale.Replicas()[0])),
		"Reconcile":       failure(stale.Reconcile(ctx, client.ReconcileRequest{})),
		"FinishUpgrade":   failure(stale.FinishUpgrade(ctx)),
		"CreateJoinToken": failure(stale.CreateJoinToken(ctx, "h", 0)),
	} {
		if client.ReasonOf(err) != client.StaleTerm {
			t.Errorf("%s gives %v", call, err)
		}
	}
}
