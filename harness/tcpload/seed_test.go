package tcpload

import _ "perch.example/perch/internal/testkit/seeded"
