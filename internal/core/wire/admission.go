package wire

import (
	"crypto/sha256"
	"encoding/binary"
)

// Admission says by which account a door let a client in, and judged its requests. A door's users may be out of date, so
// whoever acts on such a request first compares this with the account as it now is.
//
// It is zero without security, and for a node's own requests.
type Admission struct {
	User string
	// Account lasts for as long as the user keeps its passwords and loses no right. So what a door allowed by it is still allowed.
	Account uint64
}

// Admission is what a door gives those who log in as the user. A limit on rate is no part of it, since that changes within a session.
func (u *User) Admission() Admission {
	if u.Account != 0 {
		return Admission{User: u.Name, Account: u.Account}
	}
	judged := *u // A digest needs no log, so it also tells whether a node's file has the same first users as the log.
	judged.AppendRate, judged.ReadRate, judged.ACLs, judged.ACLOrigins = 0, 0, nil, nil
	digest := sha256.Sum256(Marshal(nil, &judged))
	return Admission{User: u.Name, Account: binary.LittleEndian.Uint64(digest[:])}
}

func (a *Admission) Fields(c *Codec) {
	c.Text(&a.User)
	c.Require(len(a.User) <= maxUserBytes)
	Uint(c, &a.Account)
}
