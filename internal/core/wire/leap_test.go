package wire

import "testing"

func TestOffsetsAreCountedAcrossALeapAndOverAnySpanWithoutOne(t *testing.T) {
	const unit, billion = LeapUnit, 1_000_000_000
	for _, c := range []struct {
		floor             Floor
		from, until, want Offset
	}{
		{0, 0, 600 * billion, 600 * billion},
		{0, 5, 3*unit + 7, 3*unit + 2},
		{0, 7, 5, 0},
		{2 * unit, 1, 2*unit + 7, 6},
		{2 * unit, 9, 2*unit + 7, 0}, // From a lost offset.
		{2 * unit, 0, 600 * billion, 600 * billion},
		{2 * unit, 2*unit + 5, 4 * unit, 2*unit - 5},
	} {
		topic := TopicView{Topic: Topic{Partitions: 1}, Ends: []Offset{c.until}}
		if lag, _ := topic.Lag(CommittedOffset{Offset: int64(c.from)}, c.floor); lag != uint64(c.want) {
			t.Errorf("%+v gives %d", c, lag)
		}
	}
}
