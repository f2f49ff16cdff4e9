package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"tideline/internal/core/access"
	"tideline/internal/server/security"
)

// userCommand edits a file of users. It never talks to a cluster.
type userCommand struct {
	path        string
	rights      access.Rights
	newPassword bool
}

func newUserCommand() *cobra.Command {
	var u userCommand
	command := &cobra.Command{
		Use:   "user",
		Short: "Add, change, remove or list users",
		Long: `Edit a file of users. Copy it to every replica and relay afterwards: each takes it in within seconds, and ends
the connections of users who have changed. 'tideline status --relays' shows any whose users differ.

A right covers the names that begin with one of its prefixes, and '*' covers everything. A password is always drawn
at random and printed once, alone on standard output. The file keeps only its hashes.`,
		Example: "  tideline user add billing --append invoices. > billing.password\n  tideline user list",
		Args:    cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			return usageErrorf("say what to do: add, change, remove or list")
		},
	}
	command.PersistentFlags().StringVar(&u.path, "file", "tideline-setup/users.toml", "the file of users")
	add := u.withRights(&cobra.Command{
		Use: "add NAME", Short: "Add a user, and print the password", Args: cobra.ExactArgs(1), RunE: u.add,
		Example: "  tideline user add billing --append invoices. --read orders.,invoices. --groups billing > billing.password",
	})
	change := u.withRights(&cobra.Command{
		Use: "change NAME", Short: "Replace the rights that are given, or the password", Args: cobra.ExactArgs(1),
		RunE: u.change, Example: "  tideline user change billing --read '*' --groups ''\n" +
			"  tideline user change billing --new-password > billing.password",
	})
	// Shuts out whoever has the old password. Off, so that a change of rights does not lock the user's clients out. Use it
	// after a leak. No gain to measure. No journal entry covers it.
	change.Flags().BoolVar(&u.newPassword, "new-password", false, "draw a new password, and print it")
	command.AddCommand(add, change, &cobra.Command{
		Use: "remove NAME", Short: "Remove a user", Args: cobra.ExactArgs(1), RunE: u.remove,
		Example: "  tideline user remove billing",
	}, &cobra.Command{
		Use: "list", Short: "List the users and their rights", Args: cobra.NoArgs, RunE: u.list,
		Example: "  tideline user list --file /etc/tideline/users.toml",
	})
	return command
}

// byFlag names each right.
func byFlag(rights *access.Rights) map[string]*access.Prefixes {
	return map[string]*access.Prefixes{
		"read": &rights.Read, "append": &rights.Append, "admin": &rights.Admin, "groups": &rights.Groups,
	}
}

func (u *userCommand) withRights(command *cobra.Command) *cobra.Command {
	for flag, help := range map[string]string{
		"read":   "prefixes of the streams that the user may read",
		"append": "prefixes of the streams that the user may append to",
		"admin":  "prefixes of the topics that the user may administer; '*' is the cluster too",
		"groups": "prefixes of the Kafka consumer groups that the user may use",
	} {
		command.Flags().StringSliceVar((*[]string)(byFlag(&u.rights)[flag]), flag, nil, help)
	}
	return command
}

func (u *userCommand) add(command *cobra.Command, names []string) error {
	accounts, err := security.LoadAccounts(u.path)
	if errors.Is(err, fs.ErrNotExist) && command.Flags().Changed("file") {
		accounts, err = security.Accounts{}, nil
	}
	if err != nil {
		return err
	}
	if _, exists := accounts[names[0]]; exists {
		return usageErrorf("user %q exists: see 'tideline user change'", names[0])
	}
	u.newPassword = true
	return u.update(command, accounts, names[0])
}

func (u *userCommand) change(command *cobra.Command, names []string) error {
	accounts, err := u.loadWith(names[0])
	if err != nil {
		return err
	}
	return u.update(command, accounts, names[0])
}

func (u *userCommand) remove(command *cobra.Command, names []string) error {
	accounts, err := u.loadWith(names[0])
	if err != nil {
		return err
	}
	delete(accounts, names[0])
	return u.save(command, accounts)
}

func (u *userCommand) loadWith(name string) (security.Accounts, error) {
	accounts, err := security.LoadAccounts(u.path)
	if _, exists := accounts[name]; err == nil && !exists {
		err = usageErrorf("%s has no user %q", u.path, name)
	}
	return accounts, err
}

func (u *userCommand) update(command *cobra.Command, accounts security.Accounts, name string) (err error) {
	account, password := accounts[name], ""
	for flag, prefixes := range byFlag(&account.Rights) {
		if command.Flags().Changed(flag) {
			*prefixes = *byFlag(&u.rights)[flag]
		}
	}
	if u.newPassword {
		if password, err = account.NewPassword(); err != nil {
			return err
		}
	}
	accounts[name] = account
	if err = u.save(command, accounts); err == nil && u.newPassword {
		_, err = fmt.Fprintln(command.OutOrStdout(), password)
	}
	return err
}

func (u *userCommand) save(command *cobra.Command, accounts security.Accounts) error {
	if err := accounts.Save(u.path); err != nil {
		return err
	}
	_, err := fmt.Fprintf(command.ErrOrStderr(), "Now copy %s to every replica and relay. 'tideline status --relays' shows any that differs.\n", u.path)
	return err
}

func (u *userCommand) list(command *cobra.Command, _ []string) error {
	accounts, err := security.LoadAccounts(u.path)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	io.WriteString(table, "USER\tREAD\tAPPEND\tADMIN\tGROUPS\n")
	for _, name := range slices.Sorted(maps.Keys(accounts)) {
		account, cells := accounts[name], []string{name}
		for _, prefixes := range []access.Prefixes{account.Read, account.Append, account.Admin, account.Groups} {
			cells = append(cells, cmp.Or(strings.Join(prefixes, ","), "-"))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	return table.Flush()
}
