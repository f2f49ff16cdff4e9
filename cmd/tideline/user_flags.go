package main

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tideline/client"
)

// userFlags say what a user is to become.
type userFlags struct {
	cluster                           connection
	given                             client.User
	passwordFile                      string
	drawsPassword, noPassword, asJSON bool
}

func rightsByFlag(user *client.User) map[string]*[]string {
	return map[string]*[]string{"read": &user.Read, "append": &user.Append, "admin": &user.Admin, "groups": &user.Groups}
}

func ratesByFlag(user *client.User) map[string]*uint64 {
	return map[string]*uint64{"read-rate": &user.ReadRate, "append-rate": &user.AppendRate}
}

func (f *userFlags) addTo(command *cobra.Command) {
	flags := command.Flags()
	for flag, help := range map[string]string{
		"read":   "names or prefixes of the streams that the user may read",
		"append": "names or prefixes of the streams that the user may append to",
		"admin":  "names or prefixes of the topics that the user may administer; '*' is the cluster and its users too",
		"groups": "names or prefixes of the cursors and Kafka consumer groups that the user may use",
	} {
		flags.StringSliceVar(rightsByFlag(&f.given)[flag], flag, nil, help)
	}
	for flag, rate := range ratesByFlag(&f.given) {
		flags.Var((*byteRate)(rate), flag, "the most bytes a second at each node, such as 10MB, or 0 for no limit")
	}
	flags.StringVar(&f.passwordFile, "new-password-file", "", "give the user the password that is in this file")
	flags.StringVar(&f.given.Subject, "subject", "", "what the user's tokens call it, if that is not its name")
	flags.BoolVar(&f.noPassword, "no-password", false, "let the user log in only with a token")
	flags.BoolVar(&f.asJSON, "json", false, "print the user, with any password that was drawn, as a JSON object")
	command.MarkFlagsMutuallyExclusive("new-password-file", "no-password")
	f.cluster.addFlags(command, "how long to wait for the change")
}

// change returns what the flags do to a user.
func (f *userFlags) change(command *cobra.Command) (_ func(*client.User), err error) {
	if f.drawsPassword {
		f.given.NewPassword = rand.Text()
	} else if command.Flags().Changed("new-password-file") {
		if f.given.NewPassword, err = readSecret(f.passwordFile, "new password"); err != nil {
			return nil, err
		}
	}
	return func(user *client.User) {
		for flag, prefixes := range rightsByFlag(user) {
			if command.Flags().Changed(flag) {
				*prefixes = *rightsByFlag(&f.given)[flag]
			}
		}
		for flag, rate := range ratesByFlag(user) {
			if command.Flags().Changed(flag) {
				*rate = *ratesByFlag(&f.given)[flag]
			}
		}
		if command.Flags().Changed("subject") {
			user.Subject = f.given.Subject
		}
		user.NewPassword = f.given.NewPassword
		user.HasPassword = user.NewPassword != "" || user.HasPassword && !f.noPassword
	}, nil
}

// save prints a password even if the outcome is unknown, since it may then be the only one that works.
func (f *userFlags) save(command *cobra.Command, save func(*client.Client) (client.User, error)) error {
	return f.cluster.with(func(log *client.Client) error {
		user, err := save(log)
		if err == nil {
			defer awaitSameUsers(command, log)
			return f.print(command, user)
		}
		if errors.Is(err, client.ErrUnknown) && f.drawsPassword {
			return errors.Join(fmt.Errorf("%w\nKeep the password that was printed, since the change may have been saved", err), f.print(command, user))
		}
		return err
	})
}

func (f *userFlags) print(command *cobra.Command, user client.User) (err error) {
	if user.NewPassword = ""; f.drawsPassword {
		user.NewPassword = f.given.NewPassword
	}
	if f.asJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(user)
	} else if f.drawsPassword {
		_, err = fmt.Fprintln(command.OutOrStdout(), user.NewPassword)
	}
	return err
}

// byteRate is a flag in bytes a second.
type byteRate uint64

func (r *byteRate) Set(text string) (err error) {
	*(*uint64)(r), err = humanize.ParseBytes(strings.TrimSuffix(text, "/s"))
	if err != nil {
		return errors.New("a rate is bytes a second, such as 500000, 10MB or 1MiB")
	}
	return nil
}

func (r byteRate) String() string {
	if r == 0 {
		return ""
	}
	return humanize.Bytes(uint64(r)) + "/s"
}

func (byteRate) Type() string { return "bytes" }
