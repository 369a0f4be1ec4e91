module lab

go 1.26.0

require perch.example/perch v0.0.0

replace perch.example/perch => PERCH_SOURCE
