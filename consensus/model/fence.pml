/*
 * Two processes with one replica id, and the other N - 1 replicas. package-info.java states the rules under "One process
 * for each replica id". The property is that the two never complete disjoint quorums. Process 0 starts as the original,
 * and process 1 from a copy of its directory or from an empty one. Either may restart or be erased later.
 *
 * A claim is one number: the epoch, then the epoch's tie-break, the start count and the process's tie-break. A message
 * carries its sender's table, and is sent only when that table's epoch is durable.
 */
#ifndef N
#define N 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#ifndef EPOCHS
#define EPOCHS 3
#endif
#define PEERS (N - 1)
#define QUORUM (N / 2 + 1)
#define EPOCH(claim) ((claim) >> 4)
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_DURABLE(peer) (EPOCH(known[peer]) == EPOCH(stored[peer]))
#define ADMITS(peer, p) (known[peer] <= own[p] || known[peer] == 0)

#ifdef MAJORITY_WITH_SELF
#define ACKS_NEEDED (QUORUM - 1)
#else
#define ACKS_NEEDED QUORUM
#endif

mtype = { ABSENT, INTACT, COPY, STALE };

mtype disk[2] = ABSENT;
short own[2];        /* The process's last claim, which is durable before it is announced. */
short seen[2];       /* The highest claim that it knows. */
bit hasClaimed[2];   /* Since it started or became stale. */
byte answers[2];     /* The peers that have answered its probe, or acknowledged its INCARNATION entry. */
short known[PEERS];
short stored[PEERS];
byte restartCount;
byte epochCount;

#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define COUNTS(p) (hasClaimed[p] && (disk[p] == INTACT || (disk[p] == COPY && COUNT(answers[p]) == PEERS)))

inline checkQuorums() {
    first = 0;
    second = 0;
    for (i : 0 .. PEERS - 1) {
        first = first | (ADMITS(i, 0) << i);
        second = second | (ADMITS(i, 1) << i)
    }
    assert(!(COUNTS(0) && COUNTS(1) && COUNT(first) >= QUORUM - 1 && COUNT(second) >= QUORUM - 1
             && COUNT(first | second) == PEERS));
    first = 0;
    second = 0;
    i = 0;
    p = 0;
    peer = 0
}

inline becomeStale(p) {
    disk[p] = STALE;
    hasClaimed[p] = 0;
    answers[p] = 0
}

inline loseClaim(p) {
    disk[p] = (disk[p] == INTACT -> COPY : STALE);
    hasClaimed[p] = 0;
    answers[p] = 0
}

/* A handshake, and then an answer of the peer. */
inline exchangeTables(p, peer) {
    known[peer] = MAX(known[peer], seen[p]);
    seen[p] = known[peer];
    if
    :: hasClaimed[p] && seen[p] > own[p] ->
#ifdef SUPERSEDED_STAYS_INTACT
        hasClaimed[p] = 0
#else
        loseClaim(p)
#endif
    :: else ->
        if
#ifdef ANSWER_BEFORE_STORE
        :: true ->
#else
        :: IS_DURABLE(peer) ->
#endif
            if
            :: disk[p] == COPY || (disk[p] == STALE && hasClaimed[p]) -> answers[p] = answers[p] | (1 << peer)
            :: else
            fi
        :: skip
        fi
    fi
}

inline takeClaim(p) {
    if
#ifdef SUPERSEDED_STAYS_INTACT
    :: disk[p] == INTACT && seen[p] > own[p] && epochCount < EPOCHS ->
        epochCount++;
        own[p] = ((seen[p] >> 5) + 1) << 5 | p << 4 | p;
        hasClaimed[p] = 1
#endif
    :: disk[p] == INTACT && seen[p] > own[p] -> loseClaim(p)
    :: disk[p] == INTACT && seen[p] == own[p] ->
        own[p] = ((own[p] >> 1) + 1) << 1 | p;
        hasClaimed[p] = 1
    :: disk[p] != INTACT && epochCount < EPOCHS ->
        epochCount++;
#ifndef NO_NEW_EPOCH
        own[p] = ((seen[p] >> 5) + 1) << 5 | p << 4 | p;
#else
        own[p] = ((seen[p] >> 1) + 1) << 1 | p;
#endif
#ifndef COPY_KEEPS_ANSWERS
        answers[p] = 0;
#endif
        hasClaimed[p] = 1
    :: else
    fi;
    seen[p] = MAX(seen[p], own[p])
}

init {
    byte p, peer, i, first, second;
    disk[0] = INTACT;
    hasClaimed[0] = 1;
    do
    :: atomic {
        select (p : 0 .. 1);
        select (peer : 0 .. PEERS - 1);
        if
        :: disk[p] == ABSENT ->
            printf("%d starts from a copy\n", p);
            own[p] = own[0];
            seen[p] = seen[0];
#ifdef BLOCK_LEVEL_CLONE
            disk[p] = disk[0]
#else
            disk[p] = (disk[0] == STALE -> STALE : COPY)
#endif
        :: disk[p] == ABSENT || (disk[p] != ABSENT && restartCount < RESTARTS) ->
            printf("%d starts empty\n", p);
            restartCount = restartCount + (disk[p] != ABSENT);
            own[p] = 0;
            seen[p] = 0;
            becomeStale(p)
        :: disk[p] != ABSENT && restartCount < RESTARTS ->
            printf("%d restarts\n", p);
            restartCount++;
            hasClaimed[p] = 0;
            answers[p] = 0
        :: disk[p] != ABSENT && !hasClaimed[p] ->
            printf("%d claims\n", p);
            takeClaim(p)
        :: disk[p] != ABSENT ->
            printf("%d meets peer %d\n", p, peer);
            exchangeTables(p, peer)
        :: hasClaimed[p] && disk[p] != INTACT && COUNT(answers[p]) >= ACKS_NEEDED ->
            printf("%d is confirmed\n", p);
            disk[p] = INTACT;
            answers[p] = 0
        :: stored[peer] != known[peer] ->
            printf("%d stores its table, as a peer\n", peer);
            stored[peer] = known[peer]
        :: stored[peer] != known[peer] && restartCount < RESTARTS ->
            printf("%d restarts, as a peer\n", peer);
            restartCount++;
            known[peer] = stored[peer]
        :: known[(peer + 1 + p) % PEERS] > known[peer] ->
            printf("%d learns from another peer\n", peer);
            known[peer] = known[(peer + 1 + p) % PEERS]
        :: else
        fi;
        checkQuorums()
    }
    od
}
