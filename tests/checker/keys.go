package main

// The operator who replaces the keys, stage by stage, while everything else goes on.

import (
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"perch.example/perch/cluster"
)

// followKeys loads this process's keys, and loads them again at each SIGHUP, as a node does.
func followKeys() *cluster.Cluster {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	c := must(cluster.Load(os.Getenv("PERCH_CLUSTER")))
	go func() {
		for range hangups {
			if err := c.Reload(); err != nil {
				fmt.Println("reload:", err)
			}
		}
	}()
	return c
}

// hangUp tells every node to reload, in any order and over about a second.
func hangUp(d dice) {
	var all []*proc
	for p := range running.Range {
		all = append(all, p.(*proc))
	}
	d.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	for _, p := range all {
		time.Sleep(max(time.Until(p.born.Add(time.Second)), time.Duration(d.IntN(40))*time.Millisecond)) // until it has a handler
		_ = p.cmd.Process.Signal(syscall.SIGHUP)                                                         // it may have ended
	}
}

// rotator leaves a rotation unfinished only if the round ends first.
func rotator(d dice) {
	for d.nap(0, 3000); !calm.Load(); d.nap(0, 3000) {
		only := pick(d, [][]string{nil, nil, {"--only", "datagram"}, {"--only", "authority"}})
		for _, stage := range pick(d, [][]string{{"add", "promote", "retire"}, {"add", "promote", "retire"}, {"renew"}}) {
			args, t0 := []string{"keys", stage}, now()
			if stage != "renew" {
				args = append(args, only...)
			}
			if stage == "promote" || stage == "retire" { // these make the check themselves
				args = append(args, "--wait", "1s")
			}
			for !operate(args...) {
				if d.nap(100, 300); lastCall.Load() {
					put("problem", M{"id": "Keys", "what": "a stage was refused though the faults had ended"})
					return
				}
				hangUp(d)
			}
			ensure(keys.Reload())
			stubs.Clear()
			hangUp(d)
			put("stage", M{"t0": t0, "args": args})
		}
	}
}
