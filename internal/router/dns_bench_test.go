package router

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/internal/node/loop"
	"perch.example/perch/internal/testkit/testnet"
	"perch.example/perch/internal/wire"
)

// podName has 27 bytes, as a Kubernetes pod's might.
func podName(i int) string {
	return fmt.Sprintf("app-%04d-%08x.team-%04d", i/500, uint32(i)*2654435761, i/5000)
}

func (f *fleet) createNamed(b *testing.B) {
	groups := make([]client.TaskGroup, 10_000)
	for first := 0; first < fleetTasks; first += len(groups) {
		for i := range groups {
			groups[i] = client.TaskGroup{Kind: "idle", Host: fmt.Sprint("host-", i%200), Name: podName(first + i)}
		}
		must(f.store.CreateTasks(b.Context(), client.CreateRequest{Groups: groups}))
	}
}

func someQuestion() []byte {
	return must(new(dns.Msg).SetQuestion(podName(rand.IntN(fleetTasks))+"."+addr.Zone+".", dns.TypeAAAA).Pack())
}

// askOutside and askAsHost connect a client, whose function returns each reply, or nil if it is lost.
func askOutside(b *testing.B, server string) func([]byte) []byte {
	conn, buffer := must(net.Dial("udp", server)), make([]byte, wire.MaxDNS)
	b.Cleanup(func() { conn.Close() })
	return func(query []byte) []byte {
		_ = conn.SetDeadline(time.Now().Add(time.Second))
		must(conn.Write(query))
		n, _ := conn.Read(buffer)
		return buffer[:n]
	}
}

func (f *fleet) askAsHost(b *testing.B, router addr.Locator) func([]byte) []byte {
	host, replies := must(loop.Listen(nil, loopback(), must(f.cluster.DatagramKeys()))), make(chan []byte, 1)
	b.Cleanup(func() { _ = host.Close() })
	host.Start(handler(func(_ addr.Locator, m wire.Message) { replies <- slices.Clone(m.(*wire.DNS).Message) }))
	return func(query []byte) []byte {
		host.Do(func(time.Time) { host.Send(router, &wire.DNS{Message: query}) })
		select {
		case reply := <-replies:
			return reply
		case <-time.After(time.Second):
			return nil
		}
	}
}

// BenchmarkNames is BenchmarkStart for a fleet whose tasks all have names, and then asks one router about random ones.
// Each client waits for its reply.
func BenchmarkNames(b *testing.B) {
	f, places := newEmptyFleet(b), testnet.Locators(2)
	f.createNamed(b)
	f.timeStarts(b, 1)
	router, server := places[0], places[1].String()
	f.launch(b, "router", "--listen", router.String(), "--dns", server)
	eventually(b, "the router serves", func() bool {
		reply, err := dns.Exchange(new(dns.Msg).SetQuestion(addr.Zone+".", dns.TypeSOA), server)
		return err == nil && reply.Rcode == dns.RcodeSuccess
	})
	for _, from := range []string{"outside", "hosts"} {
		for _, clients := range []int{1, 64} {
			b.Run(fmt.Sprintf("from=%s/clients=%d", from, clients), func(b *testing.B) {
				const span = 2 * time.Second
				times := make([][]time.Duration, clients)
				var asking sync.WaitGroup
				for i := range times {
					ask := askOutside(b, server)
					if from == "hosts" {
						ask = f.askAsHost(b, router)
					}
					asking.Go(func() {
						for end := time.Now().Add(span); time.Now().Before(end); {
							query, start := someQuestion(), time.Now()
							if reply := ask(query); len(reply) <= len(query) || reply[7] != 1 { // the count of answers
								b.Errorf("the reply is %x", reply)
								return
							}
							times[i] = append(times[i], time.Since(start))
						}
					})
				}
				asking.Wait()
				all := slices.Sorted(slices.Values(slices.Concat(times...)))
				b.ReportMetric(float64(len(all))/span.Seconds(), "lookups/s")
				for _, p := range []int{50, 99} {
					b.ReportMetric(float64(all[len(all)*p/100].Microseconds()), fmt.Sprintf("p%d-us", p))
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}
