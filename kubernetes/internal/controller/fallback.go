package controller

import (
	"context"
	"strings"
	"time"

	"perch.example/perch/client"
)

// An attempt that falls back from a standby ends its twin, as any abort does. So the store's own next attempt finds no twin,
// and the request fails with that. Only a new twin can go on, and no node is to blame.

// maxFallbacks is how many twins a move may spend so at no cost in tries. A source gives a standby two tries, and a pod may
// have two sources.
const maxFallbacks = 4

// fellBack reports whether the move's last request has failed after a fallback that is free.
func (m *move) fellBack(ctx context.Context) (bool, error) {
	history, err := m.store.TaskHistory(ctx, m.id)
	if err != nil {
		return false, err
	}
	const clockSkew = time.Minute
	fallbacks, isLast := 0, false
	for _, change := range history.Changes {
		if change.Cause != client.Fallback {
			continue
		}
		request, _, _ := strings.Cut(change.RequestID, "@")
		isLast = request == string(m.Status.To.UID)
		if isLast || change.Time.After(m.CreationTimestamp.Add(-clockSkew)) {
			fallbacks++
		}
	}
	return isLast && fallbacks <= maxFallbacks, nil
}
