package ipv4

import (
	"slices"

	"golang.org/x/sys/unix"

	"perch.example/perch/internal/base/checksum"
)

const (
	icmpHeader, longestQuote, leastMTU = 8, 512, 1280

	echoReply4, unreachable4, echo4, expired4          = 0, 3, 8, 11
	unreachable6, tooBig6, expired6, echo6, echoReply6 = 1, 2, 3, 128, 129

	// unknownNetwork is a code that Linux reports to a UDP socket, unlike the usual one for no route.
	unknownNetwork = 6
)

// A kind is a type and a code.
type kind [2]byte

// kinds pairs IPv4's with IPv6's. The first that fits is taken.
var kinds = [][2]kind{
	{{echo4}, {echo6}},
	{{echoReply4}, {echoReply6}},
	{{unreachable4, unknownNetwork}, {unreachable6, 0}},
	{{unreachable4, 0}, {unreachable6, 0}},
	{{unreachable4, 1}, {unreachable6, 3}}, // no such host
	{{unreachable4, 3}, {unreachable6, 4}}, // no such port
	{{unreachable4, 4}, {tooBig6}},
	{{unreachable4, 13}, {unreachable6, 1}}, // prohibited, as are the next two
	{{unreachable4, 9}, {unreachable6, 5}},
	{{unreachable4, 10}, {unreachable6, 6}},
	{{expired4}, {expired6}},
}

// icmp gives a packet that has its new addresses a new body.
func (t translation) icmp(p *packet) bool {
	if len(p.body) < icmpHeader {
		return false
	}
	from, to := 1, 0
	if p.protocol = unix.IPPROTO_ICMP; p.from.Is6() {
		from, to, p.protocol = 0, 1, unix.IPPROTO_ICMPV6
	}
	i := slices.IndexFunc(kinds, func(pair [2]kind) bool { return pair[from] == kind(p.body) })
	if i < 0 {
		return false
	}
	body := append(slices.Clone(kinds[i][to][:]), 0, 0)
	if as6 := kinds[i][1][0]; as6 >= echo6 {
		body = append(body, p.body[len(body):]...)
	} else if t.quoted {
		return false
	} else {
		var mtu int
		if told := int(be.Uint16(p.body[6:])); as6 == tooBig6 {
			mtu = [2]int{max(told, leastMTU) - Growth, max(told+header6-header4, leastMTU)}[to]
		}
		quote := translation{other: t.other, quoted: true}.apply(slices.Clone(p.body[icmpHeader:min(len(p.body), longestQuote)]))
		if quote == nil {
			return false
		}
		body = append(be.AppendUint32(body, uint32(mtu)), quote...)
		p.length = len(body)
	}
	p.body = body
	p.sumICMP()
	return true
}

func (p packet) sumICMP() {
	var seed uint16
	if p.from.Is6() {
		seed = p.pseudoHeader()
	}
	be.PutUint16(p.body[2:], ^checksum.Add(uint64(seed), p.body))
}

// NoRoute returns a router's answer to an IPv4 packet that has no translation, if it would give one.
func NoRoute(b []byte) []byte {
	p, ok := parse(b, false)
	isEcho := len(p.body) > 0 && p.body[0] == echo4
	if !ok || !Is(b) || !p.first() || !p.to.IsGlobalUnicast() && !p.to.IsLinkLocalUnicast() || p.isICMP() && !isEcho {
		return nil
	}
	body := append([]byte{unreachable4, unknownNetwork, icmpHeader - 1: 0}, b[:min(len(b), longestQuote)]...)
	answer := packet{from: p.to, to: p.from, hops: 64, protocol: unix.IPPROTO_ICMP, length: len(body), body: body}
	answer.sumICMP()
	return answer.build(nil)
}
