package wire

import (
	"bytes"
	"slices"
	"testing"
)

// Releases up to e42393b have no reminders, and speak the same version of the protocol.
func TestAnEnvelopeWithoutAReminderIsAsEarlierReleasesCodeIt(t *testing.T) {
	envelope := &Envelope{From: 1, FromBoot: 2, To: 3, ToBoot: 4, Term: 5, Standing: 1, Founding: 6, Echo: 7, Body: &HeartbeatReply{Round: 8}}
	if got, want := Marshal(nil, envelope), []byte{1, 2, 3, 4, 5, 1, 0, 6, 7, tagHeartbeatReply, 8}; !bytes.Equal(got, want) {
		t.Errorf("it is %v, and they need %v", got, want)
	}
	if freshBody(tagReminder) != nil {
		t.Error("a body has the tag of a reminder")
	}
}

func TestEarlierReleasesTakeReadsRemindersForAnEmptySighting(t *testing.T) {
	seen := []Sighting{{Node: 1, Reached: Mark{Term: 2, End: BlockBytes}}}
	got := Marshal(nil, &Pulse{Sightings: seen, ReadsReminders: true, Digest: 3})
	if want := Marshal(nil, &Pulse{Sightings: slices.Concat(seen, []Sighting{{Node: 3}})}); !bytes.Equal(got, want) {
		t.Errorf("it is %v, and they need %v", got, want)
	}
	var theirs Pulse
	if err := Unmarshal(Marshal(nil, &Pulse{Sightings: seen}), &theirs); err != nil || theirs.ReadsReminders {
		t.Errorf("their pulse comes back as %+v, %v", theirs, err)
	}
}
