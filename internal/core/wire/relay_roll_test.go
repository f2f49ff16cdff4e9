package wire

import (
	"slices"
	"testing"
)

func TestARelaySetHoldsEveryRelayInAThousandBytes(t *testing.T) {
	var all, even RelaySet
	var odd []NodeID
	for id := FirstRelay; id < FirstGateway; id++ {
		if all = all.With(RelaySetOf(id)); id%2 == 0 {
			even = RelaySetOf(id).With(even)
		} else {
			odd = append(odd, id)
		}
	}
	var decoded RelayRoll
	if err := Unmarshal(Marshal(nil, &RelayRoll{all, even}), &decoded); err != nil || len(all) != 1000 {
		t.Fatalf("the set has %d bytes: %v", len(all), err)
	}
	if got := decoded.Enrolled.Without(decoded.Retired).IDs(); !slices.Equal(got, odd) || even.Without(all) != "" {
		t.Errorf("%d relays are left of %d", len(got), len(odd))
	}
}
