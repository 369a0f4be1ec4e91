package host_test

import (
	"testing"

	"perch.example/perch/addr"
	"perch.example/perch/host"
)

func TestAProgramReachesOnlyItsTenant(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	l := must(c.startHost(host.Config{Tenant: "red"}).Listen(c.ctx))
	must(c.startHost(host.Config{Tenant: "red"}).Dial(c.ctx, l.ID()))
	for _, other := range []addr.Tenant{"blue", addr.DefaultTenant} {
		wantErr(t, "another tenant's dial", second(c.startHost(host.Config{Tenant: other}).Dial(c.ctx, l.ID())), host.ErrDenied)
	}
}
