package wire

// Voucher is a relay's proof that a user has logged in there. It goes to a replica, inside TLS, before that user's first
// write on the connection.
//
// Key is SCRAM's ClientKey (RFC 5802), which every kind of login reveals to the server. The file of users holds only its
// hash. So a replica can check a voucher, and a relay cannot make one up for a user who has never come to it.
type Voucher struct {
	User string
	Key  []byte
	// Token does as well, if the user has logged in with one. The replica checks it for itself.
	Token string
}

const tagVoucher = 64

func (*Voucher) messageTag() uint8 { return tagVoucher }

func (v *Voucher) Fields(c *Codec) {
	c.Text(&v.User)
	c.Bytes(&v.Key)
	c.Text(&v.Token)
}
