package names

// Quorum reports whether some of the registered routers, with or without a replica, may answer for names while they
// hear no leader. They cannot tell a dead store from one that they are cut off from, so the store shows a change of
// names only once those who lack it are no quorum. A replica breaks a tie, so that one of two routers may die.
func Quorum(routers, registered int, replica bool) bool {
	return 2*routers > registered || 2*routers == registered && replica
}
