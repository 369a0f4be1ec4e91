package host_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"perch.example/perch/cluster"
	"perch.example/perch/host"
	"perch.example/perch/internal/testkit/testnet"
)

func TestAHostThatCannotRegisterSaysWhy(t *testing.T) {
	t.Parallel()
	at := testnet.Locators(2)
	keys, err := cluster.Generate(at[:1]) // where no replica runs
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, _ = host.Start(ctx, host.Config{Cluster: keys, Name: "a", Listen: at[1], Waiting: func(err error) {
		if strings.Contains(err.Error(), "connection refused") {
			cancel()
		}
	}})
	if ctx.Err() != context.Canceled {
		t.Error("it never said that its connection was refused")
	}
}
