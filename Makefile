# `make test` is the whole check, and needs only Go and make. Its parts can be run alone.

# The simulator's sweep. It is short on a small machine: a hundred seeds for each core.
SEEDS ?= 1..$(shell echo $$((100 * $$(getconf _NPROCESSORS_ONLN))))

.PHONY: fuzz fuzzers mutants mutant-replay mutant-seeds build test lint unit race sweep clients browser deploy

build:
	CGO_ENABLED=0 go build -trimpath -o bin/tideline ./cmd/tideline

test: lint unit race sweep mutant-replay clients browser deploy

lint:
	@unformatted=$$(gofmt -l assay client cmd internal test); \
	if [ -n "$$unformatted" ]; then echo "run gofmt -w on:" $$unformatted; exit 1; fi
	go vet -tags browser ./...
	GOOS=darwin go vet ./...
	go tool staticcheck ./...

# This includes the tests on real processes in test/, and the repository's own rules in internal/lint.
unit:
	go test -timeout 15m ./...

# The tests on real processes then run replicas that have the race detector too.
race:
ifeq ($(shell go env CGO_ENABLED),1)
	go test -race -short -timeout 15m ./...
else
	@echo "NOT RUN: the race detector needs a C compiler"
endif

sweep: build
	bin/tideline sim --seeds $(SEEDS)
	bin/tideline sim --seeds $(SEEDS) --kafka

# Plants bugs one at a time, and prints how soon the ordinary sweep catches each. BUGS may name some bugs or areas.
mutants:
	go run ./internal/sim/mutants $(BUGS)

# Tries each bug's recorded seed, and searches again if a change has made that stale.
mutant-replay:
	go run ./internal/sim/mutants -replay $(BUGS)

mutant-seeds:
	go run ./internal/sim/mutants -replay -record $(BUGS)

# Kafka clients in Java, Python, Node and C, Kafka's own tools, and franz-go's own tests.
clients:
	test/kafka/clients/install
	go test -tags clients -count 1 -timeout 15m -run '^TestClient' ./test/kafka
	go test -tags clients -count 1 -run '^TestClientsOfOtherLanguages' ./test/security

# Runs each fuzz test for FUZZTIME. The script says how to share them out among machines that have no Go.
FUZZTIME ?= 10s
fuzz: fuzzers
	test/fuzz/run bin/fuzz $(FUZZTIME)

fuzzers:
	test/fuzz/run build bin/fuzz

# The live page and the simulator's page, in Chrome or Chromium, which must be on the PATH.
browser:
	go test -tags browser -count 1 -run '^TestLivePage' ./test
	go test -tags browser -count 1 -run InBrowser ./internal/sim/diagram

# The systemd unit and the alert rules, each with its own tool.
deploy: build
	deploy/check
