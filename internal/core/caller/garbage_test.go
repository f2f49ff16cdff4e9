package caller

import (
	"testing"

	"tideline/internal/core/wire"
)

func TestCheckingAnAppendMakesNoGarbage(t *testing.T) {
	c := New(Config{Seeds: []string{"a:1"}}, [2]uint64{})
	part := wire.StreamBatch{Stream: "s", Batch: wire.NewBatch(wire.Record{Value: make([]byte, 1000)})}
	request := &wire.AppendRequest{Append: wire.Append{Batches: []wire.StreamBatch{part}}}
	if refusal := c.appends.check(request); refusal != nil {
		t.Fatal(refusal)
	}
	if allocations := testing.AllocsPerRun(100, func() { c.appends.check(request) }); allocations > 0 {
		t.Errorf("checking an append allocates %v times", allocations)
	}
}
