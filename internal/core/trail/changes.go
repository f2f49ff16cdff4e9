package trail

import (
	"cmp"
	"fmt"

	"tideline/internal/core/access"
	"tideline/internal/core/wire"
)

type details = map[string]any

// OfChange is the events of a write that the leader has turned into a command. The users are those before it.
func OfChange(author Author, write wire.Write, command wire.Command, users wire.Users) []Event {
	events := []Event{describe(write)}
	if change, isOfUsers := command.(*wire.ChangeUsers); isOfUsers && change.Imports != 0 {
		events[0] = describeImport(change)
	} else if isOfUsers {
		events = describeUsers(users, change)
	}
	for i := range events {
		events[i].Outcome = Done
		events[i] = author.sign(events[i])
	}
	return events
}

// describe says what a request asks for, whether or not it may.
func describe(message wire.Message) Event {
	switch request := message.(type) {
	case *wire.TopicRequest:
		return describeTopic(request)
	case *wire.MemberRequest:
		if add := request.Add; add.ID != 0 {
			asked := details{"addr": add.Addr, "peer": add.Peer}
			if add.Replaces != 0 {
				asked["replaces"] = add.Replaces
			}
			return Event{Action: "member.add", Object: fmt.Sprint(add.ID), Details: asked}
		}
		return Event{Action: "member.remove", Object: fmt.Sprint(request.Remove)}
	case *wire.GiveUpRequest:
		return Event{Action: "log.give_up", Object: fmt.Sprint(request.Span.From, " to ", request.Span.To)}
	case *wire.FinalizeRequest:
		return Event{Action: "upgrade.finalize", Object: fmt.Sprint(request.Format)}
	case *wire.UsersRequest:
		return Event{Action: "user.change"}
	case *wire.HandoverRequest:
		return Event{Action: "handover"}
	case *wire.AppendRequest, *wire.ClientRequest, *wire.TxnRequest:
		return Event{Action: "append"}
	case *wire.ReadRequest:
		return Event{Action: "read"}
	case *wire.CursorRequest:
		return Event{Action: UseGroup}
	case *wire.EndRequest, *wire.CatalogRequest:
		return Event{Action: Describe}
	}
	return Event{Action: Administer}
}

var topicActions = map[wire.TopicAction]string{
	wire.CreateTopic: "topic.create", wire.GrowTopic: "topic.grow", wire.DeleteTopic: "topic.delete", wire.TrimTopic: "topic.trim",
	wire.ChangeSettings: "topic.configure", wire.ReplaceSettings: "topic.configure", wire.TrimStream: "stream.trim",
	wire.EraseStream: "stream.erase", wire.CloseStream: "stream.close", wire.DeleteStream: "stream.delete",
}

func describeTopic(request *wire.TopicRequest) Event {
	event := Event{Action: cmp.Or(topicActions[request.Action], "topic.configure"), Object: request.Name, Details: details{}}
	switch request.Action {
	case wire.CreateTopic, wire.GrowTopic:
		event.Details["partitions"] = request.Partitions
	case wire.TrimTopic:
		event.Details["partition"], event.Details["before"] = request.Partition, request.Before
	case wire.TrimStream, wire.CloseStream, wire.DeleteStream:
		event.Details["before"] = request.Before
	case wire.ReplaceSettings:
		event.Details["resets_others"] = true
	case wire.EraseStream:
		if request.Staged != nil { // Its key is what is being erased.
			return Event{Action: "transaction.abort", Object: request.Name}
		}
		ranges := make([][2]wire.Offset, len(request.Ranges))
		for i, one := range request.Ranges {
			ranges[i] = [2]wire.Offset{one.From, one.Until}
		}
		event.Details["offsets"] = ranges
	}
	if len(request.Changes) > 0 && request.Action != wire.EraseStream {
		event.Details["settings"] = describeSettings(request.Changes)
	}
	return event
}

// describeSettings gives a setting that is reset as null, and marks items that are added to a list or taken from it.
func describeSettings(changes []wire.SettingChange) details {
	settings := details{}
	for _, change := range changes {
		switch change.Op {
		case wire.ResetValue:
			settings[change.Name] = nil
		case wire.AppendItems:
			settings[change.Name] = "+" + change.Value
		case wire.SubtractItems:
			settings[change.Name] = "-" + change.Value
		default:
			settings[change.Name] = change.Value
		}
	}
	return settings
}

const mostImportedNames = 16

// describeImport is one event, since a file's users may fill a frame by themselves.
func describeImport(change *wire.ChangeUsers) Event {
	names := []string{}
	for _, user := range change.Put[:min(len(change.Put), mostImportedNames)] {
		names = append(names, user.Name)
	}
	return Event{Action: "user.import", Details: details{"users_generation": change.Imports - 1, "count": len(change.Put), "names": names}}
}

// describeUsers has an event for each user who is not as before.
func describeUsers(before wire.Users, change *wire.ChangeUsers) (events []Event) {
	after := before.With(change, wire.LogID{Term: before.Version.Term + 1})
	differences := after.Since(before)
	for _, name := range differences.Remove {
		events = append(events, Event{Action: "user.remove", Object: name})
	}
	for _, user := range differences.Put {
		event, old := Event{Action: "user.change", Object: user.Name, Details: describeUser(user)}, before.Find(user.Name)
		if old == nil {
			event.Action, old = "user.add", new(wire.User)
		}
		if old.Scram256 != user.Scram256 || old.Scram512 != user.Scram512 {
			event.Details["password_changed"] = true
		}
		events = append(events, event)
	}
	return events
}

// describeUser is all that the user now has, since the request bounds that, and not what it had.
func describeUser(user *wire.User) details {
	has := details{}
	for i, right := range [...]access.Prefixes{user.Read, user.Append, user.Admin, user.Groups} {
		if len(right) > 0 {
			has[[...]string{"read", "append", "admin", "groups"}[i]] = right.Written()
		}
	}
	if user.Subject != "" {
		has["subject"] = user.Subject
	}
	if user.AppendRate+user.ReadRate != 0 {
		has["append_rate"], has["read_rate"] = user.AppendRate, user.ReadRate
	}
	return has
}
