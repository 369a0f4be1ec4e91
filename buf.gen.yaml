version: v2
plugins:
  - local: protoc-gen-go
    out: .
    opt: module=perch.example/perch
  - local: protoc-gen-connect-go
    out: .
    opt: [module=perch.example/perch, package_suffix]
