package access

import (
	"fmt"

	"tideline/internal/core/wire"
)

// Judge returns the refusal of a request that the user may not make, or nil. A kind of message that is not listed
// here is refused, so a new one is closed to everyone until it is given a rule. Here and below, the user is given by wire.User.Owner.
func (r *Rights) Judge(user string, message wire.Message) *wire.Result {
	var id wire.RequestID
	var lacking string
	switch request := message.(type) {
	case *wire.Hello, *wire.Ping, *wire.Credit, *wire.Cancel:
	case *wire.StatusRequest:
		if request.CheckDisk && !r.Admin.CoverEverything() {
			id, lacking = request.ID, "administer the cluster"
		}
	case wire.Write:
		id, lacking = request.Routing().ID, r.lacksToWrite(user, request)
	case *wire.ReadRequest:
		id, lacking = request.ID, r.lacksToRead(request)
		if back := request.ReadBack; back != nil && r.Append.Cover(back.Stream) {
			lacking = ""
		}
	case *wire.EndRequest:
		id, lacking = request.ID, r.lacksToSee(request.Streams...)
	case *wire.IntroduceRequest:
		if !r.Admin.CoverEverything() {
			id, lacking = request.ID, "administer the cluster"
		}
	case *wire.ResumeRequest:
		if !r.Admin.CoverEverything() {
			id, lacking = request.ID, "administer the cluster"
		}
	case *wire.CatalogRequest:
		if request.ListUsers && !r.Admin.CoverEverything() {
			id, lacking = request.ID, "administer the cluster"
		} else if request.Group != "" && !r.Groups.CoverGroup(request.Group) {
			id, lacking = request.ID, fmt.Sprintf("use group %q", request.Group)
		} else {
			id, lacking = request.ID, r.lacksToUseCursors(request.Cursors...)
		}
	default:
		lacking = "send that message"
	}
	if lacking == "" {
		return nil
	}
	return &wire.Result{ID: id, Code: wire.Denied, Detail: fmt.Sprintf("user %q has no right to %s", wire.UserOfOwner(user), lacking)}
}

func (r *Rights) lacksToRead(request *wire.ReadRequest) string {
	switch prefix := request.Filter.Prefix; {
	case len(request.Streams) > 0 || r.Read.coverAllFrom(prefix):
	case prefix == "":
		return "read everything: name the streams to read"
	default:
		return fmt.Sprintf("read every stream that begins with %.255q", prefix)
	}
	for _, stream := range request.Streams {
		if !r.Reads(stream) {
			return fmt.Sprintf("read stream %.255q", stream)
		}
	}
	return ""
}

func (r *Rights) lacksToSee(streams ...string) string {
	for _, stream := range streams {
		if !r.sees(stream) {
			return fmt.Sprintf("know where stream %.255q ends", stream)
		}
	}
	return ""
}

func (r *Rights) lacksToWrite(user string, write wire.Write) string {
	switch request := write.(type) {
	case *wire.AppendRequest:
		return r.lacksToAppend(user, request)
	case *wire.ClientRequest:
		if len(r.Append) == 0 {
			return "append to any stream"
		}
		return lacksToUse(user, request.Client)
	case *wire.TopicRequest:
		// An erasure has the whole log copied.
		if (request.Action == wire.EraseStream || request.ChangesDefaults() || request.Name == wire.AuditStream) && !r.Admin.CoverEverything() {
			return "administer the cluster"
		}
		// An append makes a stream, so it is no more to make the topic that shows it.
		plain := request.Action == wire.CreateTopic && request.Partitions == 1 && len(request.Changes) == 0 && r.Append.Cover(request.Name)
		if !plain && !r.Admin.Cover(request.Name) {
			return fmt.Sprintf("administer topic %.255q", request.Name)
		}
	case *wire.TxnRequest: // Each user has its own transactional IDs, and a batch is judged as it is staged.
		if len(r.Append)+len(r.Groups) == 0 {
			return "append to any stream, or use any group"
		}
		for _, stream := range request.Streams {
			if !r.Append.Cover(stream) {
				return fmt.Sprintf("append to stream %.255q", stream)
			}
		}
	case *wire.CursorRequest:
		return r.lacksToUseCursors(request.Names()...)
	case *wire.UsersRequest:
		if !r.Admin.CoverEverything() {
			return "administer the cluster"
		}
		if request.Change.Imports != 0 {
			return "speak for a replica's file of users"
		}
	case *wire.HandoverRequest, *wire.MemberRequest, *wire.GiveUpRequest, *wire.FinalizeRequest:
		if !r.Admin.CoverEverything() {
			return "administer the cluster"
		}
	case *wire.ShardsRequest:
		if !request.AsksForDeals() || len(r.Groups) == 0 {
			return "send that message"
		}
	default:
		return "send that message" // Such as a change to a group, which is for the coordinator alone to decide.
	}
	return ""
}

func (r *Rights) lacksToAppend(user string, request *wire.AppendRequest) string {
	for _, part := range request.Batches {
		if !r.Append.Cover(part.Stream) || part.Stream == wire.AuditStream {
			return fmt.Sprintf("append to stream %.255q", part.Stream)
		}
	}
	for _, condition := range request.Conditions {
		if lacking := r.lacksToSee(condition.Stream); lacking != "" {
			return lacking
		}
	}
	if request.Rider != nil {
		for _, move := range request.Rider.Moves {
			if lacking := r.lacksToUseCursors(move.Cursor); lacking != "" {
				return lacking
			}
		}
	}
	return lacksToUse(user, request.Client)
}

func (r *Rights) lacksToUseCursors(names ...string) string {
	for _, name := range names {
		if !r.Groups.CoverCursor(name) {
			return fmt.Sprintf("use cursor %.255q, which takes the groups right", name)
		}
	}
	return ""
}

func lacksToUse(user, client string) string {
	if _, owner := wire.SplitOwner(client); wire.IsIssued(client) && owner != user {
		return fmt.Sprintf("use client ID %.255q, which was not issued to that user", client)
	}
	return ""
}

// Own returns a request that has passed Judge, marked as the user's and with its IDs made the user's own. It copies a
// request whose client ID it changes, so that a door which sends one twice still names the same ID. Without security the
// user is "", which only erases any owner that the client claimed.
func Own(user string, message wire.Message) wire.Message {
	switch request := message.(type) {
	case *wire.Hello:
		request.SetUser(user)
	case *wire.AppendRequest:
		request.Owner = user
		if user != "" && isNamed(request.Client) {
			owned := *request
			owned.Client = wire.WithOwner(request.Client, user)
			return &owned
		}
	case *wire.ClientRequest:
		owned := *request
		owned.Owner = user
		if isNamed(request.Client) {
			owned.Client = wire.WithOwner(request.Client, user)
		}
		return &owned
	case *wire.TxnRequest:
		request.Owner = user
	case *wire.CursorRequest:
		request.Owner = user
	case *wire.TopicRequest:
		request.Owner = user
	}
	return message
}

// isNamed reports whether a client ID is one that its user chose.
func isNamed(client string) bool { return client != "" && !wire.IsIssued(client) }
