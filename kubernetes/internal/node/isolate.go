package node

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"

	"perch.example/perch/kubernetes/internal/forward"
)

// isolate has the node forward only answers to its pods' eth1, and what comes for a hostPort. That device is for the way
// out, and would lead round Perch's tenants.
func isolate(files []file) error {
	var matches []forward.Match
	for _, f := range files {
		subnets, err := f.subnets()
		if err != nil {
			return fmt.Errorf("%s: %w", f.path, err)
		}
		for _, subnet := range subnets {
			matches = append(matches, slices.Concat(forward.To(subnet), forward.Unasked(), forward.Redirected(false)))
		}
	}
	return forward.Drop("eth1", matches...)
}

// subnets returns those from which a CNI network gives out addresses.
func (f file) subnets() (all []netip.Prefix, err error) {
	type block struct{ Subnet netip.Prefix }
	var network struct {
		Plugins []struct {
			IPAM struct {
				block
				Ranges [][]block
			}
		}
	}
	if filepath.Ext(f.path) == ".conflist" {
		err = json.Unmarshal(f.content, &network)
	}
	for _, p := range network.Plugins {
		for _, b := range append(slices.Concat(p.IPAM.Ranges...), p.IPAM.block) {
			if b.Subnet.IsValid() {
				all = append(all, b.Subnet.Masked())
			}
		}
	}
	return all, err
}
