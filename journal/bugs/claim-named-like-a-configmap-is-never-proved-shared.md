# A claim that was named like a ConfigMap was never proved shared

**Found by** a second independent test of the connectors.

**How it showed.** A pod wrote to a subPath of a claim whose PersistentVolume had the name of one of the pod's ConfigMap volumes. It moved with no proof that the nodes shared the claim, and found an empty directory. The script is `claim-named-like-a-configmap-is-never-proved-shared`.

**Cause.** A subPath's volume was found by the first directory of its name, and kubelet names a claim's after its PersistentVolume. By the same mistake, a subPath of a CSI volume kept an emptyDir of that name from being copied. That was found by reading, and is shown only by the unit test.

**Fix.** Among volumes of one name, `volumeOf` takes the one that holds the subPath's mount, by its device and root, and refuses if none does. A volume that is not copied is now noted by its directory, and not by its name.

**Cost.** The node's table of mounts is read for every pod with a subPath, and not only for those of an emptyDir.

**Tests.** `TestASubPathIsToldFromAnotherVolumeOfItsName`, and the script.
