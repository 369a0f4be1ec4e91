// Command perch-kubernetes has the parts of Perch that run as pods. See docs/reference/kubernetes.md.
package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/go-logr/logr"
	"github.com/spf13/cobra"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/klog/v2"
	"sigs.k8s.io/controller-runtime/pkg/cache"
	kube "sigs.k8s.io/controller-runtime/pkg/client"
	"sigs.k8s.io/controller-runtime/pkg/client/config"
	"sigs.k8s.io/controller-runtime/pkg/log"
	"sigs.k8s.io/controller-runtime/pkg/manager"
	"sigs.k8s.io/controller-runtime/pkg/manager/signals"
	metrics "sigs.k8s.io/controller-runtime/pkg/metrics/server"
	"sigs.k8s.io/controller-runtime/pkg/webhook"

	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/task/records"
	"perch.example/perch/kubernetes/api"
	"perch.example/perch/kubernetes/internal/controller"
	"perch.example/perch/kubernetes/internal/node"
	"perch.example/perch/kubernetes/internal/services"
	"perch.example/perch/kubernetes/internal/settings"
)

func main() {
	slog.SetDefault(slog.New(slog.NewTextHandler(os.Stderr, nil)))
	log.SetLogger(logr.FromSlogHandler(slog.Default().Handler()))
	klog.SetSlogLogger(slog.Default())
	api.AddToScheme(scheme.Scheme)

	root := &cobra.Command{Use: "perch-kubernetes", Short: "Move pods with their connections", SilenceUsage: true}
	root.AddCommand(controllerCommand(), servicesCommand(), agentCommand(), standbyCommand())
	if root.ExecuteContext(signals.SetupSignalHandler()) != nil {
		os.Exit(1)
	}
}

// settingsDir is where the manifest mounts the ConfigMap perch.
const settingsDir = "/settings"

func controllerCommand() *cobra.Command {
	var cfg controller.Config
	cmd := &cobra.Command{Use: "controller", Short: "Answer evictions by moving pods", Args: cobra.NoArgs}
	f := cmd.Flags()
	dir := f.String("settings", settingsDir, "the `directory` with the ConfigMap perch")
	keys := f.String("cluster", "/keys", "the `directory` with a scheduler's keys")
	f.StringVar(&cfg.Home, "namespace", "perch-system", "the namespace that it runs in")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Settings, err = settings.Read(*dir); err != nil {
			return err
		}
		return runController(cmd.Context(), cfg, *keys)
	}
	return cmd
}

func runController(ctx context.Context, cfg controller.Config, keysDir string) error {
	keys, err := cluster.Load(keysDir)
	if err != nil {
		return err
	}
	store, err := client.New(client.Config{Cluster: keys})
	if err != nil {
		return err
	}
	defer store.Close()
	rest, err := config.GetConfig()
	if err != nil {
		return err
	}
	direct, err := kube.New(rest, kube.Options{})
	if err != nil {
		return err
	}
	certificate := &controller.Certificate{API: direct, Namespace: cfg.Home}
	if err := certificate.Refresh(ctx); err != nil {
		return fmt.Errorf("get the webhook's certificate: %w", err)
	}
	go certificate.KeepFresh(ctx)
	serve := func(c *tls.Config) { c.GetCertificate = certificate.Get }
	mgr, err := manager.New(rest, manager.Options{
		LeaderElection: true, LeaderElectionID: "perch-controller", LeaderElectionNamespace: cfg.Home, LeaderElectionReleaseOnCancel: true,
		LeaseDuration: new(8 * time.Second), RenewDeadline: new(6 * time.Second), RetryPeriod: new(time.Second),
		Cache:                  cache.Options{DefaultTransform: cache.TransformStripManagedFields()},
		WebhookServer:          webhook.NewServer(webhook.Options{TLSOpts: []func(*tls.Config){serve}}),
		HealthProbeBindAddress: ":8081",
		// Its successor waits for the lease, and can carry on from any point.
		GracefulShutdownTimeout: new(2 * time.Second),
	})
	if err != nil {
		return err
	}
	if err := errors.Join(controller.Add(ctx, mgr, direct, store, cfg), mgr.AddReadyzCheck("webhook", mgr.GetWebhookServer().StartedChecker())); err != nil {
		return err
	}
	return mgr.Start(ctx)
}

func servicesCommand() *cobra.Command {
	var cfg services.Config
	cmd := &cobra.Command{Use: "services", Short: "Connect a node's pods straight to their Services' backends", Args: cobra.NoArgs}
	f := cmd.Flags()
	f.StringVar(&cfg.Node, "node", "", "the node's name")
	f.StringVar(&cfg.Cgroup, "cgroup", "/cgroup", "where the node's cgroups are mounted")
	f.StringVar(&cfg.Agent, "agent", "", "the `IP:PORT` of the agent's /livez")
	dir := f.String("settings", settingsDir, "the `directory` with the ConfigMap perch")
	remove := f.Bool("remove", false, "end the translation on this node, and exit")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *remove {
			return services.Remove(cfg.Cgroup)
		}
		var err error
		if cfg.Outside, err = settings.ReadOutside(*dir); err != nil {
			return err
		}
		rest, err := config.GetConfig()
		if err != nil {
			return err
		}
		mgr, err := manager.New(rest, manager.Options{Metrics: metrics.Options{BindAddress: "0"}, Cache: cache.Options{
			ByObject: map[kube.Object]cache.ByObject{
				&corev1.Pod{}:  {Field: fields.OneTermEqualSelector("spec.nodeName", cfg.Node)},
				&corev1.Node{}: {Field: fields.OneTermEqualSelector("metadata.name", cfg.Node)},
			},
		}})
		if err != nil {
			return err
		}
		translate := func(ctx context.Context) error {
			return services.Run(ctx, mgr.GetCache(), cfg, func() { slog.Info("translating") })
		}
		follow := func(ctx context.Context) error { return services.FollowMoves(ctx, mgr.GetCache(), cfg) }
		if err := errors.Join(mgr.Add(manager.RunnableFunc(translate)), mgr.Add(manager.RunnableFunc(follow))); err != nil {
			return err
		}
		return mgr.Start(cmd.Context())
	}
	return cmd
}

func agentCommand() *cobra.Command {
	cfg := node.Config{Binary: "/perch", Self: "/perch-kubernetes", Keys: "/keys", Networks: "/networks"}
	cmd := &cobra.Command{Use: "agent -- FLAGS-OF-PERCH-HOST", Short: "Install Perch on the node, and run its agent"}
	cmd.Flags().StringVar(&cfg.Agent, "agent", "", "the `IP:PORT` of the agent's /livez")
	cmd.Flags().StringVar(&cfg.CNIBin, "cni-bin-dir", "/opt/cni/bin", "the node's `directory` of CNI plugins")
	cmd.Flags().StringVar(&cfg.CNIConf, "cni-conf-dir", "/etc/cni/net.d", "the node's `directory` of CNI networks")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		cfg.Args = args
		return node.Run(cmd.Context(), cfg)
	}
	return cmd
}

func standbyCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "standby", Short: "Pass probes while perch-services does not; the agent's pod starts it", Args: cobra.NoArgs, Hidden: true}
	keysDir := cmd.Flags().String("cluster", "", "the `directory` with the node's keys")
	agent := cmd.Flags().String("agent", "", "the `IP:PORT` of the agent's /livez")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		keys, err := cluster.Load(*keysDir)
		if err != nil {
			return err
		}
		return services.StandBy(cmd.Context(), *agent, records.At(records.DefaultDir(keys.ID())))
	}
	return cmd
}
