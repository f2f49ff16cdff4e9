package quota

import (
	"slices"

	"tideline/internal/core/wire"
)

// Forgotten bounds the times of all the batches of one user's producers that the log has forgotten. Those times are
// the producers' own, so no two clocks need agree.
type Forgotten struct {
	Until int64 // 0 if there are none.
	// MisdatedID is the highest producer that had a batch from the future. To count that time would put all of the user's
	// later producers in doubt as well.
	MisdatedID uint64
}

func (f Forgotten) MayInclude(id uint64, time int64) bool {
	return time <= f.Until || id <= f.MisdatedID
}

func (f *Forgotten) Merge(other Forgotten) {
	f.Until = max(f.Until, other.Until)
	f.MisdatedID = max(f.MisdatedID, other.MisdatedID)
}

// NamesakesOf lists the other users of an owner's name.
func (s *Accounts) NamesakesOf(owner string) (others []string) {
	name := wire.UserOfOwner(owner)
	if name == owner {
		return nil // It is the first of that name.
	}
	for i := range s.List {
		if other := s.List[i].User; other != owner && wire.UserOfOwner(other) == name {
			others = append(others, other)
		}
	}
	return others
}

const accountRowBytes = 64

func AccountCharge(user string) Usage {
	if user == "" {
		return Usage{}
	}
	return Usage{StateBytes: accountRowBytes + int64(len(user))}
}

// AccountID is a user's place in accounts. Rows that can be removed hold one, so that the right user is refunded.
type AccountID uint32

// Anonymous is the account of the user "". It has all of a cluster without security, and rows from before there were accounts.
const Anonymous AccountID = 0

type Account struct {
	User      string
	Used      Usage
	Forgotten Forgotten
}

// Accounts is what each user's rows add up to. An account is never removed, so its ID is stable.
type Accounts struct {
	List   []Account
	ByUser map[string]AccountID
	Total  Usage
	// partial is the command that has been charged in part, if there is one. A budget leaves that part out, since it holds
	// the command's whole reservation until the end.
	partial struct {
		isOpen      bool
		user        string
		totalBefore Usage
	}
}

func NewAccounts() Accounts {
	return Accounts{List: []Account{Anonymous: {}}, ByUser: map[string]AccountID{"": Anonymous}}
}

// Open returns a user's account, making it if need be.
func (a *Accounts) Open(user string) AccountID {
	id, exists := a.ByUser[user]
	if !exists {
		id = AccountID(len(a.List))
		a.List = append(a.List, Account{User: user})
		a.ByUser[user] = id
		a.Charge(id, AccountCharge(user))
	}
	return id
}

func (a *Accounts) usedBy(user string) Usage {
	if id, exists := a.ByUser[user]; exists {
		return a.List[id].Used
	}
	return Usage{}
}

func (a *Accounts) Charge(id AccountID, amount Usage) {
	a.List[id].Used.Add(amount)
	a.Total.Add(amount)
}

// ChargeOne is charge for one resource. It is for what changes with each append, where adding up them all took 70 ns.
func (a *Accounts) ChargeOne(id AccountID, kind Resource, amount int64) {
	a.List[id].Used[kind] += amount
	a.Total[kind] += amount
}

func (a *Accounts) Refund(id AccountID, amount Usage) { a.Charge(id, amount.Negated()) }

// BeginPartial comes before a command that is applied in slices, between which a leader may plan. Only its user is charged meanwhile.
func (a *Accounts) BeginPartial(user string) {
	a.partial.isOpen, a.partial.user, a.partial.totalBefore = true, user, a.Total
}

// EndPartial follows its last slice.
func (a *Accounts) EndPartial() { a.partial.isOpen = false }

// User is the one whose account it is.
func (a *Accounts) User(id AccountID) string { return a.List[id].User }

// Require fails a decoding in which a row names an account that does not exist.
func (a *Accounts) Require(c *wire.Codec, id AccountID) { c.Require(int(id) < len(a.List)) }

func (a *Accounts) Freeze() []Account { return slices.Clone(a.List) }

func (a *Accounts) Decode(c *wire.Codec) {
	wire.List(c, &a.List)
	c.Require(len(a.List) > 0 && a.List[Anonymous].User == "")
	for id, account := range a.List {
		a.ByUser[account.User] = AccountID(id)
		a.Total.Add(account.Used)
	}
	c.Require(len(a.ByUser) == len(a.List))
}

func (a *Account) Fields(c *wire.Codec) {
	c.Text(&a.User)
	for i := range a.Used {
		if Resource(i) < StreamBytes || c.Since(5) {
			wire.Int(c, &a.Used[i])
		}
	}
	wire.Int(c, &a.Forgotten.Until)
	wire.Uint(c, &a.Forgotten.MisdatedID)
}

// Explain is for a row of state versions 3 and 4. Those charged streams as StateBytes, so all of that is first taken for
// streams', and each other row then claims its own.
func (a *Accounts) Explain(c *wire.Codec, id AccountID, charge Usage) {
	if a.Require(c, id); !c.Failed() {
		a.Charge(id, Usage{StateBytes: charge[StateBytes], StreamBytes: -charge[StateBytes]})
	}
}
