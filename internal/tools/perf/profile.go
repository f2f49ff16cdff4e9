package perf

import (
	"embed"
	"fmt"
	"strings"

	"tideline/internal/input"
	"tideline/internal/tools/perf/hardware"
)

//go:embed profiles/*.toml
var builtInProfiles embed.FS

// DefaultProfile is also where every other profile gets the keys that it does not set.
const DefaultProfile = "rack"

// ProfileNames lists the built-in profiles.
func ProfileNames() (names []string) {
	files, _ := builtInProfiles.ReadDir("profiles") // It is embedded, so it is there.
	for _, file := range files {
		names = append(names, strings.TrimSuffix(file.Name(), ".toml"))
	}
	return names
}

// LoadProfile reads a built-in profile, or a file whose name ends in .toml. Each setting is a line of TOML, such as
// "disk.sync_ms=5", that changes it further.
func LoadProfile(name string, settings ...string) (*hardware.Profile, error) {
	profile := new(hardware.Profile)
	for _, layer := range []string{DefaultProfile, name} {
		text, err := readProfile(layer)
		if err != nil {
			return nil, err
		}
		profile.About = ""
		if err := profile.Amend(text); err != nil {
			return nil, fmt.Errorf("%s: %w", layer, err)
		}
	}
	for _, setting := range settings {
		if err := profile.Amend([]byte(setting)); err != nil {
			return nil, fmt.Errorf("%s: %w", setting, err)
		}
	}
	if err := profile.Check(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return profile, nil
}

func readProfile(name string) ([]byte, error) {
	if strings.HasSuffix(name, ".toml") {
		return input.ReadFile(name)
	}
	text, err := builtInProfiles.ReadFile("profiles/" + name + ".toml")
	if err != nil {
		return nil, fmt.Errorf("there is no profile %q: give one of %v, or a file that ends in .toml", name, ProfileNames())
	}
	return text, nil
}
