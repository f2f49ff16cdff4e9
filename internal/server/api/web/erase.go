package web

import (
	"errors"
	"fmt"
	"slices"
	"strconv"

	"tideline/internal/core/caller"
	"tideline/internal/core/erasure"
	"tideline/internal/core/wire"
)

type eraseReply struct {
	Outcome string `json:"outcome"`
	Erasure uint64 `json:"erasure"`
	Entries uint64 `json:"entries"`
}

func erase(v *visit) error {
	key, from, until := optional(v, "key", asText), optional(v, "from_offset", asNumber), optional(v, "until_offset", asNumber)
	target := erasure.Target{Name: v.request.PathValue("name"), Partitions: partitionsOf(v), From: orZero(from), Until: orZero(until)}
	if key != nil {
		target.Key = append([]byte{}, *key...)
	}
	if orZero(optional(v, "all", asFlag)) == (key != nil || from != nil || until != nil) {
		v.note(errors.New("say what to erase: either all, or key, from_offset and until_offset"))
	}
	if until != nil && target.Until <= target.From {
		v.note(errors.New("until_offset must be beyond from_offset"))
	}
	before := optional(v, "until", asNumber)
	if before == nil && until == nil {
		v.note(errors.New("until or until_offset is required: take until from the end that GET /v1/end gives, " +
			"so that a late copy of this request cannot erase later entries"))
	}
	seen := wire.LogID(orZero(optional(v, "revision", asRevision)))
	number, entries, err := target.Erase(erasedLog{v: v, until: (*wire.Index)(before), seen: seen})
	if err != nil {
		return err
	}
	return v.reply(eraseReply{saved, number, entries})
}

func describeErasure(v *visit) error {
	number, err := strconv.ParseUint(v.request.PathValue("number"), 10, 64)
	if err != nil {
		v.note(fmt.Errorf("%q is not the number of an erasure", v.request.PathValue("number")))
	}
	if _, err := v.endOf(nil); err != nil { // This node then knows of every erasure that has been acknowledged.
		return err
	}
	status, err := v.ownStatus()
	if err != nil {
		return err
	}
	if status.Node.IsGateway() {
		return refuse(wire.Unavailable, "this node keeps no log, so it cannot tell how far an erasure is: ask a relay or a replica")
	}
	stage := "hidden"
	switch counts, place := status.Erasures, status.ErasureNumbers.Place(number); {
	case place == 0 || place > counts.Hidden:
		return erasure.Unknown(erasedLog{v: v}, number)
	case place <= min(counts.Erased, counts.Wiped):
		stage = "erased"
	case place <= counts.Collected:
		stage = "collected"
	}
	return v.reply(map[string]string{"stage": stage})
}

// erasedLog is an erasure.Log.
type erasedLog struct {
	v     *visit
	until *wire.Index // If not nil, the streams are taken to end where they did when the log had so many entries.
	seen  wire.LogID  // Records of open transactions have no index yet, so only a revision shows which of them are older than the request.
}

func (l erasedLog) End(streams []string) (*wire.End, error) {
	end, err := l.v.endOf(streams)
	if err != nil || l.until == nil {
		return end, err
	}
	if *l.until > end.Index {
		return nil, refusalOf(&wire.Result{Code: wire.BeyondEnd, Index: end.Index, Detail: "until is beyond the end of the log"})
	}
	for i := 0; err == nil && i < len(streams) && *l.until < end.Index; i++ {
		if end.Offsets[i] > 0 {
			end.Offsets[i], err = l.firstOffsetSince(streams[i], end.Offsets[i], end.Index)
		}
	}
	return end, err
}

// firstOffsetSince finds a stream's first entry that is left from until on. If there is none it gives the stream's end.
func (l erasedLog) firstOffsetSince(stream string, offset wire.Offset, logEnd wire.Index) (wire.Offset, error) {
	errFound := errors.New("found")
	e := exchange{entries: func(entries *wire.Entries) error {
		return l.v.unpack(entries, func(entry *rawEntry) error {
			offset = min(offset, entry.offset)
			return errFound
		})
	}}
	e.Request = &wire.ReadRequest{
		Origin: wire.FromIndex, From: uint64(*l.until), Until: logEnd, Streams: []string{stream},
		Linearizable: true, SkipRemoved: true, SkipDeleted: true, SkipGivenUp: true,
	}
	if err := l.v.carry(&e); err != nil && !errors.Is(err, errFound) {
		return 0, err
	}
	return offset, nil
}

func (l erasedLog) Write(request *wire.TopicRequest) (*wire.Result, error) {
	if request.Staged != nil {
		request.Staged.Seen = &l.seen
	}
	var e exchange
	e.Request = request
	err := l.v.carry(&e)
	if e.Outcome.Verdict == caller.Refused && e.Outcome.Result.Code == wire.Overtaken {
		err = refuseRevision("an open transaction has records to erase, which may be newer than this request: " +
			"to abort it, send this again with the revision that GET /v1/end gives now")
	}
	return e.Outcome.Result, err
}

func (l erasedLog) Keys(part erasure.Part, fromWholeLog bool, visit func(wire.Offset, []byte)) (isCompacted bool, err error) {
	request := &wire.ReadRequest{Origin: wire.FromOldest, Linearizable: true, SkipRemoved: true, Streams: []string{part.Stream}}
	request.SkipDeleted, request.SkipGivenUp = true, true
	if fromWholeLog {
		request.Streams, request.Filter.Prefix = nil, part.Stream
	}
	e := exchange{entries: func(entries *wire.Entries) error {
		isCompacted = isCompacted || slices.ContainsFunc(entries.Removed, func(gap wire.Removal) bool { return gap.Cause.MayLeaveACopy() })
		return l.v.unpack(entries, func(entry *rawEntry) error {
			if entry.stream == part.Stream {
				visit(entry.offset, entry.Key)
			}
			return nil
		})
	}}
	e.Request = request
	err = l.v.carry(&e)
	return isCompacted, err
}

func (erasedLog) Invalid(format string, arguments ...any) error {
	return refuse(wire.Invalid, format, arguments...)
}

func (erasedLog) InDoubt(failure error, detail string) error {
	return inDoubt(detail + ": " + problemOf(failure).Detail)
}
