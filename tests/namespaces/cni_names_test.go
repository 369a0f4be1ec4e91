package namespaces

import (
	"fmt"
	"slices"
	"testing"

	"github.com/containernetworking/cni/libcni"
	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
)

func TestCNINamesAPodsTask(t *testing.T) {
	need(t)
	s := newSite(t, "", 0)
	r := s.containerRuntime(0)
	configure := func(more string) {
		r.network = must(libcni.NetworkConfFromBytes(fmt.Appendf(nil, `{"cniVersion": "1.1.0", "name": "tasks", "plugins": [
			{"type": "perch", "cluster": %q, "namespaceDir": %q, "taskName": "${K8S_POD_NAME}.${K8S_POD_NAMESPACE}"%s}]}`,
			s.home.ClusterDir(), s.machines[0].Dir(), more)))
	}
	sandbox := func(id, pod string) *libcni.RuntimeConf {
		ns := must(netns.NewPrivate())
		t.Cleanup(ns.Close)
		return &libcni.RuntimeConf{ContainerID: id, NetNS: ns.Path, IfName: "eth0", Args: [][2]string{{"K8S_POD_NAME", pod}, {"K8S_POD_NAMESPACE", "prod"}}}
	}
	add := func(conf *libcni.RuntimeConf, nameserver string) {
		t.Helper()
		result := must(current.GetResult(must(r.AddNetworkList(s.ctx, r.network, conf))))
		task := must(s.store.GetTask(s.ctx, must(addr.ParseID(result.IPs[0].Address.IP.String()))))
		if task.Name != "db-0.prod" || !slices.Equal(result.DNS.Nameservers, []string{nameserver}) {
			t.Fatalf("the task is named %q, with the DNS settings %+v", task.Name, result.DNS)
		}
	}

	configure("")
	first, second, bare := sandbox("a", "db-0"), sandbox("b", "db-0"), sandbox("c", "db-1")
	add(first, addr.Resolver.String())
	if _, err := r.AddNetworkList(s.ctx, r.network, second); err == nil {
		t.Error("two tasks got one name")
	}
	bare.Args = nil
	for _, conf := range []*libcni.RuntimeConf{bare, sandbox("d", "no_name")} {
		if _, err := r.AddNetworkList(s.ctx, r.network, conf); cniCode(err) != types.ErrInvalidNetworkConfig {
			t.Errorf("with the arguments %q, ADD gave %v", conf.Args, err)
		}
	}
	s.check(r.DelNetworkList(s.ctx, r.network, second))
	s.check(r.DelNetworkList(s.ctx, r.network, first))
	configure(`, "dns": {"nameservers": ["2001:db8::53"]}`)
	add(second, "2001:db8::53")
}
