package packs

import (
	"fmt"
	"testing"

	"tideline/internal/core/wire"
)

func TestNamesStayFewAndForgetNoStream(t *testing.T) {
	var some, all Names
	for i := range 1000 {
		some.add(fmt.Sprint("position-", i))
	}
	all.add("cart")
	if all.addAll(&some); len(all.sorted) > mostNames || all.Concern(wire.Filter{Prefix: "invoice"}) || !all.Concern(wire.Filter{Prefix: "cart"}) {
		t.Fatalf("the names are %q", all.sorted)
	}
	for i := range 1000 {
		if name := fmt.Sprint("position-", i); !all.Concern(wire.Filter{Prefix: name}) {
			t.Fatalf("%q is not among %q", name, all.sorted)
		}
	}
}
