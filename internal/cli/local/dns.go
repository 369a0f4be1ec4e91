package local

import "net/netip"

// DNS returns where a router answers DNS.
func (n *Node) DNS() netip.AddrPort { return netip.AddrPortFrom(n.Locator.AddrPort().Addr(), dnsPort) }

// DNSFlags returns the flags that pass on the upstreams.
func (cfg *Config) DNSFlags() (flags []string) {
	for _, at := range cfg.DNSUpstreams {
		flags = append(flags, "--dns-upstream="+at.String())
	}
	return flags
}

func (c *Cluster) serveDNS(router *Node) {
	router.Command = append(append(router.Command, "--dns="+router.DNS().String()), c.cfg.DNSFlags()...)
}
