package netrules

import (
	"fmt"

	"github.com/vishvananda/netlink"
)

// checkTheRest fails if the task has added something of a kind that is never copied.
func checkTheRest(device int) error {
	policies, err := netlink.XfrmPolicyList(netlink.FAMILY_ALL)
	if err != nil && !Unsupported(err) {
		return fmt.Errorf("list the IPsec policies: %w", err)
	} else if len(policies) > 0 {
		return Immovable("an IPsec policy")
	}
	disciplines, err := netlink.QdiscList(nil)
	if err != nil && !Unsupported(err) {
		return fmt.Errorf("list the queueing disciplines: %w", err)
	}
	for _, d := range disciplines {
		link := d.Attrs().LinkIndex
		if (link == loopbackIndex || link == device) && d.Attrs().Handle != netlink.HANDLE_NONE { // which the kernel's own have
			return Immovable("the queueing discipline " + d.Type())
		}
	}
	return nil
}
