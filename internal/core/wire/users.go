package wire

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// The bounds on Users. The largest table fits in one message.
const (
	MaxUsers      = 10_000
	MaxUsersBytes = 8 << 20
)

// Verifier can check a password and not reveal it: RFC 5802's stored credentials. It is zero if there is no password.
type Verifier struct {
	Iterations uint32
	Salt       string
	// The keys are never sent to a client. Anyone who tries to log in is told the rest.
	StoredKey, ServerKey string
	// SetAt is when a Kafka request set this one, in Unix milliseconds by its door's clock. It is zero otherwise.
	SetAt uint64
}

// ACL is one that Kafka's tools gave a user. Kind and Operation are Kafka's numbers, and Prefix is written as in a right.
type ACL struct {
	Kind, Operation uint8
	Prefix          string
}

// ACLOrigin says which of a user's rights to some topics or groups were given by themselves, and so outlast an ACL for ALL.
type ACLOrigin struct {
	Kind   uint8 // Kafka's type of resource.
	Prefix string
	Singly RightSet
}

// RightSet has a bit for each of a user's four lists.
type RightSet uint8

// The rights.
const (
	ReadRight RightSet = 1 << iota
	AppendRight
	AdminRight
	GroupsRight
)

// User is who may log in, and what they may then do. Package access gives the lists their meaning.
type User struct {
	Name                        string
	Read, Append, Admin, Groups []string
	Scram256, Scram512          Verifier
	// Subject is what the user's tokens call it, if that is not its name.
	Subject string
	// ACLs are as they were created. They allow nothing by themselves: package useradmin keeps the lists in step with them.
	ACLs []ACL
	// ACLOrigins is what version 6 kept in their place. It has an entry wherever the lists could mislead about what ALL gave.
	ACLOrigins []ACLOrigin
	// AppendRate and ReadRate are in bytes a second at each node, or 0 for no limit.
	AppendRate, ReadRate uint64
	// AddedAfter tells the user from any earlier one of its name. It is the end of the version of the users that it was added to, which
	// the leader fills in. It is zero for the first users, and for those from before it was recorded.
	AddedAfter Position
	// Account is that of the user's Admission, or zero if the user is as it was added. The leader fills it in. It changes with the
	// passwords or the subject, and when a right is taken away.
	Account uint64
}

// Owner is what the log calls the user, in its IDs and in all else that is its own.
func (u *User) Owner() string {
	if u.AddedAfter == 0 {
		return u.Name
	}
	return u.Name + addedMark + strconv.FormatUint(uint64(u.AddedAfter), 36)
}

// TokenName is the name by which a token logs in as the user.
func (u *User) TokenName() string { return cmp.Or(u.Subject, u.Name) }

// Size is about how much memory the user takes, and no less than its encoding.
func (u *User) Size() int {
	const fixed, perName = 256, 16
	size := fixed + len(u.Name) + len(u.Subject)
	for _, names := range [...][]string{u.Read, u.Append, u.Admin, u.Groups} {
		for _, name := range names {
			size += perName + len(name)
		}
	}
	for _, acl := range u.ACLs {
		size += 2*perName + len(acl.Prefix)
	}
	for _, origin := range u.ACLOrigins {
		size += 2*perName + len(origin.Prefix)
	}
	for _, v := range [...]*Verifier{&u.Scram256, &u.Scram512} {
		size += len(v.Salt) + len(v.StoredKey) + len(v.ServerKey)
	}
	return size
}

// Users is all of a cluster's users. Neither it nor any of them is ever changed in place.
type Users struct {
	Version LogID // Of the frame that last changed them, or zero if the log has none yet.
	// Imported is the highest ChangeUsers.Imports so far.
	Imported uint64
	All      []*User // In the order of their names.
}

// Find returns nil if there is no such user.
func (us *Users) Find(name string) *User {
	if at, found := us.search(name); found {
		return us.All[at]
	}
	return nil
}

func (us *Users) search(name string) (int, bool) {
	return slices.BinarySearchFunc(us.All, name, func(u *User, name string) int { return strings.Compare(u.Name, name) })
}

// With is the users after a change that is in the given frame.
func (us Users) With(change *ChangeUsers, frame LogID) Users {
	us.Version, us.Imported, us.All = frame, max(us.Imported, change.Imports), slices.Clone(us.All)
	for _, name := range change.Remove {
		if at, found := us.search(name); found {
			us.All = slices.Delete(us.All, at, at+1)
		}
	}
	for _, user := range change.Put {
		if at, found := us.search(user.Name); found {
			us.All[at] = user
		} else {
			us.All = slices.Insert(us.All, at, user)
		}
	}
	return us
}

// Since is the change that makes these users from earlier ones.
func (us *Users) Since(earlier Users) ChangeUsers {
	change := ChangeUsers{Imports: us.Imported}
	if us.Version == earlier.Version {
		return change
	}
	for _, user := range earlier.All {
		if us.Find(user.Name) == nil {
			change.Remove = append(change.Remove, user.Name)
		}
	}
	for _, user := range us.All {
		if old := earlier.Find(user.Name); old != user && (old == nil || !slices.Equal(Marshal(nil, old), Marshal(nil, user))) {
			change.Put = append(change.Put, user)
		}
	}
	return change
}

// WithoutKeys is what an admin may see.
func (us Users) WithoutKeys() Users {
	us.All = slices.Clone(us.All)
	shown := make([]User, len(us.All))
	for i, user := range us.All {
		shown[i], us.All[i] = *user, &shown[i]
		shown[i].Account = 0 // It may be a digest of the keys.
		for _, v := range [...]*Verifier{&shown[i].Scram256, &shown[i].Scram512} {
			v.StoredKey, v.ServerKey = "", ""
		}
	}
	return us
}

// Size is the sum of the users' sizes.
func (us *Users) Size() int { return usersSize(us.All) }

func usersSize(users []*User) (size int) {
	for _, user := range users {
		size += user.Size()
	}
	return size
}

// ChangeUsers is the command that removes some users, and adds or replaces others.
type ChangeUsers struct {
	Put    []*User
	Remove []string
	// Imports is 0 unless the users are from the leader's file. It is then one more than that file's generation.
	Imports uint64

	version Format // The version of the state whose fields its users have, or zero for the present one.
}

// IsV1 reports whether a release of state version 5 or earlier logged the change.
func (c *ChangeUsers) IsV1() bool { return c.version == 5 }

// Size is about how much memory the change takes, and no less than its encoding.
func (c *ChangeUsers) Size() int {
	size := 32 + usersSize(c.Put)
	for _, name := range c.Remove {
		size += 16 + len(name)
	}
	return size
}

// UsersRequest asks for a change, unless the users are no longer those of a Version, which is ConditionFailed.
// A verifier without keys stands for the one that the user has.
type UsersRequest struct {
	Route
	Ticket  Ticket
	Version LogID
	Change  ChangeUsers
	Aspect  Aspect
	// Resources has a checksum of each name that a grant or revocation is about. If it is empty, the call may be about any.
	Resources []uint32
	// Others are accounts that a revocation is also about, and that Change leaves out since they had nothing to lose. "" stands for all.
	Others []string
}

// MaxResources bounds UsersRequest.Resources, and its Others.
const MaxResources = 8

// Aspect says what a call does to the accounts that it changes. Calls of different aspects do not undo each other, but for
// a grant and a revocation.
type Aspect uint8

// The aspects.
const (
	AnyAspect Aspect = iota
	Grants
	Revocations
	Passwords
	UserQuotas
)

// Undoes reports whether the order of two calls about one account matters.
func (a Aspect) Undoes(other Aspect) bool {
	switch {
	case a == AnyAspect || other == AnyAspect:
		return true
	case a == Grants:
		return other == Revocations
	case a == Revocations:
		return other == Grants
	}
	return a == other
}

// UsersQuery asks a node's source for its users, now and whenever they change.
type UsersQuery struct{ Version LogID }

// UsersReport answers a UsersQuery.
type UsersReport struct {
	AsOf LogID // It gives the users of the log that ends here.
	// AgeMillis is how long ago a leader last confirmed that, as far as the sender knows.
	AgeMillis uint32
	// Change makes them, and their Version, from those of the version Base. If that is zero, it makes them from none.
	Base, Version LogID
	Change        ChangeUsers
}

const (
	tagChangeUsersV1, tagChangeUsersV2, tagChangeUsers = 190, 200, 120
	tagUsersRequest, tagUsersQuery, tagUsersReport     = 191, 192, 193
)

func newChangeUsers(tag uint8) *ChangeUsers {
	switch tag {
	case tagChangeUsersV1:
		return &ChangeUsers{version: 5}
	case tagChangeUsersV2:
		return &ChangeUsers{version: 6}
	}
	return new(ChangeUsers)
}

func (c *ChangeUsers) commandTag() uint8 {
	switch c.version {
	case 5:
		return tagChangeUsersV1
	case 6:
		return tagChangeUsersV2
	}
	return tagChangeUsers
}

func (*UsersRequest) messageTag() uint8 { return tagUsersRequest }
func (*UsersQuery) bodyTag() uint8      { return tagUsersQuery }
func (*UsersReport) bodyTag() uint8     { return tagUsersReport }

func (v *Verifier) Fields(c *Codec) {
	Uint(c, &v.Iterations)
	c.Text(&v.Salt)
	c.Text(&v.StoredKey)
	c.Text(&v.ServerKey)
}

func (u *User) Fields(c *Codec) {
	c.Text(&u.Name)
	for _, names := range [...]*[]string{&u.Read, &u.Append, &u.Admin, &u.Groups} {
		Each(c, names, (*Codec).Text)
	}
	u.Scram256.Fields(c)
	u.Scram512.Fields(c)
	Uint(c, &u.AppendRate)
	Uint(c, &u.ReadRate)
	if c.Since(6) {
		Uint(c, &u.AddedAfter)
		Uint(c, &u.Scram256.SetAt)
		Uint(c, &u.Scram512.SetAt)
		Each(c, &u.ACLOrigins, func(c *Codec, origin *ACLOrigin) {
			Uint(c, &origin.Kind)
			c.Text(&origin.Prefix)
			Uint(c, &origin.Singly)
		})
	}
	if c.Since(7) {
		Uint(c, &u.Account)
		c.Text(&u.Subject)
		Each(c, &u.ACLs, func(c *Codec, acl *ACL) {
			Uint(c, &acl.Kind)
			Uint(c, &acl.Operation)
			c.Text(&acl.Prefix)
		})
	}
}

func codeUsers(c *Codec, users *[]*User) {
	Each(c, users, func(c *Codec, user **User) {
		if c.decoding {
			*user = new(User)
			c.Require(len(*users) <= MaxUsers)
		}
		(*user).Fields(c)
	})
}

func (us *Users) Fields(c *Codec) {
	us.Version.Fields(c)
	Uint(c, &us.Imported)
	codeUsers(c, &us.All)
}

func (c *ChangeUsers) Fields(codec *Codec) {
	version := codec.format
	codec.format = c.version
	codeUsers(codec, &c.Put)
	codec.format = version
	Each(codec, &c.Remove, (*Codec).Text)
	Uint(codec, &c.Imports)
}

func (r *UsersRequest) Fields(c *Codec) {
	r.code(c)
	r.Ticket.Fields(c)
	Uint(c, &r.Aspect)
	Each(c, &r.Resources, Uint)
	c.Require(len(r.Resources) <= MaxResources)
	Each(c, &r.Others, (*Codec).Text)
	c.Require(len(r.Others) <= MaxResources)
	r.Version.Fields(c)
	r.Change.Fields(c)
}

func (q *UsersQuery) Fields(c *Codec) { q.Version.Fields(c) }

func (r *UsersReport) Fields(c *Codec) {
	r.AsOf.Fields(c)
	Uint(c, &r.AgeMillis)
	r.Base.Fields(c)
	r.Version.Fields(c)
	r.Change.Fields(c)
}
