package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tideline/client"
	"tideline/internal/core/access"
	"tideline/internal/core/wire"
	"tideline/internal/server/security"
)

func newUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "user",
		Short: "Add, change, remove or list users",
		Long: `Add, change, remove or list the users of a running cluster, as an admin. They live in its log, so a change reaches
every node, and ends the connections of a user who gets a new password or loses a right.

In a right, 'orders' is that one topic, stream or group. 'orders*' is all the names that begin so, and so is whatever ends
in one of . - _ / : #, such as 'orders.'. '*' is everything.

A password is drawn at random and printed once, alone on standard output. The cluster keeps only its hashes.`,
		Example: "  tideline user add billing --append invoices. > billing.password\n  tideline user list",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return usageErrorf("say what to do: add, change, remove or list")
		},
	}
	command.AddCommand(newAddUserCommand(), newChangeUserCommand(), newRemoveUserCommand(), newListUsersCommand())
	return command
}

func newAddUserCommand() *cobra.Command {
	var flags userFlags
	var file string
	command := &cobra.Command{
		Use: "add NAME", Short: "Add a user, and print the password", Args: cobra.ExactArgs(1),
		Example: "  tideline user add billing --append invoices. --read orders.,invoices. --groups billing > billing.password",
		RunE: func(command *cobra.Command, names []string) error {
			flags.drawsPassword = !flags.noPassword && !command.Flags().Changed("new-password-file")
			change, err := flags.change(command)
			if err != nil {
				return err
			}
			user := client.User{Name: names[0]}
			if change(&user); command.Flags().Changed("file") {
				return addFirstUser(command, &flags, file, user)
			}
			return flags.save(command, func(log *client.Client) (client.User, error) { return log.AddUser(command.Context(), user) })
		},
	}
	flags.addTo(command)
	command.Flags().StringVar(&file, "file", "", "add it to this file of first users, which a cluster reads only while its log has no users, or when users_generation is raised")
	for _, other := range []string{"no-password", "subject", "append-rate", "read-rate", "addr"} {
		command.MarkFlagsMutuallyExclusive("file", other)
	}
	return command
}

func addFirstUser(command *cobra.Command, flags *userFlags, path string, user client.User) error {
	accounts, err := security.LoadAccounts(path)
	if errors.Is(err, fs.ErrNotExist) {
		accounts, err = security.Accounts{}, nil
	}
	if _, exists := accounts[user.Name]; exists || err != nil {
		return cmp.Or(err, usageErrorf("%s has a user %q", path, user.Name))
	}
	account := security.Account{Rights: access.Rights{Read: user.Read, Append: user.Append, Admin: user.Admin, Groups: user.Groups}}
	account.ExactNames = true
	if err := account.SetPassword(user.NewPassword); err != nil {
		return err
	}
	accounts[user.Name] = account
	if err := accounts.Save(path); err != nil {
		return err
	}
	fmt.Fprintln(command.ErrOrStderr(), "Only a cluster that has yet to start gets this user. To add one to a running cluster, leave out --file.")
	return flags.print(command, user)
}

func newChangeUserCommand() *cobra.Command {
	var flags userFlags
	command := &cobra.Command{
		Use: "change NAME", Short: "Replace the rights or limits that are given, or the password", Args: cobra.ExactArgs(1),
		Example: "  tideline user change billing --read '*' --groups '' --append-rate 10MB\n" +
			"  tideline user change billing --new-password > billing.password",
		RunE: func(command *cobra.Command, names []string) error {
			change, err := flags.change(command)
			if err != nil {
				return err
			}
			return flags.save(command, func(log *client.Client) (client.User, error) {
				return log.ChangeUser(command.Context(), names[0], change)
			})
		},
	}
	flags.addTo(command)
	// Shuts out whoever has the old password. Off, so that a change of rights does not lock the user's clients out. Use it
	// after a leak. See journal/decisions/security/users-in-the-log.md.
	command.Flags().BoolVar(&flags.drawsPassword, "new-password", false, "draw a new password, and print it")
	command.MarkFlagsMutuallyExclusive("new-password", "new-password-file", "no-password")
	command.MarkFlagsOneRequired("read", "append", "admin", "groups", "append-rate", "read-rate", "subject",
		"new-password", "new-password-file", "no-password")
	return command
}

func newRemoveUserCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME", Short: "Remove a user, and end its connections", Args: cobra.ExactArgs(1),
		Example: "  tideline user remove billing",
	}
	return new(connection).changing(command, func(ctx context.Context, log *client.Client, names []string) (changed, error) {
		err := log.RemoveUser(ctx, names[0])
		if err == nil {
			awaitSameUsers(command, log)
		}
		return deleted(names[0]), err
	})
}

func newListUsersCommand() *cobra.Command {
	command := listing[client.User]{
		noun: "list", heading: "USER\tPASSWORD\tREAD\tAPPEND\tADMIN\tGROUPS\tREAD RATE\tAPPEND RATE\tSUBJECT",
		all: (*client.Client).Users, one: (*client.Client).User,
		row: func(user client.User) string {
			cells := []string{user.Name, map[bool]string{true: "yes", false: "no"}[user.HasPassword]}
			for _, prefixes := range [][]string{user.Read, user.Append, user.Admin, user.Groups} {
				cells = append(cells, cmp.Or(strings.Join(prefixes, ","), "-"))
			}
			for _, optional := range []string{byteRate(user.ReadRate).String(), byteRate(user.AppendRate).String(), user.Subject} {
				cells = append(cells, cmp.Or(optional, "-"))
			}
			return strings.Join(cells, "\t")
		},
	}.command("List the users with their rights and limits, or show one")
	command.Example = "  tideline user list\n  tideline user list billing --json"
	return command
}

// awaitSameUsers waits a little for the nodes that answer to have the leader's users, and names those that may not.
func awaitSameUsers(command *cobra.Command, log *client.Client) {
	ctx, cancel := context.WithTimeout(command.Context(), 3*time.Second)
	defer cancel()
	var unsure []int
	for isWaiting := true; isWaiting; time.Sleep(10 * time.Millisecond) {
		status, err := log.Status(ctx)
		if err != nil || ctx.Err() != nil {
			break // An admin who has changed its own password can no longer ask.
		}
		unsure, isWaiting = nil, false
		for _, node := range status.Nodes {
			differs := node.Status != nil && node.Status.UsersDigest != modelOf(status).Status.UsersDigest
			if differs || node.Status == nil && !wire.NodeID(node.ID).IsRelay() && !errors.Is(node.Err, client.ErrUnauthenticated) {
				unsure, isWaiting = append(unsure, node.ID), isWaiting || differs
			}
		}
	}
	if len(unsure) > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "The change is saved. Nodes %v have not confirmed it, and take it in once they hear from the cluster.\n", unsure)
	}
}
