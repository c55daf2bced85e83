version: "2"

run:
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - nolintlint
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        # Each layer imports only packages under an equal or stricter rule, so these rules also exclude indirect imports.
        foundation:
          list-mode: lax
          files:
            - "**/internal/platform/**"
            - "**/internal/history/**"
            - "**/internal/identity/**"
            - "!$test"
          deny: [{pkg: zephra.example/zephra/internal/, desc: CONTRIBUTING.md lists the layers}]
          allow:
            - zephra.example/zephra/internal/history
            - zephra.example/zephra/internal/identity/
            - zephra.example/zephra/internal/platform/
            - zephra.example/zephra/internal/protocol/
        site:
          list-mode: lax
          files:
            - "**/internal/site/**"
            - "!$test"
          deny: [{pkg: zephra.example/zephra/internal/, desc: CONTRIBUTING.md lists the layers}]
          allow:
            - zephra.example/zephra/internal/history
            - zephra.example/zephra/internal/identity/
            - zephra.example/zephra/internal/platform/
            - zephra.example/zephra/internal/protocol/
            - zephra.example/zephra/internal/site/
        libraries:
          list-mode: lax
          files:
            - "**/internal/replication/**"
            - "**/internal/storage/**"
            - "**/internal/importer/**"
            - "!$test"
          deny: [{pkg: zephra.example/zephra/internal/, desc: CONTRIBUTING.md lists the layers}]
          allow:
            - zephra.example/zephra/internal/control/
            - zephra.example/zephra/internal/history
            - zephra.example/zephra/internal/identity/
            - zephra.example/zephra/internal/importer/
            - zephra.example/zephra/internal/platform/
            - zephra.example/zephra/internal/protocol/
            - zephra.example/zephra/internal/replication/
            - zephra.example/zephra/internal/storage/
        economics:
          files: ["**/internal/economics/**", "!**/internal/economics/backtest/**", "!$test"]
          deny:
            - {pkg: zephra.example/zephra/internal/center/, desc: economics is below center}
            - {pkg: zephra.example/zephra/internal/cli, desc: economics is below center}
            - {pkg: zephra.example/zephra/internal/economics/backtest, desc: economics is below center}
            - {pkg: zephra.example/zephra/internal/simulation/, desc: economics is below center}
            - {pkg: zephra.example/zephra/internal/site/, desc: economics is below center}
        backtest:
          files: ["**/internal/economics/backtest/**", "!$test"]
          deny:
            - {pkg: zephra.example/zephra/internal/center/, desc: economics is below center}
            - {pkg: zephra.example/zephra/internal/cli, desc: economics is below center}
            - {pkg: zephra.example/zephra/internal/simulation/, desc: economics is below center}
        center:
          files: ["**/internal/center/**", "!$test"]
          deny:
            - {pkg: zephra.example/zephra/internal/cli, desc: center never depends on site}
            - {pkg: zephra.example/zephra/internal/economics/backtest, desc: center never depends on site}
            - {pkg: zephra.example/zephra/internal/simulation/, desc: center never depends on site}
            - {pkg: zephra.example/zephra/internal/site/, desc: center never depends on site}
        # Only the node starts the API, so the rest of the center never depends on HTTP handlers.
        jobs:
          files: ["**/internal/center/**", "!**/internal/center/api/**", "!**/internal/center/node/**", "!$test"]
          deny:
            - {pkg: zephra.example/zephra/internal/center/api, desc: only the node may import the API}
        # protocol and control perform no I/O, so they import only each other and packages without system calls.
        pure:
          files: ["**/internal/protocol/**", "**/internal/control/**", "!$test"]
          list-mode: strict
          allow:
            - zephra.example/zephra/internal/protocol/
            - zephra.example/zephra/internal/control/
            - zephra.example/zephra/internal/platform/largeslice
            - zephra.example/zephra/internal/platform/parallel
            - zephra.example/zephra/internal/platform/prefetch
            - bytes
            - cmp
            - crypto/cipher
            - golang.org/x/crypto/chacha20poly1305
            - encoding
            - errors
            - fmt
            - google.golang.org/protobuf/encoding/protowire
            - hash/
            - io$
            - iter
            - maps
            - math
            - reflect
            - slices
            - strconv
            - strings
            - time
  exclusions:
    presets:
      # Permits unchecked errors from Close, Flush, os.Remove and printing.
      - std-error-handling

formatters:
  enable:
    - gofmt
    - golines
  settings:
    golines:
      max-len: 120
      tab-len: 4
      reformat-tags: false
      chain-split-dots: false

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
