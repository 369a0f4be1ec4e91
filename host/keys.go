package host

import (
	"context"

	"perch.example/perch/addr"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/keyfetch"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/task/records"
)

func (a *Agent) watchKeys() {
	var dir string
	if a.cfg.Namespaces != nil {
		dir = records.At(a.machineDir()).AgentDir(a.cfg.Listen)
	}
	a.keys = keyfetch.New(keyfetch.Config{
		Cluster: a.cfg.Cluster, Role: cluster.Host, Network: a.cfg.Network, From: a.cfg.Listen, OwnDir: dir, Logger: a.cfg.Logger,
		Replicas: func() []addr.Locator { return a.currentCluster().Replicas },
	})
	a.loop.WatchKeys(loop.KeyWatcher{Unreadable: a.keys.Unreadable, Asked: a.keys.Asked})
}

// keepKeys follows the store's replacements of the datagram key, and renews the machine's certificate, while the loop runs.
func (a *Agent) keepKeys() {
	ctx, cancel := context.WithCancel(context.Background())
	a.keeping.Go(func() { a.keys.Run(ctx) })
	a.keeping.Go(func() { a.showCertificates(ctx) })
	use, err := a.cfg.Cluster.Use(a.cfg.Listen)
	if err != nil && a.cfg.Cluster.Dir() != "" {
		a.cfg.Logger.Warn("cannot mark the cluster directory as in use", "error", err)
	}
	a.keeping.Go(func() {
		<-a.Done()
		if cancel(); use != nil {
			_ = use.Close() // it was only read
		}
	})
}

func (a *Agent) member() (name string, stamp uint64) {
	m := a.cfg.Cluster.Member()
	return m.Name, m.Stamp
}
