GOLANGCI_LINT_VERSION := v2.16.0
GOLANGCI_LINT := .tools/$(GOLANGCI_LINT_VERSION)/golangci-lint
TYPESCRIPT_VERSION := 7.1.2

BENCHMARKS ?= steady-1000 steady-4000 steady-16000 churn reads replica-kill leader-silence reconnect rebalance slow-network

PREFIX ?= /usr/local
VERSION ?= $(shell git describe --tags --match 'v*' --always --dirty 2>/dev/null || echo development)
# Builds, tests and the linter use the same compiler settings, so each package is compiled once.
export CGO_ENABLED := 0
BUILD = go build $(BUILD_FLAGS) -ldflags '$(STRIP_FLAGS) -X zephra.example/zephra/internal/platform/buildinfo.Version=$(VERSION)'
PROGRAMS := ./cmd/zephra ./cmd/zephra-site

.PHONY: mutations install release lint-deploy bench timings build build-synthetic test test-virtual-time test-packages test-real-time test-sweeps test-fault-load test-long-profiles seeds demo lint lint-console lint-peers

build:
	$(BUILD) -o bin/ $(PROGRAMS)

# A test build, whose gateways can run synthetic sites. See docs/synthetic-sites.md.
build-synthetic:
	$(BUILD) -tags synthetic -o bin/synthetic/ $(PROGRAMS)

install: build
	install -D -t "$(DESTDIR)$(PREFIX)/bin" bin/zephra bin/zephra-site

release: BUILD_FLAGS := -trimpath
release: STRIP_FLAGS := -s -w
release:
	rm -rf dist
	set -e; for architecture in amd64 arm64; do \
	  name="zephra-$(VERSION)-linux-$$architecture"; \
	  GOOS=linux GOARCH=$$architecture $(BUILD) -o "dist/$$name/bin/" $(PROGRAMS); \
	  cp -R README.md CHANGELOG.md deploy docs examples scenarios "dist/$$name"; \
	  tar -C dist --owner 0 --group 0 --exclude '*.go' -czf "dist/$$name.tar.gz" "$$name"; \
	  rm -r "dist/$$name"; \
	done
	cd dist && sha256sum *.tar.gz > SHA256SUMS

# This only ends a package whose tests hang. It asserts no speed.
TEST_TIMEOUT := 85m

# The broad seed sweeps. `make test` skips them, and `make test-sweeps` runs them.
SWEEP_PACKAGES := ./internal/simulation/dst ./internal/simulation/claimcheck ./internal/replication/replica \
  ./internal/control/capability
SWEEP_NAMES := (|LargeFleet|Market|Group|Award|Limit|Mixed|Offline|First)Seeds|SingleFaultTracking|RandomFaults|OffersAreAccepted
SWEEPS := ^Test($(SWEEP_NAMES)|SchedulesAtTheEdgeAreDelivered)$$

# These tests run on virtual time, so they take only the CPU time that the others leave. Their heaps are small.
VIRTUAL_TIME_PACKAGES := ./internal/control/... $(SWEEP_PACKAGES)
TEST_VIRTUAL_TIME = GOGC=800 GOMEMLIMIT=1GiB nice -n 19 go test -vet=off -timeout $(TEST_TIMEOUT)

# These tests mostly wait, and check the product's deadlines in real time. A live cluster uses a fifth of a core, so six
# fit on two cores, but a restart of all its nodes needs both. No other test therefore runs beside them.
CORE_COUNT := $(shell nproc)
REAL_TIME_FLAGS := -p $(shell expr 1 + $(CORE_COUNT) / 8) -parallel $(shell expr 6 + $(CORE_COUNT) / 8)
REAL_TIME_PACKAGES := ./internal/simulation/runner ./cmd/zephra-site ./internal/identity/enrollment ./internal/center/siteserver

# The build comes first, so that the two parts do not both compile each package.
test:
	go build ./...
	@$(MAKE) --no-print-directory --jobs 2 --keep-going test-virtual-time test-packages
	@$(MAKE) --no-print-directory test-real-time

test-virtual-time:
	$(TEST_VIRTUAL_TIME) -skip '$(SWEEPS)' $(VIRTUAL_TIME_PACKAGES)

test-packages:
	@go test -vet=off -p $(shell expr 2 + $(CORE_COUNT)) -timeout $(TEST_TIMEOUT) \
	  $(filter-out $(shell go list $(REAL_TIME_PACKAGES) $(VIRTUAL_TIME_PACKAGES)),$(shell go list ./...))

# After a failure, out/test keeps the histories and the logs of the processes.
test-real-time:
	mkdir -p out/test
	go test -vet=off $(REAL_TIME_FLAGS) -timeout $(TEST_TIMEOUT) -artifacts -outputdir "$(CURDIR)/out/test" $(REAL_TIME_PACKAGES)
	rm -r out/test

test-sweeps:
	$(TEST_VIRTUAL_TIME) -run '$(SWEEPS)' $(SWEEP_PACKAGES)

# The simulated day is one thread, and takes from a quarter of an hour on a fast core to an hour on a shared one.
test-long-profiles:
	go test -vet=off -timeout $(TEST_TIMEOUT) -run TestLongProfiles ./internal/simulation/dst -long-profiles

# Runs the independent load and checker on real processes. See tests/faultload/README.md.
test-fault-load: build
	tests/faultload/short_runs.sh bin

# Runs many seeds of the deterministic simulation. See docs/simulation.md.
PROFILE := minute
SEEDS := 100000
TRACKING := true
MAX_FAILURES := 20
seeds:
	go test ./internal/simulation/dst -run TestSeeds -v -count 1 -timeout 0 -profile $(PROFILE) -seeds $(SEEDS) \
	  -tracking=$(TRACKING) -max-failures $(MAX_FAILURES)

# Breaks each safety rule in turn, and requires that a test fails. See docs/verification.md.
mutations:
	go test ./internal/simulation/mutation -run TestMutantsAreDetected -v -count 1 -timeout 60m -mutants

bench: build
	set -e; for name in $(BENCHMARKS); do bin/zephra sim run benchmarks/$$name.yaml --output out/bench/$$name; done

# Times every command and console page on the fleet of benchmarks/steady-$(SITES).yaml. See docs/cli.md.
SITES := 4000
timings:
	go test ./internal/simulation/runner -run TestMeasureTimings -v -count 1 -timing-sites $(SITES)

demo: build
	bin/zephra demo

lint: $(GOLANGCI_LINT)
	go vet ./...
	$(GOLANGCI_LINT) run ./...
	$(GOLANGCI_LINT) run --build-tags synthetic ./cmd/zephra

lint-peers: $(GOLANGCI_LINT)
	cd benchmarks/peers && go vet ./... && "$(CURDIR)/$(GOLANGCI_LINT)" run ./...

lint-deploy:
	promtool check config --syntax-only deploy/prometheus/prometheus.yml
	promtool test rules deploy/prometheus/alerts_test.yml
	amtool check-config deploy/prometheus/alertmanager.yml

# Checks the console's JSDoc types. Only this target needs Node.js.
lint-console:
	npx --yes --package typescript@$(TYPESCRIPT_VERSION) tsc --project internal/center/web

$(GOLANGCI_LINT):
	GOBIN="$(CURDIR)/$(@D)" go install -ldflags=-s github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)
