package main

// The part of the judge that replays each parcel's calls against streams.md.

// parcelState is a stream and its client ID, as the confirmed calls have left them.
type parcelState struct {
	entries         []int   // The step that appended each.
	offsets         []int64 // Of each.
	start           int     // How many of them are deleted.
	isRestored      bool    // The log has been restored since the last of them, so the next must leap.
	closed, deleted bool

	sequence, numberedOffset int64 // Of the last numbered append.
	numberedStep             int
}

func (p *parcelState) next() int64 {
	if len(p.offsets) == 0 {
		return 0
	}
	return p.offsets[len(p.offsets)-1] + 1
}

// isPlaced reports whether the next entry may have an offset. After a restore the offsets leap once, by a multiple of 10^12.
func (p *parcelState) isPlaced(offset int64) bool {
	if p.isRestored {
		return offset > p.next() && (offset-p.next())%1e12 == 0
	}
	return offset == p.next()
}

func (p *parcelState) apply(number int, step *Step) {
	if step.Answer != "ok" {
		return
	}
	switch step.Kind {
	case "append":
		if step.Door != "kafka" {
			p.sequence, p.numberedOffset, p.numberedStep = p.sequence+1, step.Number, number
		}
		p.entries, p.offsets, p.deleted, p.isRestored = append(p.entries, number), append(p.offsets, step.Number), false, false
	case "close":
		p.closed = true
	case "delete":
		p.start, p.deleted = len(p.entries), true
	}
}

// allows names the promise that a step's answer rests on, and says whether the answer is right.
func (p *parcelState) allows(step *Step, mayExpire bool) (promise string, isRight bool) {
	told := func(answer string, number int64) bool { return step.Answer == answer && step.Number == number }
	isStale := step.If >= 0 && step.If != p.next()
	failed := isStale && told("condition_failed", p.next())
	switch step.Kind {
	case "append":
		if p.closed || p.deleted && step.If >= 0 {
			return "P170", step.Answer == "stream_ended" || failed && !p.deleted
		}
		return "P169", failed || !isStale && step.Answer == "ok" && p.isPlaced(step.Number)
	case "close", "delete":
		return "P170", failed || !isStale && step.Answer == "ok"
	case "repeat": // A producer's first batch under a new date may be a fresh start (P65), so it can be called unknown. It must add nothing.
		isDoubted := step.Door == "producer" && p.sequence == 1 && step.Answer == "UNKNOWN_SERVER_ERROR"
		return "P169", told("ok", p.numberedOffset) || isDoubted
	case "end":
		return "P169", told("ok", p.next())
	case "last":
		return "P169", told("ok", p.sequence)
	case "list":
		return "P171", !p.deleted && told("ok", p.next()) || (p.deleted || mayExpire) && told("ok", -1)
	}
	from := len(p.entries) - len(step.Got)
	isRight = step.Answer == "ok" && (from == p.start || mayExpire && from > p.start)
	for i, g := range step.Got {
		isRight = isRight && g.Offset == p.offsets[from+i] && g.Put == p.entries[from+i]
	}
	return "P169", isRight
}

func (j *judge) parcels() {
	for _, p := range j.Parcels {
		var state parcelState
		hasExpired, isAfterRestore := false, false
		for number, step := range p.Steps {
			if !j.hold("P18", step.Answer != "", "%s had no certain answer in a minute: %+v", p.Name, *step) {
				break
			}
			if !isAfterRestore && j.RestoredAt > 0 && step.At > j.RestoredAt {
				isAfterRestore, state.isRestored = true, true
			}
			promise, isRight := state.allows(step, p.MayExpire)
			if j.Counts["calls for parcels at "+step.Door]++; hasExpired {
				promise = "P176"
			} else if p.isDormant() {
				promise = "P179"
			}
			if !j.hold(promise, isRight, "%s was %+v, and its step %d was %+v", p.Name, state, number, *step) {
				break
			}
			isVacant := step.Kind == "list" && step.Number < 0 || step.Kind == "read" && len(step.Got) == 0
			hasExpired = hasExpired || isVacant && !state.deleted
			state.apply(number, step)
		}
	}
}
