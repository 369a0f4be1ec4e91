package cli

import "testing"

func TestABandwidthNeedsItsUnit(t *testing.T) {
	for text, want := range map[string]bitRate{"0": 0, "2Gbit": 2e9, "1.5gbit/s": 15e8, "500 Mbit": 5e8} {
		if got := bitRate(1); got.Set(text) != nil || got != want {
			t.Errorf("%q gave %d", text, got)
		}
	}
	for _, text := range []string{"", "bit", "500", "2G", "2GB", "2GB/s", "-1Gbit", "fastbit", "1,5Gbit"} {
		if new(bitRate).Set(text) == nil {
			t.Errorf("%q was taken", text)
		}
	}
}
