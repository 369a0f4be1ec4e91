package netrules

import "github.com/vishvananda/netlink"

func readMTUs(device int) (mtus [2]int, err error) {
	for i, index := range [2]int{loopbackIndex, device} {
		link, err := netlink.LinkByIndex(index)
		if err != nil {
			return mtus, err
		}
		mtus[i] = link.Attrs().MTU
	}
	return mtus, nil
}

func applyMTUs(mtus [2]int, device int) error {
	fresh, err := readMTUs(device)
	for i, index := range [2]int{loopbackIndex, device} {
		if err == nil && fresh[i] != mtus[i] {
			err = netlink.LinkSetMTU(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: index}}, mtus[i])
		}
	}
	return err
}
