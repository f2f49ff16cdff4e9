package ledger

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"

	"tideline/internal/check/audit"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/sim/failure"
)

// auditTrail holds the committed events to the commands in their frames.
type auditTrail struct {
	entries []audit.Entry
	// due is what the events of the latest command must say. If they are optional, the leader may have made that command unasked.
	due        []dueEvent
	isOptional bool
	members    wire.Membership
}

// secret matches the keys of simulated passwords, and those of entries that may be erased.
var secret = regexp.MustCompile(`0{22}|key\d`)

// dueEvent has any action that contains its own.
type dueEvent struct{ action, object string }

// followTrail is called before each command is applied, and with nil after a frame's last.
func followTrail(l *Ledger, command wire.Command, index wire.Index, frame *sealed) {
	t := &l.trail
	switch command := command.(type) {
	case *wire.Receipt, *wire.Precedent:
		return
	case *wire.Append:
		if part := command.Batches[0]; part.Stream == wire.AuditStream {
			takeEvents(l, wire.Delivery{Stream: part.Stream, Index: index, Batch: part.Batch}, frame)
		}
	}
	if len(t.due) > 0 && !t.isOptional && keepsTrail(l) {
		l.fail(failure.Audited, "the frame %v lacks the events %v", frame.LogID(), t.due)
	}
	t.due, t.isOptional = eventsDue(l, command, frame)
}

// HasUsers reports whether the cluster has security.
func (l *Ledger) HasUsers() bool { return l.rules.HasUsers }

func keepsTrail(l *Ledger) bool { return l.rules.HasUsers && l.Formats.Present() >= wire.AuditFormat }

func takeEvents(l *Ledger, saved wire.Delivery, frame *sealed) {
	t := &l.trail
	if !keepsTrail(l) {
		l.fail(failure.Audited, "the frame %v has events, though the cluster has no users or is not finalized", frame.LogID())
	}
	entries := wire.Entries{Next: wire.Forever}
	entries.Lend([]wire.Delivery{saved})
	_ = caller.Unpack(&entries, func(entry caller.Entry) { // addBatch meets the same error.
		entry.Value = bytes.Clone(entry.Value)
		t.entries = append(t.entries, audit.Entry(entry))
		var event struct{ Action, Object, Outcome string }
		if json.Unmarshal(entry.Value, &event) != nil || secret.Match(entry.Value) {
			l.fail(failure.Audited, "the frame %v has the event %s", frame.LogID(), entry.Value)
		}
		at := slices.IndexFunc(t.due, func(due dueEvent) bool {
			return strings.Contains(event.Action, due.action) && strings.HasPrefix(due.object+event.Object, event.Object)
		})
		if event.Outcome == "done" && at < 0 {
			l.fail(failure.Audited, "the frame %v has the event %s, and no such change", frame.LogID(), entry.Value)
		} else if event.Outcome == "done" {
			t.due, t.isOptional = slices.Delete(t.due, at, at+1), false // A report of rejections may follow any command.
		}
	})
}

func eventsDue(l *Ledger, command wire.Command, frame *sealed) (due []dueEvent, isOptional bool) {
	switch command := command.(type) {
	case *wire.SetTopic:
		return []dueEvent{{"topic.", command.Name}}, false
	case *wire.Trim:
		if command.Deletes {
			return []dueEvent{{"stream.", command.Stream}}, false
		}
		return []dueEvent{{"", command.Stream}}, true // Retention trims too.
	case *wire.Erase:
		return []dueEvent{{"stream.erase", command.Stream}}, false
	case *wire.ChangeTxn:
		return []dueEvent{{"transaction.abort", ""}}, true
	case *wire.GiveUp:
		return []dueEvent{{"log.give_up", ""}}, true // A retry may repeat the command.
	case *wire.SetFormat:
		return []dueEvent{{"upgrade.finalize", ""}}, true // A new cluster's first leader makes one.
	case *wire.RelayRoll:
		for _, id := range command.Retired.IDs() {
			if slices.Contains(l.Formats.relays.IDs(), id) {
				due = append(due, dueEvent{"member.remove", fmt.Sprint(id)})
			}
		}
	case *wire.Membership:
		return l.trail.changeMembers(*command), false
	case *wire.ChangeUsers:
		if len(l.Users) > 0 {
			return usersDue(l.Users.At(frame.End()), command), false
		}
	}
	return due, false
}

// changeMembers leaves out the founders, and the leader's own steps that follow an addition.
func (t *auditTrail) changeMembers(next wire.Membership) (due []dueEvent) {
	before := t.members
	t.members = next
	if _, wasSharing := before.Heir(); wasSharing {
		return nil
	}
	for _, member := range next.Members {
		if _, wasMember := before.Find(member.ID); !wasMember && member.Learner {
			due = append(due, dueEvent{"member.add", fmt.Sprint(member.ID)})
		}
	}
	for _, id := range next.Removed {
		if !slices.Contains(before.Removed, id) {
			due = append(due, dueEvent{"member.remove", fmt.Sprint(id)})
		}
	}
	return due
}

func usersDue(before UsersVersion, change *wire.ChangeUsers) (due []dueEvent) {
	for _, name := range change.Remove {
		if before.byName[name] != nil {
			due = append(due, dueEvent{"user.remove", name})
		}
	}
	for _, user := range change.Put { // Each differs from before, by its rate.
		if before.byName[user.Name] == nil {
			due = append(due, dueEvent{"user.add", user.Name})
		} else {
			due = append(due, dueEvent{"user.change", user.Name})
		}
	}
	return due
}

// Events is the entries of the audit trail with indexes in [from, until).
func (l *Ledger) Events(from, until wire.Index) []audit.Entry {
	all := l.trail.entries
	all = all[sort.Search(len(all), func(i int) bool { return all[i].Index >= from }):]
	return all[:sort.Search(len(all), func(i int) bool { return all[i].Index >= until })]
}
