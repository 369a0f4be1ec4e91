package store

import (
	"os"
	"testing"

	"perch.example/perch/internal/store/backup"
)

func TestABackupThatNamesNoStoreIsRefusedUntilAnOperatorStampsIt(t *testing.T) {
	file, err := os.ReadFile("testdata/formats/backup-1/backup")
	if err != nil {
		t.Fatal(err)
	}
	b, err := backup.Read(file)
	if err != nil {
		t.Fatal(err)
	}
	for _, stamped := range []bool{false, true} {
		if err := (RestoreOptions{Stamped: stamped}).check(b.Cluster, b); (err == nil) != stamped {
			t.Errorf("stamped: %v; got %v", stamped, err)
		}
	}
}
