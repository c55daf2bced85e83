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
        center:
          files: ["**/internal/center/**", "!$test"]
          deny:
            - {pkg: zephra.example/zephra/internal/site/, desc: center and site share code only through protocol}
        site:
          files: ["**/internal/site/**", "!$test"]
          deny:
            - {pkg: zephra.example/zephra/internal/center/, desc: center and site share code only through protocol}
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
