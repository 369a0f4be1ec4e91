package driver

// LackPeerings names the hosts that have not confirmed the peerings as they now stand.
func (d *Driver) LackPeerings() (hosts []string) {
	for _, h := range d.m.Hosts() {
		applied := h.Acked
		if d.leader != nil {
			if k := d.leader.links.of(h.ID); k != nil && k.current() {
				applied = max(applied, k.acked)
			}
		}
		if d.m.MayLackPeerings(h, applied) {
			hosts = append(hosts, h.Name)
		}
	}
	return hosts
}
