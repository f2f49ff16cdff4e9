package store

import (
	"errors"

	"tideline/internal/core/wire"
)

// A full archive can take neither the frame nor the state that tells of a deletion. It is given a small note instead, so that a restore
// does not take the purged segments for lost.

// DeletionText is what every such note holds.
const DeletionText = "Tideline's retention deleted the segments before this one while the archive was full. Only this object's name counts.\n"

// DeletionName is the name of the note that the segments before one are deleted.
func DeletionName(history wire.History, before wire.Segment) string {
	return NumberedPrefix(history.TermStartBefore((before+1).Start()).Cluster, before) + "deletion"
}

// RunWithNote is Run for a full archive. Objects go before the note only if there is no room even for that.
func (p Purge) RunWithNote(devices Devices) (isDone bool, err error) {
	refusal := p.putNote(devices)
	if refusal != nil && !errors.Is(refusal, ErrNoSpace) {
		return false, refusal
	}
	if isDone, err = p.Run(devices); refusal != nil {
		err = errors.Join(err, p.putNote(devices))
	}
	return isDone, err
}

func (p Purge) putNote(devices Devices) error {
	name, text := DeletionName(p.History, p.Before), []byte(DeletionText)
	if err := CheckIdentity(devices.Archive, p.ID); err != nil {
		return err
	}
	signatures, err := signaturesOf(devices, name, wire.HashOf(text))
	if err != nil {
		return err
	}
	return putAll(devices, maxHashObjectBytes, signatures, []object{{name, Parts{text}}})
}

// PutSecondCopy makes sure that an archived state, whose bytes are given, is there twice.
func PutSecondCopy(archive Archive, id wire.ArchiveID, history wire.History, stateName string, data []byte) error {
	second := object{StateCopyName(stateName, wire.HashOf(data)), Parts{data}}
	if err := CheckIdentity(archive, id); err != nil {
		return err
	}
	if err := second.put(Devices{Archive: archive}.fenced(history), surveyBytes); err != nil {
		return err
	}
	segment, _ := NumberOf(stateName)
	return retractIfPurged(archive, history, segment, []object{second})
}
