# Paths are from the repository's root, where package.json is.
version: v2
clean: true
inputs:
  - directory: crates/proto/keelway/v1
plugins:
  - local: protoc-gen-es
    out: clients/typescript/src/gen
    opt: target=ts
