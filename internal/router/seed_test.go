package router

import _ "perch.example/perch/internal/testkit/seeded"
