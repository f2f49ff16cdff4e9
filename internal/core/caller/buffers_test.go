package caller

import "testing"

func TestAStripesMemoryIsReusedOnlyAfterTheDriverHasHadIt(t *testing.T) {
	var buffers stripeBuffers
	first := buffers.clone([]byte("first"))
	buffers.noteDelivered(first)
	buffers.clone([]byte("other"))
	if string(first) != "first" {
		t.Fatalf("a delivery became %q before the driver had seen it", first)
	}
	buffers.reclaim()
	second := buffers.clone([]byte("second"))
	third := buffers.clone([]byte("third"))
	if &second[0] != &first[0] || string(second) != "second" || string(third) != "third" {
		t.Errorf("the memory was not reused exactly once: the clones are %q and %q", second, third)
	}
}
