package main

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tideline/internal/input"
	"tideline/internal/sim/sweep"
)

func newSumCommand() *cobra.Command {
	var asJSON bool
	command := &cobra.Command{
		Use:   "sum FILE...",
		Short: "Add up the reports of a sweep that was split over machines",
		Example: "  tideline sim --seeds 1..500000 --json > a.json         # on one machine\n" +
			"  tideline sim --seeds 500001..1000000 --json > b.json   # on another\n" +
			"  tideline sim sum a.json b.json",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, files []string) error {
			parts := make([]*sweep.Report, len(files))
			for i, file := range files {
				text, err := input.ReadFile(file)
				if err != nil {
					return err
				}
				if err := json.Unmarshal(text, &parts[i]); err != nil || parts[i] == nil || parts[i].Seeds == 0 {
					return errors.Join(fmt.Errorf("%s is not what tideline sim --json prints", file), err)
				}
			}
			return printReport(command, sweep.Sum(parts...), asJSON)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print the sum as one JSON object")
	return command
}

// printReport returns an error if the sweep failed.
func printReport(command *cobra.Command, report *sweep.Report, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		report.Write(command.OutOrStdout())
	}
	if !report.Passed() {
		return errors.Join(errors.New("the simulation failed"), err)
	}
	return err
}
