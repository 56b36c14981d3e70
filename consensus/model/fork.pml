/*
 * Three replicas, whose history can fork: the operator returns all of them to an older copy, or forces a vote. A minority
 * later gets a disk of the abandoned history, or an empty one. package-info.java states the rules under "Forks". Raft itself
 * is abstracted: a history is its side of the fork and its length. These properties are checked:
 *
 *  - No replica holds entries or a membership of both sides.
 *  - After the first reply of the new history, no replica of it is set aside, one holds it, and no other history commits.
 *
 * A holder of the new history is reachable during an election. Otherwise an abandoned disk and a replica that has not
 * reached the fork cannot be told from an intact majority, which NO_OPPOSITION also shows.
 */
#define N 3
#ifndef FAULTS
#define FAULTS 3
#endif
#define COMMON 0
#define ABANDONED 1
#define CURRENT 2
#define FITS(a, b) ((a) == COMMON || (b) == COMMON || (a) == (b))

/*
 * `log` is the side of the entries, which the replica takes for uncommitted unless `stored`, its durable lineage, has that
 * side too. `known` is the lineage in memory, and `members` the side that made its membership.
 */
typedef Replica { byte log, stored, known, members; bit isStale, isCommitting };
Replica replicas[N];
byte faultCount, restartCount;
bit hasReplied;
#define OWN replicas[own]
#define PEER replicas[peer]
#define THIRD replicas[3 - own - peer]
#define IS_FAULTY(i) (replicas[i].isStale || replicas[i].log == ABANDONED)

#define IS_HELD (!hasReplied || replicas[0].log == CURRENT || replicas[1].log == CURRENT || replicas[2].log == CURRENT)

#ifdef NO_COMPARISON
#define ACCEPTS (true)
#else
#define ACCEPTS FITS(OWN.known, PEER.known)
#endif

#ifdef ONE_PEER_PROVES
#define HAS_PROOF (!PEER.isStale)
#else
#define HAS_PROOF (PEER.isCommitting && THIRD.isCommitting)
#endif

/* The new history has the later log time. */
#ifdef NO_OPPOSITION
#define IS_OPPOSED (false)
#else
#define IS_OPPOSED (OWN.log == ABANDONED && THIRD.known == CURRENT && !THIRD.isStale)
#endif

inline setDisk(side, stale) {
    OWN.log = side; OWN.stored = side; OWN.known = side; OWN.members = side; OWN.isStale = stale;
    stopCommits()
}

inline stopCommits() {
    replicas[0].isCommitting = 0; replicas[1].isCommitting = 0; replicas[2].isCommitting = 0
}

/* What a hello does. Entries that contradict the adopted lineage are uncommitted here, and are discarded. */
inline adoptLineage(to, from) {
#ifndef NO_ADOPTION
    if
    :: replicas[to].known == COMMON && replicas[from].known != COMMON && (replicas[to].isStale || !replicas[from].isStale) ->
        replicas[to].known = replicas[from].known;
        replicas[to].log = (FITS(replicas[to].log, replicas[to].known) -> replicas[to].log : COMMON);
        assert(IS_HELD)
    :: else
    fi
#else
    skip
#endif
}

init {
    byte own, peer;
    /* The new history has committed its first entry on two replicas, and perhaps on the third. */
    atomic {
        for (own : 0 .. N - 1) { OWN.log = CURRENT; OWN.known = CURRENT };
        if :: skip :: replicas[2].log = COMMON; replicas[2].known = COMMON fi;
#ifdef REPLY_BEFORE_STORE
        hasReplied = 1;
#endif
        own = 0
    };
    do
    :: atomic {
        select (own : 0 .. N - 1);
        select (peer : 0 .. N - 1);
        if
        :: OWN.log != COMMON && OWN.known == OWN.log && OWN.stored != OWN.log ->
            printf("%d stores its lineage\n", own);
            OWN.stored = OWN.log
        :: own != peer && !hasReplied && OWN.stored == CURRENT && PEER.stored == CURRENT && !IS_FAULTY(own) && !IS_FAULTY(peer) ->
            printf("%d replies\n", own);
            hasReplied = 1
        :: restartCount < 2 ->
            printf("%d restarts\n", own);
            restartCount++; OWN.known = OWN.stored; stopCommits()
        :: own != peer && hasReplied && faultCount < FAULTS && !IS_FAULTY(peer) && !IS_FAULTY(3 - own - peer) ->
            faultCount++;
            if
            :: printf("%d gets an image of the abandoned history\n", own); setDisk(ABANDONED, 0)
            :: printf("%d gets a copy of the abandoned history\n", own); setDisk(ABANDONED, 1)
            :: printf("%d gets an empty disk\n", own); setDisk(COMMON, 1)
            fi
        :: own != peer && hasReplied && faultCount < FAULTS && PEER.log == ABANDONED && THIRD.stored == CURRENT && !THIRD.isStale ->
            /* A second fault may stop sales, but must not harm the remaining replica. */
            printf("%d gets an empty disk beside an abandoned one\n", own);
            faultCount++; setDisk(COMMON, 1)
        :: own != peer && ACCEPTS ->
            adoptLineage(own, peer); adoptLineage(peer, own);
            if
            :: printf("%d and %d exchange hellos\n", own, peer)
            :: PEER.members != COMMON && OWN.members != PEER.members ->
                printf("%d adopts the membership of %d\n", own, peer);
                OWN.members = PEER.members;
#ifndef NO_PIN
                OWN.known = (PEER.known == COMMON -> OWN.known : PEER.known); OWN.stored = OWN.known;
                OWN.log = (FITS(OWN.log, OWN.known) -> OWN.log : COMMON);
                assert(IS_HELD);
#endif
                assert(FITS(OWN.known, OWN.members))
            :: !PEER.isStale && PEER.log != COMMON && PEER.known == PEER.log && OWN.log != PEER.log ->
                printf("%d takes the entries of %d\n", own, peer);
                assert(OWN.log == COMMON && FITS(OWN.members, PEER.log));
                OWN.log = PEER.log; OWN.known = PEER.log; OWN.stored = PEER.log
            :: !OWN.isStale && !PEER.isStale && OWN.log != COMMON && OWN.log == PEER.log && !IS_OPPOSED ->
                printf("%d and %d commit\n", own, peer);
                assert(!hasReplied || OWN.log == CURRENT);
                OWN.known = OWN.log; PEER.known = OWN.log; OWN.isCommitting = 1; PEER.isCommitting = 1
            :: OWN.isStale && PEER.isCommitting && OWN.log == PEER.log ->
                printf("%d has caught up\n", own);
                OWN.isStale = 0
            fi
        :: own != peer && !FITS(OWN.known, PEER.known) && !OWN.isCommitting && HAS_PROOF ->
            printf("%d sets its data aside\n", own);
            assert(OWN.log != CURRENT);
            OWN.log = COMMON; OWN.stored = COMMON; OWN.known = COMMON; OWN.members = COMMON; OWN.isStale = 1
        :: true
        fi;
        own = 0; peer = 0
    }
    od
}
