# A restart between two hops gave a pod another name for good

**Found by** a second independent test of the connectors.

**How it showed.** A StatefulSet's container restarted between its hops. Its variable for `metadata.name` became `db-0-moving-…`, the second hop carried that into `db-0`, and the server came up in an empty directory. The script is `restart-between-hops-gives-a-pod-another-name-for-good`.

**Cause.** Between the hops kubelet works the variable out from the temporary record.

**Fix.** A first hop's twin has the pod's name in the annotation `perch.example/lasting-name`, and each reference to `metadata.name`, of a variable or a file, points there. Any later twin gets `metadata.name` back. A reference needs no saved copy of the spec, as a literal value would, and a downward API file can have no literal at all.

**Cost.** One annotation between the hops. If a controller of 0.7 makes the second hop, the pod keeps the annotation and the references, which still give its name.

**Tests.** `TestAPodKnowsItsOwnNameBetweenHops`, and the script.
