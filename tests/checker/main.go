// Command checker plays one seeded round on a cluster of separate processes, and leaves its record in the current folder.
// It expects private network, mount and PID namespaces; see the script "run".
package main

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	pb "perch.example/perch/api/perchv1"
	"perch.example/perch/client"
	"perch.example/perch/cluster"
)

var (
	perch     = flag.String("perch", "", "the binary")
	seed      = flag.Uint64("seed", 1, "fixes the layout and the dice")
	seconds   = flag.Int("seconds", 60, "how long the load and the faults last")
	core      = flag.Int("tasks", 100, "tasks that are never deleted")
	pace      = flag.Int("pace", 60, "ms between one mover's moves")
	long      = flag.Int("long", 1, "makes faults this many times as long")
	faults    = flag.String("faults", "store,router,host,loss,wire,restore,vouch,ends,elsewhere,again,drill,keys,gateway", "wire and loss come with every other seed; wire! with all")
	exact     = flag.Bool("exact", true, "keep the history whole: no restores, vouches, containers or programs")
	tcprepair = flag.String("tcprepair", "", "a build of examples/tcprepair")
)

const echoes = 10

func on(fault string) bool { return slices.Contains(strings.Split(*faults, ","), fault) }

func main() {
	roles := map[string]func([]string){"agent": agentMain, "client": clientMain, "program": programMain, "outsider": outsiderMain, "pod": podMain}
	if len(os.Args) > 1 && roles[os.Args[1]] != nil {
		roles[os.Args[1]](os.Args[2:])
		return
	}
	flag.Parse()
	d := newDice(0)
	sh("mount -t tmpfs tmpfs /run; mkdir -pm 700 /dev/shm/perch-0; mount -t tmpfs -o mode=700 tmpfs /dev/shm/perch-0; mkdir -p data logs hosts ends; ip link set lo up; sysctl -qw net.ipv4.ip_forward=1")
	record = must(os.Create("record.jsonl"))
	put("round", M{"seed": *seed, "exact": *exact})
	ensure(os.Setenv("PERCH_CLUSTER", must(os.Getwd())+"/cluster"))
	ensure(os.Setenv("PERCH_RUN_USER", "root"))
	for i := range 9 {
		stores = append(stores, newNode(fmt.Sprint("s", i), "store", 7400))
	}
	for i := range 2 + d.IntN(2) {
		routers = append(routers, newNode(fmt.Sprint("r", i), "router", 7410))
	}
	for i := range 16 { // the last four join later
		n := newNode(fmt.Sprint("h", i), "host", 7420)
		n.rack, n.stock, n.onlyW = fmt.Sprint("rack", i%4), i == 10 || i == 11, i%5 == 4
		n.saves = i%2 == 1 && !n.stock
		if i%3 == 0 {
			n.cache = 24
		}
		hosts = append(hosts, n)
	}
	members = append(members, stores[:pick(d, []int{3, 3, 5})]...)
	spare = slices.Clone(stores[len(members):])
	for i := range 3 {
		drills = append(drills, newNode(fmt.Sprint("d", i), "store", 7400))
	}
	var list []string
	for _, n := range members {
		list = append(list, n.at())
	}
	sh("%s keygen cluster --replicas %s", *perch, strings.Join(list, ","))
	for _, n := range members {
		sh("nsenter --net=/run/netns/%s %s store init %s", n.name, *perch, n.dirsText())
		n.start()
	}
	keys = must(cluster.Load("cluster"))
	admin = must(client.New(client.Config{Cluster: keys, Role: cluster.Admin}))
	sched = must(client.New(client.Config{Cluster: keys}))
	patient = must(client.New(client.Config{Cluster: keys, Patience: client.Forever}))
	if !within(20*time.Second, whole) {
		die("the store did not start")
	}
	go watcher("a", nil)
	go watcher("b", nil)
	if *exact {
		go watcher("go", nil)
		go watcher("some", []uint64{1, 7, 50, 150})
	}
	for _, n := range routers {
		n.start()
	}
	if !within(20*time.Second, func() bool { return allReady(routers) }) {
		die("the routers did not start")
	}
	for _, n := range hosts[:12] {
		n.wanted.Store(true)
		n.start()
	}
	registered := func() bool {
		res, _ := attempt(&pb.ListHostsRequest{State: pb.HostState_HOST_STATE_ACTIVE}, time.Second)
		r, _ := res.(*pb.ListHostsResponse)
		return len(r.GetHosts()) >= 12
	}
	if !within(20*time.Second, registered) {
		die("the hosts did not start")
	}
	noteCreated(settle(&pb.CreateTasksRequest{RequestId: newID(), Groups: []*pb.TaskGroup{
		{Kind: "w", Count: new(uint32(*core - *core/3)), Args: taskArgs(d, "w")}, {Kind: "v", Count: new(uint32(*core / 3)), Args: taskArgs(d, "v")}, {Kind: "echo", Count: new(uint32(echoes))}}}))
	if !*exact {
		startContainers(d)
		startQuays()
		startYard()
		startPrograms()
		if !within(10*time.Second, backUp) {
			die("no backup could be saved")
		}
		if on("restore") {
			recoveries = append(recoveries, restore)
		}
		if on("elsewhere") {
			recoveries = append(recoveries, restoreElsewhere)
		}
		if on("vouch") {
			recoveries = append(recoveries, vouch)
		}
	}
	go supervise()

	var nemesis, load sync.WaitGroup
	n := uint64(0)
	run := func(wg *sync.WaitGroup, count int, f func(dice)) {
		for range count {
			n++
			d := newDice(n)
			wg.Go(func() { f(d) })
		}
	}
	if on("store") || len(recoveries) > 0 {
		run(&nemesis, 1, storeFaults)
	}
	if on("router") {
		run(&nemesis, 1, routerFaults)
	}
	if on("host") {
		run(&nemesis, 2, hostFaults)
	}
	if on("ends") && !*exact {
		run(&nemesis, 1, func(d dice) { endFaults(d, slices.Concat(boxes, decks, quays, programs)) })
	}
	if on("gateway") && !*exact {
		run(&nemesis, 1, gatewayFaults)
	}
	if on("drill") {
		run(&nemesis, 1, driller)
	}
	if on("keys") {
		run(&load, 1, rotator)
	}
	if on("loss") && d.one(2) {
		put("loss", M{"percent": 0.5})
		drop("meta l4proto udp numgen random mod 1000 < 5")
	}
	if on("wire") && d.one(2) || on("wire!") {
		badWire()
	}
	run(&load, 6, mover)
	run(&load, 2, churner)
	run(&load, 1, batcher)
	run(&load, 2, restarter)
	run(&load, 4, reader)
	run(&load, 2, resolver)
	run(&load, 1, successor)
	for i := range nameCount {
		run(&load, 1, func(d dice) { namer(d, i) })
	}
	run(&load, 1, ballast)
	drainer := keeper
	if *exact {
		run(&load, 1, replayer)
	} else {
		drainer = porter
		run(&load, 1, archivist)
		run(&load, 2, shipper)
		run(&load, 2, kubelet)
		run(&load, 1, dater)
		run(&load, 3, rival)
	}
	for i := range 4 {
		run(&load, 1, func(d dice) { drainer(d, fmt.Sprint("rack", i)) })
	}
	time.Sleep(time.Duration(*seconds) * time.Second)

	calm.Store(true)
	wait := func(what string, limit time.Duration, f func()) {
		done := make(chan struct{})
		go func() { f(); close(done) }()
		select {
		case <-done:
		case <-time.After(limit):
			put("problem", M{"id": "S18", "what": what + " did not end"})
		}
	}
	wait("the faults", 100*time.Second, nemesis.Wait)
	put("calm", M{})
	time.AfterFunc(25*time.Second, func() { lastCall.Store(true) })
	wait("the calls", 60*time.Second, load.Wait)
	ensure(os.WriteFile("quiet", nil, 0o644))
	if !*exact {
		wait("the uncordons", 20*time.Second, func() {
			for i := range 4 {
				reopen(fmt.Sprint("rack", i))
			}
		})
		wait("the rivals' drains", 30*time.Second, untangle)
	}
	wait("the writes", 20*time.Second, open.Wait)
	wait("the drains", 20*time.Second, draining.Wait)
	within(20*time.Second, registered)
	time.Sleep(2 * time.Second)
	wait("the restarts", 20*time.Second, func() { within(10*time.Second, func() bool { return restartLost(d) == 0 }) })
	time.Sleep(6 * time.Second)
	for _, file := range must(filepath.Glob("ends/client-[^p]*")) { // all but the pods
		within(15*time.Second, func() bool { return bytes.Contains(must(os.ReadFile(file)), []byte("IDLE")) })
	}
	awaitWhole("the end")
	var last *pb.ListTasksResponse
	within(10*time.Second, func() bool {
		res, _ := attempt(&pb.ListTasksRequest{PageSize: 10000}, time.Second)
		last, _ = res.(*pb.ListTasksResponse)
		return last != nil
	})
	within(10*time.Second, func() bool {
		a, _ := watched.LoadOrStore("a", uint64(0))
		b, _ := watched.LoadOrStore(map[bool]string{true: "go", false: "b"}[*exact], uint64(0))
		return min(a.(uint64), b.(uint64)) >= last.GetRevision()
	})
	for _, n := range hosts {
		put("sockets", M{"node": n.name, "open": string(must(exec.Command("nsenter", "--net=/run/netns/"+n.name, "ss", "-Htn", "state", "established").Output()))})
	}
	put("end", M{"revision": last.GetRevision()})
	recordMu.Lock()
}
