// Package testnet gives tests loopback addresses that other test runs do not use.
package testnet

import (
	"math/rand/v2"
	"net/netip"

	"perch.example/perch/addr"
)

// Locators returns n locators in one random /24 of 127.0.0.0/8. Their random port
// lies below the kernel's ephemeral range.
func Locators(n int) []addr.Locator {
	second, third, port := byte(1+rand.N(254)), byte(rand.N(256)), uint16(20_000+rand.N(10_000))
	locators := make([]addr.Locator, n)
	for i := range locators {
		locators[i], _ = addr.LocatorFrom(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, second, third, byte(1 + i)}), port))
	}
	return locators
}
