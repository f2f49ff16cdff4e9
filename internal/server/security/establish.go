package security

import (
	"errors"
	"os"
	"path/filepath"

	"tideline/internal/core/access"
	"tideline/internal/server/config"
)

// What Establish writes beside the authority.
const (
	UsersFile         = "users.toml"
	Admin             = "admin"
	AdminPasswordFile = "admin.password"
)

// Establish writes what a new cluster's replicas share: an authority, and one user who has every right.
func Establish(dir string) error {
	if err := NewAuthority(dir); err != nil {
		return err
	}
	admin := Account{Rights: access.All(), ExactNames: true}
	password, err := admin.NewPassword()
	if err != nil {
		return err
	}
	if err := WriteSecret(filepath.Join(dir, AdminPasswordFile), []byte(password+"\n")); err != nil {
		return err
	}
	return Accounts{Admin: admin}.Save(filepath.Join(dir, UsersFile))
}

// Enrol writes a replica's configuration, key and certificate into an established directory, as name.toml and so on.
func Enrol(dir, name string, settings config.Config) error {
	files := config.Security{CA: AuthorityFile, Cert: name + ".crt", Key: name + ".key", Users: UsersFile}
	if settings.Security != nil {
		files.Forebears, files.Tokens = settings.Security.Forebears, settings.Security.Tokens
		files.Certificates = settings.Security.Certificates
	}
	settings.Security = &files
	path := filepath.Join(dir, name+".toml")
	if err := settings.Save(path); err != nil {
		return err
	}
	saved, err := config.Load(path)
	if err != nil {
		return err
	}
	if err := Certify(dir, saved); err != nil {
		return errors.Join(err, os.Remove(path)) // The next replica's settings would be copied from it.
	}
	return nil
}
