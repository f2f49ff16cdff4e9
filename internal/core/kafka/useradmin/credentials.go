package useradmin

import (
	"cmp"
	"crypto/sha256"
	"crypto/sha512"
	"fmt"
	"hash"
	"slices"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Kafka's numbers for the mechanisms.
const scram256, scram512 = 1, 2

// verifierOf returns nil for any other mechanism.
func verifierOf(user *wire.User, mechanism int8) (*wire.Verifier, func() hash.Hash) {
	switch mechanism {
	case scram256:
		return &user.Scram256, sha256.New
	case scram512:
		return &user.Scram512, sha512.New
	}
	return nil, nil
}

func describeCredentials(request *kmsg.DescribeUserSCRAMCredentialsRequest, response *kmsg.DescribeUserSCRAMCredentialsResponse, draft *access.Draft) {
	var users []*wire.User
	for _, named := range request.Users {
		users = append(users, draft.Peek(named.Name))
	}
	if users == nil {
		users = draft.Users.All
	}
	for _, user := range users {
		result := kmsg.DescribeUserSCRAMCredentialsResponseResult{User: user.Name}
		for _, mechanism := range []int8{scram256, scram512} {
			if verifier, _ := verifierOf(user, mechanism); verifier.Iterations != 0 {
				result.CredentialInfos = append(result.CredentialInfos,
					kmsg.DescribeUserSCRAMCredentialsResponseResultCredentialInfo{Mechanism: mechanism, Iterations: int32(verifier.Iterations)})
			}
		}
		if result.CredentialInfos == nil {
			result.ErrorCode, result.ErrorMessage = protocol.ResourceNotFound, new("that user has no password")
		}
		if result.CredentialInfos != nil || len(request.Users) > 0 {
			response.Results = append(response.Results, result)
		}
	}
}

func alteredUsers(request *kmsg.AlterUserSCRAMCredentialsRequest) (names []string) {
	for _, deletion := range request.Deletions {
		names = append(names, deletion.Name)
	}
	for _, upsertion := range request.Upsertions {
		names = append(names, upsertion.Name)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// isOneChange reports whether the other mechanism was set as the first half of the change that now replaces this one.
// Only its time can show that: see journal/bugs/security/C29-the-other-scram-password.md.
func isOneChange(replaced, other wire.Verifier, now int64) bool {
	const longestPauseMillis, nearer = 5 * 60 * 1000, 4
	pause := max(now-int64(other.SetAt), int64(other.SetAt)-now) // Two doors' clocks may differ.
	return pause <= longestPauseMillis && nearer*pause < int64(other.SetAt)-int64(replaced.SetAt)
}

func alterCredentials(request *kmsg.AlterUserSCRAMCredentialsRequest, draft *access.Draft, now int64) *Refusal {
	unknown := &Refusal{protocol.UnsupportedSASLMechanism, "the mechanisms are SCRAM-SHA-256 and SCRAM-SHA-512"}
	for _, deletion := range request.Deletions {
		verifier, _ := verifierOf(draft.Edit(deletion.Name), deletion.Mechanism)
		if verifier == nil {
			return unknown
		}
		if verifier.Iterations == 0 {
			return &Refusal{protocol.ResourceNotFound, fmt.Sprintf("user %.64q has no password for that mechanism", deletion.Name)}
		}
		*verifier = wire.Verifier{}
	}
	setHere := map[*wire.Verifier]bool{}
	for _, u := range request.Upsertions {
		user := draft.Edit(u.Name)
		verifier, newHash := verifierOf(user, u.Mechanism)
		if verifier == nil {
			return unknown
		}
		// The other mechanism's keys cannot be derived from these, and may be those of the password that is being replaced.
		other, _ := verifierOf(user, scram256+scram512-u.Mechanism)
		if verifier.Iterations != 0 && !setHere[other] && !isOneChange(*verifier, *other, now) {
			*other = wire.Verifier{}
		}
		*verifier = access.NewVerifier(newHash, u.SaltedPassword, string(u.Salt), uint32(u.Iterations))
		verifier.SetAt, setHere[verifier] = uint64(now), true
		if err := cmp.Or(wire.CheckUserName(u.Name), access.CheckVerifier(*verifier, len(u.SaltedPassword))); err != nil {
			return &Refusal{protocol.UnacceptableCredential, err.Error()}
		}
	}
	return nil
}
