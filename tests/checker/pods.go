package main

// A container runtime, which calls the CNI plugin. Each pod is added, talks to a server, looks itself up, is checked and is deleted.

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"time"

	"perch.example/perch/addr"
	pb "perch.example/perch/api/perchv1"
)

var quays []*node // two agents of one machine, at one IP address

func startQuays() {
	first := newNode("b5", "host", 7420)
	sh("ln -s b5 /run/netns/b6")
	quays = []*node{first, {name: "b6", role: "host", ip: first.ip, port: 7422, metrics: ":7402"}}
	for _, n := range quays {
		n.rack, n.stock, n.machine = "quays", true, "pods"
		n.wanted.Store(true)
		n.start()
	}
}

type pod struct {
	name   string
	host   *node
	result json.RawMessage // of its ADD
}

// cni calls the plugin, and kills it at the limit.
func (p *pod) cni(command string, limit time.Duration) (answer []byte, ok bool) {
	config := M{"cniVersion": "1.1.0", "name": "pods", "type": "perch", "cluster": os.Getenv("PERCH_CLUSTER"), "namespaceDir": p.host.namespaceDir(), "taskName": "${POD}"}
	if p.result != nil {
		config["prevResult"] = p.result
	}
	ctx, cancel := context.WithTimeout(background, limit)
	defer cancel()
	t0, cmd := now(), exec.CommandContext(ctx, "nsenter", "--net=/run/netns/"+p.host.name, *perch)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=2", "CNI_COMMAND="+command, "CNI_CONTAINERID="+p.name, "CNI_NETNS=/run/netns/"+p.name, "CNI_IFNAME=eth0", "CNI_PATH=/", "CNI_ARGS=POD="+p.name)
	cmd.Stdin = bytes.NewReader(must(json.Marshal(config)))
	answer, err := cmd.Output()
	put("cni", M{"t0": t0, "pod": p.name, "command": command, "ok": err == nil, "out": string(answer)})
	return answer, err == nil
}

func kubelet(d dice) {
	for ; !calm.Load(); d.nap(100, 900) {
		p := &pod{name: fmt.Sprint("pod-", ids.Add(1)), host: pick(d, slices.Concat(boxes, quays, quays))}
		m := M{"t0": now(), "pod": p.name, "host": p.host.name, "id": 0}
		sh("ip netns add %s", p.name)
		limit := time.Minute
		if d.one(4) {
			limit = time.Duration(d.IntN(120)) * time.Millisecond
		}
		var id addr.ID
		if answer, ok := p.cni("ADD", limit); ok {
			var result struct {
				IPs []struct{ Address netip.Prefix }
			}
			ensure(json.Unmarshal(answer, &result))
			id, _ = addr.IDFrom(result.IPs[0].Address.Addr())
			p.result, m["id"], m["added"] = answer, uint64(id), now()
			p.live(d, id)
		}
		early := d.one(4) // a runtime may remove the namespace first
		if early {
			sh("ip netns del %s", p.name)
		}
		if d.one(4) {
			p.cni("DEL", time.Duration(d.IntN(80))*time.Millisecond)
		}
		m["deleted"] = within(50*time.Second, func() bool { time.Sleep(50 * time.Millisecond); _, ok := p.cni("DEL", time.Minute); return ok })
		if !early {
			sh("ip netns del %s", p.name)
		}
		put("pod", m)
	}
}

func (p *pod) live(d dice, id addr.ID) {
	move := func() {
		if slices.Contains(quays, p.host) { // within its machine
			to := pick(d, quays).name
			open.Go(func() { write(&pb.MoveRequest{Address: id.String(), To: to}) })
		}
	}
	move()
	ctx, cancel := context.WithTimeout(background, 40*time.Second)
	defer cancel()
	// Its journal says how it went.
	_ = exec.CommandContext(ctx, "nsenter", "--net=/run/netns/"+p.name, must(os.Executable()), "pod", p.name, text(pick(d, servers))).Run()
	p.cni("CHECK", time.Minute)
	move()
}

// podMain takes its name and a server's address.
func podMain(args []string) {
	openJournal("ends/client-" + args[0])
	askResolver(args[0])
	converse(args[1], "short")
}
