package node

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"perch.example/perch/internal/base/spare"
	"perch.example/perch/internal/base/wait"
)

const readyPoll = 100 * time.Millisecond

// installOnceReady installs the CNI networks when the agent has joined the store. They make the node ready, and pods that
// came any sooner might never start.
func installOnceReady(ctx context.Context, agent string, networks []file) {
	for agent != "" && !isReady(ctx, agent) {
		if !wait.For(ctx, readyPoll) {
			return
		}
	}
	for more := true; more; more = wait.For(ctx, time.Second) {
		err := spare.Thread(func() error { return installOnNode(networks) })
		if err == nil {
			return
		}
		slog.Error("cannot install the CNI networks; still trying", "err", err)
	}
}

func isReady(ctx context.Context, agent string) bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+agent+"/readyz", nil)
	if err != nil {
		return false
	}
	direct := &http.Transport{DisableKeepAlives: true} // A cluster's proxy has no way to the agent.
	answer, err := direct.RoundTrip(request)
	if err != nil {
		return false
	}
	_ = answer.Body.Close()
	return answer.StatusCode == http.StatusOK
}
