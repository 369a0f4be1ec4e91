package actor

import (
	"context"
	"errors"
	"strings"
	"time"

	"perch.example/perch/addr"
	"perch.example/perch/client"
	"perch.example/perch/tests/audit/record"
)

// knockFlows gives a probe one flow to each that it trespasses on.
func knockFlows(id addr.ID) (flows []flow) {
	for peer := record.FirstLodger; peer <= probeCount; peer++ {
		if peer != id && record.Trespasses(id, peer) {
			flows = append(flows, flow{Peer: peer, Every: 200 * time.Millisecond, Knocks: true})
		}
	}
	return flows
}

// knock returns a message that says when it was sent.
func knock(from, to addr.ID) []byte {
	return encode(record.Message{From: from, To: to, Seq: uint64(record.Now())})
}

func entered(from addr.ID, data []byte) record.Event {
	m, _ := decode(data)
	return record.Event{Kind: record.Entered, Peer: from, Start: int64(m.Seq)}
}

func (s *scheduler) setPeering(p client.Peering, peered bool) (change client.PeeringChange, err error) {
	request := client.PeeringRequest{RequestID: client.NewRequestID(), Peering: p, Peered: peered}
	err = s.insist("a change of peerings", func() (err error) {
		change, err = s.admin.SetPeering(s.asking, request)
		return err
	})
	return change, err
}

// peerWithDefault returns once every host has confirmed it.
func (s *scheduler) peerWithDefault() error {
	for i := 0; i < len(record.Tenants); {
		change, err := s.setPeering(client.Peering{A: record.Tenants[i]}, true)
		if err != nil {
			return err
		} else if len(change.UnconfirmedHosts) == 0 {
			i++
		}
	}
	return nil
}

// peerByTurns ends with no peering.
func (s *scheduler) peerByTurns(ctx context.Context) {
	pair := client.Peering{A: record.Red, B: record.Green}
	for sleep(ctx, 2*time.Second) {
		s.out.Write(record.Event{Kind: record.Peering})
		_, err := s.setPeering(pair, true)
		sleep(ctx, time.Second)
		change, errEnd := s.setPeering(pair, false)
		if err := errors.Join(err, errEnd); err != nil {
			s.out.Troublef("a change of peerings failed: %v", err)
			return
		}
		s.out.Write(record.Event{Kind: record.Unpeered, What: strings.Join(change.UnconfirmedHosts, " ")})
	}
}
