package wire

import "testing"

func TestANegativeOffsetReplaysAsItsTagMeantIt(t *testing.T) {
	for tag, removes := range map[uint8]bool{10: true, 22: true, 112: false} {
		bookmarks := []Bookmark{{Topic: "t", Offset: -2, Note: "n"}, {Topic: "t", Partition: 1, Offset: 7}}
		stored := Marshal([]byte{tag}, &ChangeGroup{Name: "g", Group: Group{Bookmarks: bookmarks}, v1: tag == 10})
		var command Command
		codeCommand(&Codec{data: stored, decoding: true}, &command)
		got := command.(*ChangeGroup).Changes().Bookmarks
		if got[0].IsEmpty() != removes || got[0].Compare(bookmarks[0]) != 0 || got[1] != bookmarks[1] {
			t.Errorf("tag %d replays as %+v", tag, got)
		}
	}
}
