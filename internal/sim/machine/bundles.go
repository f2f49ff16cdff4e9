package machine

import (
	"cmp"
	"strings"

	"tideline/internal/core/replica"
	"tideline/internal/core/wire"
)

// Door does what a real listener does: it gathers each user's appends into bundles, and makes the replies from their answers.
type Door struct {
	open    []*wire.UserBundle
	spare   []*wire.UserBundle
	replies []replica.ToClient
	lookups *lookups // May be nil.
	// admitted has every user that the node has ever known. This door notices no removal, as a real one may not for a while.
	admitted map[string]wire.Admission
}

// EmployeePrefix begins the name of each simulated user who is in the log. The others are not judged.
const EmployeePrefix = "user"

func (d *Door) admissionOf(user string) wire.Admission {
	if !strings.HasPrefix(user, EmployeePrefix) {
		return wire.Admission{}
	}
	return cmp.Or(d.admitted[user], wire.Admission{User: wire.UserOfOwner(user)})
}

func (d *Door) admit(users []*wire.User) {
	if d.admitted == nil {
		d.admitted = map[string]wire.Admission{}
	}
	for _, user := range users {
		d.admitted[user.Owner()] = user.Admission()
	}
}

// Step gives the replica a round's events. Appends wait in their bundles until the end, or for another event of their connection.
func (d *Door) Step(to *replica.Replica, now replica.Now, events []replica.Event) {
	handOver := func() {
		for _, bundle := range d.open {
			if d.lookups != nil {
				d.lookups.attachRows(bundle)
			}
			to.Step(now, replica.FromDoor{Bundle: bundle})
		}
		d.open = d.open[:0]
	}
	for _, event := range events {
		switch event := event.(type) {
		case replica.FromClient:
			if request, isAppend := event.Message.(*wire.AppendRequest); isAppend && request.Check() == nil {
				d.bundleFor(request.Owner, event.Connection, handOver).Add(uint64(event.Connection), request)
				continue
			}
			if d.holder(event.Connection) != nil {
				handOver()
			}
		case replica.ClientGone:
			handOver()
		}
		to.Step(now, event)
	}
	handOver()
}

// holder is the open bundle that has an append of this connection, if any.
func (d *Door) holder(connection replica.Connection) *wire.UserBundle {
	for _, bundle := range d.open {
		for _, sender := range bundle.Senders {
			if sender.Connection == uint64(connection) {
				return bundle
			}
		}
	}
	return nil
}

func (d *Door) bundleFor(user string, connection replica.Connection, handOver func()) *wire.UserBundle {
	const fullBundleAppends = 32
	if held := d.holder(connection); held != nil && held.Owner() != user {
		handOver()
	}
	for _, bundle := range d.open {
		if bundle.Owner() != user {
			continue
		}
		if bundle.Len() < fullBundleAppends {
			return bundle
		}
		handOver()
		break
	}
	var fresh *wire.UserBundle
	if last := len(d.spare) - 1; last >= 0 {
		fresh, d.spare = d.spare[last], d.spare[:last]
	} else {
		fresh = &wire.UserBundle{Door: d}
	}
	fresh.Reset(user)
	fresh.Admission = d.admissionOf(user)
	d.open = append(d.open, fresh)
	return fresh
}

// Reply turns the answers into replies. It then uses the spent bundles again as soon as it can, so that it shows if they were needed.
func (d *Door) Reply(effects *replica.Effects) {
	if effects.Users != nil {
		d.admit(effects.Users.All)
	}
	d.replies = d.replies[:0]
	for _, out := range effects.ToClients {
		if out.Answer != nil {
			d.replies = out.Answer.AppendReplies(d.replies)
		} else {
			d.replies = append(d.replies, out)
		}
	}
	effects.ToClients = d.replies
	for _, bundle := range effects.Spent {
		bundle.Reset("")
		d.spare = append(d.spare, bundle)
	}
}
