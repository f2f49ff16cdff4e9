package trace

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestEqualMessagesAreDescribedAlike(t *testing.T) {
	for _, build := range []func() wire.Message{
		func() wire.Message { return &wire.Result{Ticket: new(wire.Ticket)} },
		func() wire.Message { return &wire.ReadRequest{ReadBack: new(wire.ReadBack)} },
	} {
		one, other := build(), build()
		if DescribeMessage(one) != DescribeMessage(other) {
			t.Errorf("%s differs from %s", DescribeMessage(one), DescribeMessage(other))
		}
	}
}
