package main

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// refuseRepeatedFlags has every flag that takes one value refuse another. The library would keep the last in silence, so
// that "append --stream a --stream b" would write nothing to a.
func refuseRepeatedFlags(command *cobra.Command) {
	for _, child := range command.Commands() {
		refuseRepeatedFlags(child)
	}
	for _, flags := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if _, isList := flag.Value.(pflag.SliceValue); !isList && flag.NoOptDefVal == "" {
				flag.Value = &singleValue{Value: flag.Value}
			}
		})
	}
}

type singleValue struct {
	pflag.Value
	given *string
}

func (s *singleValue) Set(text string) error {
	if s.given != nil && *s.given != text {
		return errors.New("it takes one value, and has been given another")
	}
	s.given = &text
	return s.Value.Set(text)
}
