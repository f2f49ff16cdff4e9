package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"tideline/internal/core/access"
	"tideline/internal/core/caller"
	"tideline/internal/core/wire"
	"tideline/internal/net/password"
)

// User is who may log in, and what they may do. Only a user with the Admin right to "*" may see or change users.
type User struct {
	Name string `json:"name"`
	// Each right is a list. "orders" is that one topic, stream or group. What ends in '*' or one of . - _ / : # is all the names that
	// begin so, unless it begins with '='. "*" is everything. No right implies another.
	Read   []string `json:"read"`
	Append []string `json:"append"`
	Admin  []string `json:"admin"`
	Groups []string `json:"groups"`
	// AppendRate and ReadRate are in bytes a second at each node, or 0 for no limit.
	AppendRate uint64 `json:"append_rate"`
	ReadRate   uint64 `json:"read_rate"`
	// Subject is what the user's tokens call it, if that is not its name. It may have any characters, such as ':' and '@'.
	Subject string `json:"subject,omitempty"`
	// HasPassword is false for a user who can log in only with a token. ChangeUser takes the password away if it is made false.
	HasPassword bool `json:"has_password"`
	// NewPassword, unless it is empty, is what AddUser or ChangeUser sets. Only its salted hashes leave this process.
	NewPassword string `json:"password,omitempty"`
}

func userOf(u *wire.User) User {
	list := access.Prefixes.Written
	return User{
		Name: u.Name, Subject: u.Subject, Read: list(u.Read), Append: list(u.Append), Admin: list(u.Admin), Groups: list(u.Groups),
		AppendRate: u.AppendRate, ReadRate: u.ReadRate, HasPassword: u.Scram256.Iterations+u.Scram512.Iterations > 0,
	}
}

func (u *User) copyTo(stored *wire.User) error {
	stored.Read, stored.Append = access.ParsePrefixes(u.Read), access.ParsePrefixes(u.Append)
	stored.Admin, stored.Groups = access.ParsePrefixes(u.Admin), access.ParsePrefixes(u.Groups)
	stored.Subject, stored.AppendRate, stored.ReadRate = u.Subject, u.AppendRate, u.ReadRate
	if u.NewPassword != "" {
		return password.Set(stored, u.NewPassword)
	}
	if !u.HasPassword {
		stored.Scram256, stored.Scram512 = wire.Verifier{}, wire.Verifier{}
	}
	return nil
}

// Users yields the cluster's users, in the order of their names.
func (c *Client) Users(ctx context.Context) iter.Seq2[User, error] {
	return listPages(ctx, c, wire.CatalogRequest{ListUsers: true}, func(page *wire.Catalog) (users []User, _ error) {
		for _, user := range page.Users.All {
			users = append(users, userOf(user))
		}
		return users, nil
	})
}

// User describes one user, or fails with ErrInvalid.
func (c *Client) User(ctx context.Context, name string) (User, error) {
	for user, err := range c.Users(ctx) {
		if err != nil || user.Name == name {
			return user, err
		}
	}
	return User{}, noUser(name)
}

func noUser(name string) error {
	return &Error{Detail: fmt.Sprintf("there is no user %q", name), reason: ErrInvalid}
}

// AddUser adds a user, or fails with ErrInvalid if there is one of that name.
func (c *Client) AddUser(ctx context.Context, user User) (User, error) {
	added := &wire.User{Name: user.Name}
	if err := user.copyTo(added); err != nil {
		return User{}, &Error{Detail: err.Error(), reason: ErrInvalid}
	}
	return userOf(added), c.changeUsers(ctx, func(draft *access.Draft) error {
		if draft.Users.Find(user.Name) != nil {
			return &Error{Detail: fmt.Sprintf("user %q exists", user.Name), reason: ErrInvalid}
		}
		*draft.Edit(user.Name) = *added
		return nil
	})
}

// ChangeUser has a function change a user, and saves the result. It calls the function again if any user has changed meanwhile.
// A new password or the loss of a right ends the user's connections, and its clients then log in again.
func (c *Client) ChangeUser(ctx context.Context, name string, change func(*User)) (changed User, err error) {
	err = c.changeUsers(ctx, func(draft *access.Draft) error {
		if draft.Users.Find(name) == nil {
			return noUser(name)
		}
		stored := draft.Edit(name)
		user := userOf(stored)
		if change(&user); user.Name != name {
			return &Error{Detail: "a user cannot be renamed", reason: ErrInvalid}
		}
		if err := user.copyTo(stored); err != nil {
			return &Error{Detail: err.Error(), reason: ErrInvalid}
		}
		changed = userOf(stored)
		return nil
	})
	return changed, err
}

// RemoveUser removes a user and ends its connections, or fails with ErrInvalid if there is none. What it has written stays.
func (c *Client) RemoveUser(ctx context.Context, name string) error {
	return c.changeUsers(ctx, func(draft *access.Draft) error {
		if draft.Users.Find(name) == nil {
			return noUser(name)
		}
		draft.Remove(name)
		return nil
	})
}

// changeUsers reads, edits and writes until nothing has come between.
func (c *Client) changeUsers(ctx context.Context, edit func(draft *access.Draft) error) error {
	ctx, cancel := c.shareTimeout(ctx)
	defer cancel()
	for {
		catalog, err := c.catalog(ctx, wire.CatalogRequest{ListUsers: true})
		if err != nil {
			return err
		}
		draft := access.Draft{Users: catalog.Users}
		if err := edit(&draft); err != nil {
			return err
		}
		call := &caller.Call{Request: cmp.Or(draft.Request(), access.NoChange(catalog.Users))}
		if err := c.do(ctx, call); call.Outcome.Verdict != caller.Refused || call.Outcome.Result.Code != wire.ConditionFailed {
			return err
		}
	}
}
