/*
 * Three replicas that pin a bare majority, so that it can found an era without the third. journal/pinned-majority.md has
 * the design, and tests/models/check runs this.
 *
 * Raft is taken as correct. So an election is one step, in which a quorum adopts its best log and the next entry reaches
 * any of its members. Choosing any quorum at any time stands for every partition, pause and crash.
 * Any two majorities of the witnesses meet, so one witness stands for the one in which they do.
 * A log is reduced to its pin, and to whether it has one write of a client's. That write must outlive its commit.
 *
 * Each of these names, if defined, plants a fault in the design or goes beyond what it promises:
 *   UNSEALED        a pin may be used as soon as it is in a log
 *   QUICK_END       a pin ends in one entry
 *   NO_WITNESS      a pin may be broken without a record
 *   FORGETFUL       a witness that has restarted still answers
 *   REVERTED        one witness goes back in time with its memory
 *   ANY_MAJORITY    any majority founds an era, as a power cut that one replica does not survive would need
 *   USED            no fault: it asserts that no pin is ever used, which shows that the search gets that far
 */
#ifndef TERMS
#define TERMS 6
#endif
#define ALL 7
#define has(set, r) ((set) >> (r) & 1)
#define count(set) (has(set, 0) + has(set, 1) + has(set, 2))

/* Each phase but none binds a quorum to have all of the pin's members. Only sealed lets them found an era. */
mtype = {none, proposed, sealed, ending};

typedef Disk {
	byte promised, term;
	bit written;
	mtype phase;
	byte members, pin
};

Disk disk[3], best;
Disk backup;       /* of the first replica, which stands for any */
byte bad = 3;      /* who has an old or empty disk, and has yet to catch up */
byte proven = ALL; /* those that still use their ids */
byte era[3];       /* of those ids */
byte pins;
byte broken;       /* the pins whose breaking the witness has recorded */
byte named;        /* and the pins that name its present run */
bit committed, sent, reverted;
byte quorum, reached, term, i;

inline copy(to, from) {
	to.promised = from.promised; to.term = from.term; to.written = from.written;
	to.phase = from.phase; to.members = from.members; to.pin = from.pin
}

inline clear(d) {
	d.promised = 0; d.term = 0; d.written = 0; d.phase = none; d.members = 0; d.pin = 0
}

inline chooseMajority(set) {
	if :: set = 3 :: set = 5 :: set = 6 :: set = ALL fi
}

inline findBest() {
	clear(best);
	term = 0;
	for (i : 0 .. 2) {
		if :: has(quorum, i) && disk[i].term > best.term -> copy(best, disk[i]) :: else fi;
		if :: has(quorum, i) && disk[i].promised > term -> term = disk[i].promised :: else fi
	}
	term++
}

/* replicate leaves in reached the members that have saved best. */
inline replicate() {
	best.term = term;
	best.promised = term;
	reached = 0;
	for (i : 0 .. 2) {
		if
		:: has(quorum, i) -> disk[i].promised = term
		:: has(quorum, i) -> copy(disk[i], best); reached = reached | 1 << i
		:: else
		fi
	}
	if
	:: count(reached) >= 2 && (reached & best.members) == best.members ->
		assert(best.written || !committed);
		committed = best.written
	:: else
	fi
}

/* advance takes the pin one phase on. The whole quorum has saved the phase that it leaves. */
inline advance() {
	if
	:: best.phase == none && quorum != ALL && pins < 2 ->
		best.phase = proposed; best.members = quorum; best.pin = pins; pins++;
		named = named | 1 << best.pin
	:: best.phase == proposed -> best.phase = sealed
#ifdef QUICK_END
	:: best.phase == sealed -> best.phase = none; best.members = 0; best.pin = 0
#else
	:: best.phase == sealed -> best.phase = ending
#endif
	:: best.phase == ending -> best.phase = none; best.members = 0; best.pin = 0
	:: !sent -> best.written = 1; sent = 1
	:: else
	fi
}

#define isWhole (has(named, best.pin) && !has(broken, best.pin))
#define inEra(r, e) (!has(quorum, r) || era[r] == e)
#define firstEra (has(quorum, 0) -> era[0] : era[1])

#ifdef UNSEALED
#define isUsable (best.phase == sealed || best.phase == proposed)
#else
#define isUsable (best.phase == sealed)
#endif

#define holdsBest(r) (!has(quorum, r) || disk[r].term == best.term)

/* lead is a term of Raft's. It saves the best log again, or adds an entry once that is committed. */
inline lead() {
	if
	:: (quorum & best.members) != best.members ->
#ifndef NO_WITNESS
		if :: has(named, best.pin) -> broken = broken | 1 << best.pin :: else -> goto done fi;
#endif
		best.phase = none; best.members = 0; best.pin = 0
	:: else ->
		if :: holdsBest(0) && holdsBest(1) && holdsBest(2) -> advance() :: skip fi
	fi;
	replicate();
	/* The third may catch up, and take its seat back. */
	if
	:: reached == quorum ->
		for (i : 0 .. 2) {
			if :: !has(quorum, i) -> copy(disk[i], best); era[i] = firstEra; proven = proven | 1 << i :: else fi
		}
		bad = 3
	:: skip
	fi
}

/* found has a quorum give up its ids, and start again from its best log. */
inline found() {
	proven = proven & ~quorum;
	replicate();
	for (i : 0 .. 2) {
		if :: has(reached, i) -> era[i] = term; proven = proven | 1 << i :: else fi
	}
	if :: has(reached, bad) -> bad = 3 :: else fi
}

init {
	byte r;
	atomic { clear(disk[0]); clear(disk[1]); clear(disk[2]); clear(backup); clear(best) }
end:	do
	:: atomic {
		chooseMajority(quorum);
		findBest();
		if
		:: term > TERMS
		:: term <= TERMS && (quorum & proven) == quorum && inEra(1, firstEra) && inEra(2, firstEra) -> lead()
		:: term <= TERMS && quorum == ALL -> found()
		:: term <= TERMS && quorum == best.members && isUsable && isWhole ->
#ifdef USED
			assert(!committed);
#endif
			found()
#ifdef ANY_MAJORITY
		:: term <= TERMS -> found()
#endif
		:: else
		fi;
done:		clear(best); quorum = 0; reached = 0; term = 0; i = 0
	}
	:: atomic {
		select (r : 0 .. 2);
		if
		:: proven = proven & ~(1 << r); era[r] = 0 /* a reboot */
		:: r == 0 && backup.promised == 0 -> copy(backup, disk[0])
		:: bad == 3 || bad == r ->
			if :: r == 0 -> copy(disk[r], backup) :: clear(disk[r]) fi;
			bad = r; proven = proven & ~(1 << r); era[r] = 0
		:: broken = 0; /* the witness restarts */
#ifndef FORGETFUL
			named = 0
#endif
#ifdef REVERTED
		:: !reverted -> reverted = 1; broken = 0
#endif
		fi;
		r = 0
	}
	od
}
