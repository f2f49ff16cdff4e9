package wire

// IntroduceRequest gives a replica that is joining the operator's word that another is a member. The answer is a Status.
type IntroduceRequest struct {
	ID     RequestID
	Member NodeID
}

const tagIntroduceRequest = 199

func (*IntroduceRequest) messageTag() uint8 { return tagIntroduceRequest }

func (r *IntroduceRequest) Fields(c *Codec) {
	Uint(c, &r.ID)
	Uint(c, &r.Member)
}
