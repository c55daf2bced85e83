GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT := .tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
TYPESCRIPT_VERSION := 7.1.2

BENCHMARKS ?= steady-1000 steady-4000 steady-16000 churn replica-kill leader-silence rebalance slow-network

.PHONY: bench build test seeds demo lint lint-console

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/zephra ./cmd/zephra-site

test:
	go test -timeout 30m ./...

# Runs many seeds of the deterministic simulation. See docs/simulation.md.
PROFILE := minute
SEEDS := 100000
seeds:
	go test ./internal/dst -run TestSeeds -v -count 1 -timeout 0 -profile $(PROFILE) -seeds $(SEEDS)

bench: build
	set -e; for name in $(BENCHMARKS); do bin/zephra sim run benchmarks/$$name.yaml --output out/bench/$$name; done

demo: build
	bin/zephra demo

lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run ./...

# Checks the console's JSDoc types. Only this target needs Node.js.
lint-console:
	npx --yes --package typescript@$(TYPESCRIPT_VERSION) tsc --project internal/web

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
