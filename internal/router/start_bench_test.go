package router

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
)

// BenchmarkStart times router processes from their launch until all of them answer a ping, beside a
// store of five replica processes and 2 million tasks that commits one write after another throughout.
func BenchmarkStart(b *testing.B) {
	f := newFleet(b)
	f.timeStarts(b, 1)
	f.timeStarts(b, 8)
}

func (f *fleet) timeStarts(b *testing.B, count int) {
	for _, disk := range []string{"empty", "intact"} {
		b.Run(fmt.Sprintf("routers=%d/disk=%s", count, disk), func(b *testing.B) {
			routers, disks := testnet.Locators(count), b.TempDir()
			f.stop(f.startRouters(b, routers, disks)) // registers them, and fills their disks
			var quiet, starting []time.Duration
			var rss float64
			for b.Loop() {
				b.StopTimer()
				if disk == "empty" {
					disks = b.TempDir()
				}
				quiet = append(quiet, f.commitDuring(b, func() { time.Sleep(300 * time.Millisecond) })...)
				var processes []*exec.Cmd
				starting = append(starting, f.commitDuring(b, func() {
					b.StartTimer()
					processes = f.startRouters(b, routers, disks)
					b.StopTimer()
				})...)
				rss = max(rss, f.stop(processes))
				b.StartTimer()
			}
			b.ReportMetric(rss, "peak-MiB")
			reportCommits(b, "before", quiet)
			reportCommits(b, "during", starting)
		})
	}
}

// BenchmarkMemory reports the peak of a router that follows a busy store, saves its table now and then,
// and is the source for another that starts again and again with an empty disk.
func BenchmarkMemory(b *testing.B) {
	f, routers := newFleet(b), testnet.Locators(2)
	f.stop(f.startRouters(b, routers[1:], b.TempDir()))
	watched := f.startRouters(b, routers[:1], b.TempDir())
	f.commitDuring(b, func() {
		for b.Loop() {
			f.stop(f.startRouters(b, routers[1:], b.TempDir()))
			time.Sleep(2 * time.Second)
		}
	})
	b.ReportMetric(f.stop(watched), "peak-MiB")
	b.ReportMetric(0, "ns/op")
}

func reportCommits(b *testing.B, when string, times []time.Duration) {
	slices.Sort(times)
	for _, p := range []int{50, 99} {
		b.ReportMetric(times[len(times)*p/100].Seconds()*1000, fmt.Sprintf("commit-p%d-ms-%s", p, when))
	}
}

// A fleet is a store of real processes. Its hosts are registered, but only confirm their orders.
type fleet struct {
	binary, dir string
	cluster     *cluster.Cluster
	store       *client.Client
}

// A confirmer stands in for a host, since the store gives no task to one that is silent.
type confirmer struct{ wire.Sender }

func (c confirmer) Receive(_ time.Time, from addr.Locator, m wire.Message) {
	if o, ok := m.(*wire.Orders); ok {
		c.Send(from, &wire.Report{Incarnation: o.Incarnation, Applied: o.First + uint64(len(o.Orders)) - 1})
	}
}

func (confirmer) Tick(time.Time)      {}
func (confirmer) Deadline() time.Time { return time.Time{} }

func newEmptyFleet(b *testing.B) *fleet {
	root := b.TempDir()
	f := &fleet{binary: filepath.Join(root, "perch"), dir: filepath.Join(root, "cluster")}
	if out, err := exec.Command("go", "build", "-o", f.binary, "perch.example/perch/cmd/perch").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	f.cluster = must(cluster.Generate(testnet.Locators(5)))
	if err := f.cluster.Write(f.dir); err != nil {
		b.Fatal(err)
	}
	for _, l := range f.cluster.Replicas {
		flags := []string{"--listen", l.String(), "--data-dir", b.TempDir(), "--runtime-dir", b.TempDir()}
		if err := f.launch(b, append([]string{"store", "init"}, flags...)...).Wait(); err != nil {
			b.Fatal(err)
		}
		f.launch(b, append([]string{"store"}, flags...)...)
	}
	f.store = must(client.New(client.Config{Cluster: f.cluster, Role: cluster.Admin, Patience: 30 * time.Second}))
	b.Cleanup(f.store.Close)
	for i, l := range testnet.Locators(200) {
		socket := must(loop.Listen(nil, l, must(f.cluster.DatagramKeys())))
		socket.Start(confirmer{socket})
		b.Cleanup(func() { _ = socket.Close() })
		must(f.store.RegisterHost(b.Context(), client.RegisterHostRequest{Name: fmt.Sprint("host-", i), Rack: "rack", Locator: l, Kinds: []string{"idle"}}))
	}
	return f
}

func newFleet(b *testing.B) *fleet {
	f := newEmptyFleet(b)
	const batch = 50_000
	for range fleetTasks / batch {
		must(f.store.CreateTasks(b.Context(), client.CreateRequest{Groups: []client.TaskGroup{{Kind: "idle", Count: batch}}}))
	}
	return f
}

func (f *fleet) launch(b *testing.B, args ...string) *exec.Cmd {
	cmd := exec.Command(f.binary, append(args, "--cluster", f.dir)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := cmd.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	return cmd
}

// stop returns the most memory that any of the processes had used, in MiB.
func (f *fleet) stop(processes []*exec.Cmd) (peak float64) {
	for _, cmd := range processes {
		_, line, _ := strings.Cut(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/status", cmd.Process.Pid)))), "VmHWM:")
		var kib float64
		must(fmt.Sscan(line, &kib))
		peak = max(peak, kib/1024)
		_ = cmd.Process.Signal(syscall.SIGTERM)
	}
	for _, cmd := range processes {
		_ = cmd.Wait()
	}
	return peak
}

func (f *fleet) startRouters(b *testing.B, routers []addr.Locator, disks string) (processes []*exec.Cmd) {
	for _, l := range routers {
		processes = append(processes, f.launch(b, "router", "--listen", l.String(), "--data-dir", filepath.Join(disks, l.String())))
	}
	silent := slices.Clone(routers)
	host := must(loop.Listen(nil, loopback(), must(f.cluster.DatagramKeys())))
	defer host.Close()
	host.Start(handler(func(from addr.Locator, m wire.Message) {
		if m.Type() == wire.TypePing {
			silent = slices.DeleteFunc(silent, func(l addr.Locator) bool { return l == from })
		}
	}))
	eventually(b, "the routers answer", func() (done bool) {
		host.Do(func(time.Time) {
			for _, l := range silent {
				host.Send(l, &wire.Ping{})
			}
			done = len(silent) == 0
		})
		return done
	})
	return processes
}

// commitDuring returns how long each commit took while during ran.
func (f *fleet) commitDuring(b *testing.B, during func()) (times []time.Duration) {
	ctx, stop := context.WithCancel(b.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ctx.Err() == nil {
			start := time.Now()
			must(f.store.CreateTasks(b.Context(), client.CreateRequest{Groups: []client.TaskGroup{{Kind: "idle", Host: "host-0"}}}))
			times = append(times, time.Since(start))
		}
	})
	during()
	stop()
	writer.Wait()
	return times
}
