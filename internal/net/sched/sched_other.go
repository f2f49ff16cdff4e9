//go:build !linux

package sched

func makeAllPrompt() bool                { return false }
func setThread(int, bool)                {}
func addNice(int32) bool                 { return false }
func leaveHalfOfTheCores() (undo func()) { return func() {} }
func threadIsPatient() bool              { return false }
