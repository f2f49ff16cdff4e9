package access

import (
	"slices"
	"testing"
)

func TestARightIsExactUnlessItIsWrittenAsAFamily(t *testing.T) {
	names := []string{"orders", "orders#1", "orders-eu", "orders.", "orders.new"}
	for written, want := range map[string][]string{
		"orders": names[:2], "=orders": names[:2], "orders*": names, "*": names,
		"orders.": names[3:], "orders.*": names[3:], "=orders.": names[3:4], "orders-": names[2:3],
	} {
		right := ParsePrefixes([]string{written})
		if got := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !right.Cover(name) }); !slices.Equal(got, want) {
			t.Errorf("%q covers %q", written, got)
		}
	}
	for _, written := range []string{"", "=", "**", "=*", "=a*", "a*b", "*a", "a**"} {
		if (&Rights{Read: ParsePrefixes([]string{written})}).Check() == nil {
			t.Errorf("%q is accepted", written)
		}
	}
}

func TestAStoredRightIsWrittenSoThatItKeepsItsMeaning(t *testing.T) {
	stored := Prefixes{"orders", "=orders", "orders.", "=orders.", "==odd", "*"}
	written := stored.Written()
	if want := []string{"orders*", "orders", "orders.", "=orders.", "==odd", "*"}; !slices.Equal(written, want) || !slices.Equal(ParsePrefixes(written), stored) {
		t.Errorf("they are written %q, which is read as %q", written, ParsePrefixes(written))
	}
}
