/*
 * Skips, the steps that close a gap, and their checks. Included by restart.pml, which computes the skip points.
 *
 * Abstractions, each of which only adds behaviour:
 *  - Every replica may learn of every skip point and every committed entry at any later time, even if no replica holds
 *    it any more, and adopts only the term in which it arose.
 *  - Every prefix of a skip point is one. Before the first skip every committed entry is within a skip point, as
 *    restart.pml asserts, so this includes the checkpoint of a release without skips.
 *  - A confirmed replica that skips keeps the votes of a confirmed one.
 *  - Only checkForcedVote() requires a peer that holds the log of the replica that skips.
 */

/* The choices of one step. They are 0 between steps. */
byte chosenTerm, chosenEntry;

/* Chooses a term and an entry of that or an earlier term. */
inline chooseEntry() {
    select(chosenTerm : 1 .. MAX_TERM);
    chosenEntry = 1;
    do
    :: chosenEntry < chosenTerm * TERM_BITS - 1 -> chosenEntry++
    :: break
    od
}
#define CHOSEN_LOG(logs) (HAS(logs[chosenTerm], chosenEntry) -> PREFIX(logs[chosenTerm], chosenEntry) : 0)

#ifdef SKIP_DISCARDS_HELD_POINT
#define LACKS_POINT(p, point) (!CONTAINS(gap[p], point) && role[p] != LEADER)
#else
#define LACKS_POINT(p, point) (!CONTAINS(log[p], point))
#endif
#define MAY_SKIP(p) (skipCount < SKIPS && LACKS_POINT(p, HIGHEST_SKIP_POINT) \
    && state[p] != COPY && state[p] != UNCONFIRMED_COPY)
inline chooseAndSkip(p) {
    chooseEntry();
    d_step {
        if
        :: LACKS_POINT(p, CHOSEN_LOG(skipPoint)) ->
            printf("%d skips to log=%d\n", p, CHOSEN_LOG(skipPoint));
            skipCount++;
            observeTerm(p, chosenTerm);
            leaveRole(p);
            gap[p] = CHOSEN_LOG(skipPoint);
            WRITE_LOG(p, gap[p])
        :: else
        fi;
        chosenTerm = 0; chosenEntry = 0
    }
}

/* A replica that the leader's tail does not reach pulls committed entries, and may store a checkpoint at their end. */
#define ALL_COMMITTED (committedLog[1] | committedLog[2] | committedLog[MAX_TERM - 1] | committedLog[MAX_TERM])
#define MAY_FETCH(p) (fetchCount < FETCHES && (gap[p] != 0 || !CONTAINS(log[p], ALL_COMMITTED)))
hidden int fetchedLog;
inline fetch(p, isCheckpoint) {
    fetchedLog = CHOSEN_LOG(committedLog);
    if
    :: fetchedLog != 0 && (!CONTAINS(log[p], fetchedLog) || (isCheckpoint && gap[p] != 0 && CONTAINS(fetchedLog, gap[p]))) ->
        printf("%d fetches log=%d isCheckpoint=%d\n", p, fetchedLog, isCheckpoint);
        fetchCount++;
        observeTerm(p, chosenTerm);
        if
        :: !CONTAINS(log[p], fetchedLog) -> leaveRole(p); WRITE_LOG(p, fetchedLog)
        :: else
        fi;
        if
        :: isCheckpoint ->
            gap[p] = 0; syncedGap[p] = 0;
            syncedLog[p] = (CONTAINS(syncedLog[p], fetchedLog) -> syncedLog[p] : fetchedLog)
        :: else
        fi
    :: else
    fi;
    chosenTerm = 0; chosenEntry = 0
}

inline chooseAndFetch(p) {
    chooseEntry();
    if
    :: d_step { fetch(p, true) }
    :: d_step { (isStalled[p] || gap[p] != 0) -> fetch(p, false) }
    fi
}

hidden int survivors, leader, resumeLog, knownLog, hasSource;

/*
 * Progress: all replicas lose power, and only `survivors` return. Each knows no commit beyond its own gap. The most
 * recent log leads; it must reach every survivor, and one of them must be left without a gap to serve the state.
 */
inline checkRecovery() {
    leader = NOBODY;
    for (i : 0 .. N - 1) {
        if
        :: HAS(survivors, i) && (leader == NOBODY || syncedLog[i] > syncedLog[leader]
            || (syncedLog[i] == syncedLog[leader] && syncedGap[i] > syncedGap[leader])) -> leader = i
        :: else
        fi
    }
    hasSource = false;
    for (i : 0 .. N - 1) {
        if
        :: HAS(survivors, i) ->
            knownLog = syncedGap[i];
#ifndef SKIP_POINT_NOT_SPREAD
            knownLog = knownLog | syncedGap[leader];
#endif
            /* A follower whose last entry conflicts with the leader's log resumes at its commit index. */
            resumeLog = knownLog | (CONTAINS(syncedLog[leader], syncedLog[i]) -> syncedLog[i] : 0);
            assert(CONTAINS(resumeLog, syncedGap[leader]));
            hasSource = hasSource || (syncedGap[i] == 0 && CONTAINS(syncedLog[i], syncedGap[leader]))
        :: else
        fi
    }
    assert(hasSource)
}

#define LENGTH(log) (COUNT(log) + COUNT((log) >> 5) + COUNT((log) >> 10))
#define STORED_COMMITS(p) (syncedGap[p] == 0 -> syncedLog[p] & ALL_COMMITTED : 0)
#if defined(SKIP_WITHOUT_HOLDER)
#define IS_HOLDER(q, p) true
#elif defined(SKIP_BESIDE_EQUAL_HOLDER)
#define IS_HOLDER(q, p) (q != p && LENGTH(STORED_COMMITS(q)) >= LENGTH(log[p]))
#else
#define IS_HOLDER(q, p) (LENGTH(STORED_COMMITS(q)) > LENGTH(log[p]))
#endif
#ifdef DAMAGED_LOG_IS_HOLDER
#define REPORTS_COMPLETE_COPY(q) HAS(survivors, q)
#else
#define REPORTS_COMPLETE_COPY(q) HAS(undamaged, q)
#endif
hidden int peer, storedLog, keptLog, maySkip, damagedReplica, undamaged;

/*
 * All disks but those of `survivors` are lost, however many, and the operator forces a vote. Every survivor that sees a
 * holder then skips, all at once and by reports from before any of these skips. That must lose no committed entry that
 * an undamaged survivor without a gap had stored. The log of `damagedReplica` (N for none) can yield no state, which a
 * forced start finds before it reports, or its details are damaged. It votes, but reports no complete copy.
 */
inline checkForcedVote() {
    storedLog = 0; keptLog = 0;
    undamaged = survivors & ~BIT(damagedReplica);
    for (i : 0 .. N - 1) {
        maySkip = false;
        for (peer : 0 .. N - 1) {
            maySkip = maySkip || (REPORTS_COMPLETE_COPY(peer) && LACKS_POINT(i, HIGHEST_SKIP_POINT) && IS_HOLDER(peer, i))
        }
        storedLog = storedLog | (HAS(undamaged, i) -> STORED_COMMITS(i) : 0);
        keptLog = keptLog | (HAS(undamaged, i) && !maySkip -> STORED_COMMITS(i) : 0)
    }
    assert(keptLog == storedLog)
}

/* The invariant: every majority of intact replicas includes one that has no gap and holds the highest skip point. */
inline checkGaps() {
#ifndef WITHOUT_INVARIANT
    holders = lostData;
    for (i : 0 .. N - 1) {
        holders = holders | (syncedGap[i] == 0 && CONTAINS(syncedLog[i], HIGHEST_SKIP_POINT) -> BIT(i) : 0)
    }
    assert(COUNT(holders) >= QUORUM);
#endif
    for (survivors : 1 .. ALL) {
#ifdef FORCED_VOTE
        for (damagedReplica : 0 .. N) {
            checkForcedVote()
        }
#endif
        if
        :: skipCount > 0 && COUNT(survivors) == QUORUM && (survivors & lostData) == 0 -> checkRecovery()
        :: else
        fi
    }
    skip
}
