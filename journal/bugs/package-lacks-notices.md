# The package lacked its libraries' notices and the changelog

**Found by** an independent review of the release's remaining packages, by reading.

**How it showed.** The libraries' licences ask that their notices go with a binary, and the packaged docs send an upgrade to the changelog. The package had neither.

**Cause.** Its list of contents did not name them.

**Fix.** `packaging/notices` collects the terms of each module that is linked, and of packages that have their own, as one in Prometheus's client does. The build fails if a module has none.
They are the package's `copyright`, and lie beside each static binary. The changelog is `changelog.gz`.

**Test.** `packaging/check` compares the notices with the modules that each binary lists in its build information. The script `package-lacks-notices` failed before, and holds.

**Cost.** 190 KB. The repository still states no licence of its own, which is for its owner to choose.
