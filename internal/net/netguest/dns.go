package netguest

import (
	"encoding/binary"
	"time"

	"golang.org/x/sys/unix"

	"perch.example/perch/addr"
	"perch.example/perch/internal/net/netns"
)

const dnsPort = 53

// askResolver handles a packet for addr.Resolver, which serves DNS over UDP and refuses all else.
func (d *device) askResolver(now time.Time, packet []byte, o offload) Drop {
	udp := packet[ipHeader:]
	if packet[atNextHeader] != unix.IPPROTO_UDP || len(udp) < atUDPEnd || binary.BigEndian.Uint16(udp[2:]) != dnsPort {
		d.explain(now, packet, peerGone)
		return dropNone
	}
	port := binary.BigEndian.Uint16(udp)
	return split(packet, o, true, func(p []byte, _ bool) {
		query, reply := d.aliases.Ask(p[ipHeader+atUDPEnd:])
		d.port.AskDNS(now, query, func(now time.Time, answer []byte) {
			d.deliver(now, addr.Resolver, pack(dnsPacket(d.ID, port, reply(answer)), false))
		})
	})
}

func dnsPacket(to addr.ID, port uint16, reply []byte) []byte {
	const hopLimit = 64
	payload := append(make([]byte, 0, netns.MTU), 0, 0, 0, 0, unix.IPPROTO_UDP, hopLimit)
	for _, field := range [...]uint16{dnsPort, port, uint16(atUDPEnd + len(reply)), 0} {
		payload = binary.BigEndian.AppendUint16(payload, field)
	}
	packet := appendUnpacked(nil, addr.Resolver, to, append(payload, reply...))
	seedChecksum(packet, atUDPChecksum)
	finishChecksum(packet[ipHeader:], atUDPChecksum)
	return packet
}
