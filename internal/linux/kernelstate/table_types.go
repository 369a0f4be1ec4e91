package kernelstate

const (
	aLock      = "It is a lock, which no stopped thread holds."
	aCount     = "It counts the kernel's own references. What the process shares is compared as identities."
	aMember    = "It links the structure into a collection of the kernel's, and says nothing by itself."
	aDeferral  = "It is the kernel's way to do something later, such as to free the structure."
	statistics = "They only count what has happened, and start again on a new host, as they do under CRIU."
	padding    = "It is padding."
)

// ignoredTypes are left out wherever a member has one, with the reason.
var ignoredTypes = map[string]string{
	"spinlock": aLock, "raw_spinlock": aLock, "rwlock": aLock, "rwlock_t": aLock, "mutex": aLock, "rw_semaphore": aLock,
	"seqcount": aLock, "seqcount_spinlock": aLock, "seqlock": aLock, "seqlock_t": aLock, "socket_lock_t": aLock,
	"refcount_struct": aCount, "kref": aCount, "file_ref_t": aCount, "rcuref_t": aCount, "netns_tracker": aCount,
	"hlist_node": aMember, "hlist_nulls_node": aMember, "llist_node": aMember, "rb_node": aMember, "plist_node": aMember,
	"callback_head": aDeferral, "work_struct": aDeferral,
	"freeptr_t":       "It overlays a member, and is used only once the structure has been freed.",
	"wait_queue_head": "It lists who waits. A stopped thread waits again when it resumes, and epoll's watches are compared.",
}
