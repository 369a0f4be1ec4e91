package main

// Names, DNS and schedulers' terms. Each name has one writer, and so has the term, so the order of their writes is known.

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	pb "perch.example/perch/api/perchv1"
)

const nameCount = 3

func nameOf(i int) string { return fmt.Sprint("name-", i) }

// namer hands one name round among tasks that no other namer uses, and now and then removes it.
func namer(d dice, i int) {
	var holder uint64
	for ; !calm.Load(); d.nap(20, 1200) {
		next := uint64(1 + i + nameCount*d.IntN(8))
		q := &pb.NameTaskRequest{RequestId: newID(), Address: text(next), Name: nameOf(i), Take: !d.one(6)}
		if holder != 0 && d.one(8) {
			next, q.Address, q.Name = 0, text(holder), ""
		}
		t0 := now()
		switch settle(q).(outcome).GetResult().Outcome {
		case pb.Outcome_OUTCOME_COMMITTED:
			holder = next
			put("named", M{"t0": t0, "name": nameOf(i), "id": holder})
		case pb.Outcome_OUTCOME_UNKNOWN: // a recovery has forgotten it, and it may have committed first
			put("maybenamed", M{"t0": t0, "name": nameOf(i), "id": next})
		}
	}
}

// resolver asks the store and every router who has a name.
func resolver(d dice) {
	for ; !calm.Load(); d.nap(20, 100) {
		name, t0 := nameOf(d.IntN(nameCount)), now()
		res, m := send(&pb.GetTaskRequest{Address: name}, 300*time.Millisecond)
		if r, ok := res.(*pb.GetTaskResponse); ok {
			put("holder", M{"t0": t0, "name": name, "by": "store", "id": uint64(must(addr.ParseID(r.Task.Address)))})
		} else if m["code"] == "not_found" {
			put("holder", M{"t0": t0, "name": name, "by": "store", "id": 0})
		}
		var wg sync.WaitGroup
		for _, r := range routers {
			wg.Go(func() {
				t0 := now()
				if id, ok := lookUp(r.ip, name); ok {
					put("holder", M{"t0": t0, "name": name, "by": r.name, "id": uint64(id)})
				}
			})
		}
		wg.Wait()
	}
}

// askResolver is for a program in a task.
func askResolver(name string) {
	t0 := now()
	if id, ok := lookUp(addr.Resolver.String(), name); ok {
		note("HOLDER %d %s %d", t0, name, uint64(id))
	}
}

func lookUp(server, name string) (id addr.ID, answered bool) {
	c := dns.Client{Timeout: 300 * time.Millisecond}
	a, _, err := c.Exchange(new(dns.Msg).SetQuestion(name+".perch.internal.", dns.TypeAAAA), net.JoinHostPort(server, "53"))
	if err != nil || a.Rcode == dns.RcodeServerFailure {
		return 0, false
	}
	for _, r := range a.Answer {
		if r, ok := r.(*dns.AAAA); ok {
			id, _ = addr.IDFrom(netip.AddrFrom16([16]byte(r.AAAA)))
		}
	}
	return id, true
}

// successor begins one term after another, and writes under each, and under those that it has ended.
func successor(d dice) {
	var terms []uint64
	for ; !calm.Load(); d.nap(200, 1500) {
		t0 := now()
		r := settle(&pb.BeginTermRequest{RequestId: newID(), Holder: "checker"}).(*pb.BeginTermResponse)
		if r.Term == 0 && !*exact { // a restore forgot the request
			continue
		}
		put("term", M{"t0": t0, "term": r.Term})
		terms = append(terms, r.Term)
		for _, term := range []uint64{r.Term, pick(d, terms)} {
			q := &pb.MoveRequest{RequestId: newID(), Address: text(hot(d)), Term: term}
			put("under", M{"t0": t0, "term": term, "latest": r.Term, "res": js(settle(q))})
		}
	}
}
