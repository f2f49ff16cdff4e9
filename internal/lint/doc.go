// Package lint holds the repository's own rules, as tests: the core is pure, imports point one way, and files and
// functions are short. Each rule is also run on code that breaks it, to show that it can fail.
package lint
