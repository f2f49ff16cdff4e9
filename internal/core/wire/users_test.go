package wire

import (
	"encoding/hex"
	"reflect"
	"testing"
)

func TestUsersThatRelease59dc9c7fStoredKeepTheirNames(t *testing.T) {
	logged, _ := hex.DecodeString("be010103616e6e0102612e00000080200473616c740673746f72656406736572766572000000000080100103626f6200")
	inState, _ := hex.DecodeString("038040000103616e6e0102612e00000080200473616c740673746f7265640673657276657200000000008010")
	var command Command
	var users Users
	in, out := Codec{data: logged, decoding: true}, Codec{}
	if codeCommand(&in, &command); in.finish() != nil || UnmarshalVersion(inState, 5, &users) != nil {
		t.Fatal("they do not parse")
	}
	if codeCommand(&out, &command); !reflect.DeepEqual(out.data, logged) {
		t.Errorf("the command is written again as %x", out.data)
	}
	replayed := Users{}.With(command.(*ChangeUsers), users.Version)
	if ann := users.Find("ann"); !reflect.DeepEqual(replayed, users) || ann.Owner() != "ann" || ann.ReadRate != 2048 {
		t.Errorf("the state has %+v, and the command makes %+v", ann, replayed.All[0])
	}
}
