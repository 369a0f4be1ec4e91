# An arriving volume lengthened another task's freeze

**Found by** an independent test of files. It came with [the journalling of volumes](crash-leaves-half-a-volume-that-another-names.md).

**How it showed.** A small container that mounts `/etc/localtime` moved to a host on which a volume of 200,000 files was arriving. Its client waited over 2 s, and 171 ms without that mount.

**Cause.** An arrival must not borrow a file that another may take back. To find out, it decoded every step of the others' journals into a list and then a map, also in the freeze.

**Fix.** It looks only for its own borrowed paths, and parses only each step's op and path, in place. That serves bind mounts too, which leaving volumes out would not have. A journal that cannot be opened is now an error, unless it is gone.

**Cost.** None. The search still grows with the others' journals.

**Tests.** `TestAnothersJournalIsSearchedInPlace`, and the script `arriving-volume-lengthens-anothers-freeze`.
