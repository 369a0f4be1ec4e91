package local

import "testing"

// Without a claim, 900 draws from 65,024 subnets would repeat one in all but 2 runs of 1,000.
func TestClustersWithNoNodeRunningHaveDifferentAddresses(t *testing.T) {
	taken := map[string]bool{}
	for range 900 {
		at, claim, err := claimSubnet()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = claim.Close() })
		first := at(1).String()
		if taken[first] {
			t.Fatalf("two have %s", first)
		}
		taken[first] = true
	}
}
