package wire

import "testing"

func TestANegativeOffsetReplaysAsItsTagMeantIt(t *testing.T) {
	for tag, removes := range map[uint8]bool{10: true, 22: true, 112: false} {
		committedOffsets := []CommittedOffset{{Topic: "t", Offset: -2, Note: "n"}, {Topic: "t", Partition: 1, Offset: 7}}
		stored := Marshal([]byte{tag}, &ChangeGroup{Name: "g", Group: Group{CommittedOffsets: committedOffsets}, v1: tag == 10})
		var command Command
		codeCommand(&Codec{data: stored, decoding: true}, &command)
		got := command.(*ChangeGroup).Changes().CommittedOffsets
		if got[0].IsEmpty() != removes || got[0].Compare(committedOffsets[0]) != 0 || got[1] != committedOffsets[1] {
			t.Errorf("tag %d replays as %+v", tag, got)
		}
	}
}

func TestStagedOffsetsReplayAsTheirTagMeantThem(t *testing.T) {
	for tag, isV1 := range map[uint8]bool{175: true, 178: false} {
		var command Command = &ChangeGroup{Name: "g", Txn: &GroupTxn{v1: isV1}}
		encoder := new(Codec)
		codeCommand(encoder, &command)
		codeCommand(&Codec{data: encoder.data, decoding: true}, &command)
		if command.commandTag() != tag || command.(*ChangeGroup).Txn.IsV1() != isV1 {
			t.Errorf("tag %d replays as %+v", tag, command)
		}
	}
}
