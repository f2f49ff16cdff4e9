package broker

import "strings"

// RoamingSuffix ends the ID of a client that is to get by without reaching the leader. Every replica names itself as
// the leader to such a client, and passes its batches on.
//
// The client has to ask for this. One that cannot reach the leader only sends the others for metadata about once a
// second, and so do healthy clients, and tools that want the truth.
const RoamingSuffix = ".roaming"

func (x *exchange) roams() bool { return strings.HasSuffix(x.Client, RoamingSuffix) }
