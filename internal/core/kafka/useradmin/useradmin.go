// Package useradmin serves Kafka's requests about ACLs, SCRAM credentials and quotas from the log's users. It is pure.
//
// A request is honoured whole or refused whole. To keep an ALLOW and drop the DENY beside it would give more than was asked.
package useradmin

import (
	"fmt"

	"github.com/twmb/franz-go/pkg/kmsg"

	"tideline/internal/core/access"
	"tideline/internal/core/kafka/protocol"
	"tideline/internal/core/wire"
)

// Refusal is why a request has no effect.
type Refusal struct {
	Code   protocol.Code
	Detail string
}

func invalid(format string, arguments ...any) *Refusal {
	return &Refusal{protocol.InvalidRequest, fmt.Sprintf(format, arguments...)}
}

// Serves reports whether a request is this package's.
func Serves(request kmsg.Request) bool {
	switch kmsg.Key(request.Key()) {
	case kmsg.DescribeACLs, kmsg.CreateACLs, kmsg.DeleteACLs, kmsg.DescribeClientQuotas, kmsg.AlterClientQuotas,
		kmsg.DescribeUserSCRAMCredentials, kmsg.AlterUserSCRAMCredentials:
		return true
	}
	return false
}

// Serve returns the response to a request. If there is a change too, the response holds only once that is saved.
// The time is in Unix milliseconds.
func Serve(request kmsg.Request, users wire.Users, now int64) (kmsg.Response, *wire.UsersRequest) {
	draft, response := &access.Draft{Users: users}, Respond(request, Refusal{})
	var refusal *Refusal
	switch request := request.(type) {
	case *kmsg.DescribeACLsRequest:
		describeACLs(request, response.(*kmsg.DescribeACLsResponse), users)
	case *kmsg.CreateACLsRequest:
		refusal = createACLs(request, draft)
	case *kmsg.DeleteACLsRequest:
		refusal = deleteACLs(request, response.(*kmsg.DeleteACLsResponse), draft)
	case *kmsg.DescribeClientQuotasRequest:
		describeQuotas(request, response.(*kmsg.DescribeClientQuotasResponse), users)
	case *kmsg.AlterClientQuotasRequest:
		if refusal = alterQuotas(request, draft); request.ValidateOnly {
			draft = new(access.Draft)
		}
	case *kmsg.DescribeUserSCRAMCredentialsRequest:
		describeCredentials(request, response.(*kmsg.DescribeUserSCRAMCredentialsResponse), draft)
	case *kmsg.AlterUserSCRAMCredentialsRequest:
		refusal = alterCredentials(request, draft, now)
	}
	if refusal != nil {
		return Respond(request, *refusal), nil
	}
	return response, draft.Request()
}

// Respond gives every part of a request one outcome. The zero Refusal is success.
func Respond(request kmsg.Request, outcome Refusal) kmsg.Response {
	code, detail, response := outcome.Code, protocol.Nullable(outcome.Detail), request.ResponseKind()
	switch r := response.(type) {
	case *kmsg.DescribeACLsResponse:
		r.ErrorCode, r.ErrorMessage = code, detail
	case *kmsg.DescribeUserSCRAMCredentialsResponse:
		r.ErrorCode, r.ErrorMessage = code, detail
	case *kmsg.DescribeClientQuotasResponse: // Java cannot read a null list.
		r.ErrorCode, r.ErrorMessage, r.Entries = code, detail, []kmsg.DescribeClientQuotasResponseEntry{}
	case *kmsg.CreateACLsResponse:
		for range request.(*kmsg.CreateACLsRequest).Creations {
			r.Results = append(r.Results, kmsg.CreateACLsResponseResult{ErrorCode: code, ErrorMessage: detail})
		}
	case *kmsg.DeleteACLsResponse:
		for range request.(*kmsg.DeleteACLsRequest).Filters {
			r.Results = append(r.Results, kmsg.DeleteACLsResponseResult{ErrorCode: code, ErrorMessage: detail})
		}
	case *kmsg.AlterClientQuotasResponse:
		for _, entry := range request.(*kmsg.AlterClientQuotasRequest).Entries {
			answer := kmsg.AlterClientQuotasResponseEntry{ErrorCode: code, ErrorMessage: detail}
			for _, part := range entry.Entity {
				answer.Entity = append(answer.Entity, kmsg.AlterClientQuotasResponseEntryEntity{Type: part.Type, Name: part.Name})
			}
			r.Entries = append(r.Entries, answer)
		}
	case *kmsg.AlterUserSCRAMCredentialsResponse:
		for _, name := range alteredUsers(request.(*kmsg.AlterUserSCRAMCredentialsRequest)) {
			r.Results = append(r.Results, kmsg.AlterUserSCRAMCredentialsResponseResult{User: name, ErrorCode: code, ErrorMessage: detail})
		}
	}
	return response
}
