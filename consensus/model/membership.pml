/*
 * A design for changes of membership: learners and joint consensus, with the rules of restart.pml and gaps.pml for
 * gaps, skip points and old and empty disks. journal/membership.md states the rules. Run it with ./check.
 *
 * Checked: a term has at most one leader, and a leader holds every entry committed in an earlier term. Every intact
 * quorum can elect a leader, and includes a replica that can close each of its gaps.
 *
 * It shares the abstractions of restart.pml. In addition, the learners are already committed, and may be promoted
 * however far they lag. Not modelled: unsynced log writes, reads, adopted suffixes and forced votes.
 */
#include "quorums.pml"

#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef MAX_TERM
#define MAX_TERM (ELECTIONS + 1) /* at most 3 */
#endif
#ifndef CHANGES
#define CHANGES 2 /* joint, final and aborting entries */
#endif
#ifndef APPENDS
#define APPENDS 0 /* other entries beside the first of each term, including INCARNATION entries */
#endif
#ifndef SKIPS
#define SKIPS 0
#endif
#ifndef FETCHES
#define FETCHES 0 /* snapshots */
#endif
#ifndef CRASHES
#define CRASHES 0 /* restarts with an intact disk */
#endif
#ifndef PARTIAL
#define PARTIAL 0 /* 1: a leader may send its log without the last entry */
#endif

#define EMPTY_DISK 1
#define COPIED_DISK 2
#define RECENT_IMAGE 4 /* a block-level rollback that no counter exposes */
#define AGED_IMAGE 8   /* one to the initial disk; every old voter has stored a counter that its replica sent later */
#ifndef FAULT_KINDS
#define FAULT_KINDS 0 /* a sum of these */
#endif
#ifndef DISK_FAULTS
#define DISK_FAULTS 1
#endif
#ifndef FAULTY
#define FAULTY ALL /* the replicas that may lose data */
#endif
#ifndef CANDIDATES
#define CANDIDATES ALL /* the replicas that may start an election */
#endif

#define NOBODY N

/* A log is a set of entries, as in restart.pml. Entry 0 holds the initial membership. */
#define TERM_BITS 5
#define FIRST_INDEX(t) (((t) - 1) * TERM_BITS)
#define ENTRIES_OF(log, t) ((log) >> FIRST_INDEX(t))
#define PREFIX(log, entry) ((log) & (BIT((entry) + 1) - 1))

mtype = { FOLLOWER, CANDIDATE, LEADER, PROBING, STALE, COPY, UNCONFIRMED, UNCONFIRMED_COPY, CONFIRMED, ERASED };

/* By entry, the membership that it records, or 0; and the membership entry that precedes it. */
byte entrySides[MAX_TERM * TERM_BITS], previousEntry[MAX_TERM * TERM_BITS];
short membershipEntries = 1;

/* On disk. */
byte term[N] = 1;
byte votedFor[N] = NOBODY;
short log[N] = 1;
short gap[N];
byte membership[N];      /* the entry whose membership is in effect */
byte storedEntry[N];     /* a committed membership entry that the metadata holds and the log lacks, or 0 */
short unseenEntries[N];  /* entries whose memberships a weakened rule has missed */
byte witnesses[N];       /* the peers that store a counter above that of the replica's initial disk */

/* In memory; STALE and COPY also survive a restart. */
mtype role[N] = FOLLOWER;
mtype state[N] = CONFIRMED;
byte probeAnswers[N];
short joinLog[N];

/* A candidate's tally, as sets of replicas. */
byte sameEpoch[N], answered[N], votes[N], confirmedVotes[N], copyVotes[N];
bool isRefusedByVoter[N], hasChangedEpoch[N];

/* A leader's acknowledgements: the entries of term t that replica p holds, and those that it holds without a gap. */
#define SLOT(t, p) (((t) - 1) * N + (p))
byte acknowledged[MAX_TERM * N], gapFree[MAX_TERM * N];
short skipPoint[MAX_TERM + 1];
byte exchangedCounters; /* the learners that have exchanged counters with the other replicas */

/* History and bounds, which no rule reads, except that a leader knows what it has committed. */
short electedLog[MAX_TERM + 1], committedLog[MAX_TERM + 1];
byte committedEntry; /* the last committed membership entry */
byte lostData;       /* replicas that lost data and are not confirmed yet */
byte recentImages, agedImages; /* those among them that cannot tell */
byte intactProbeAnswers[N], intactVoteAnswers[N];
bool hasRolledBackVote[N];
byte electionCount, changeCount, appendCount, skipCount, fetchCount, crashCount, diskFaultCount;

/* The choices of one step. They are 0 between steps. */
byte chosenTerm, chosenEntry;

hidden int reportedEntry;
hidden int i, j, entry, lastEntry, holders, gapFreeHolders, sentLog, newSides, requiredSides, survivors, isPossible;

#define SIDES(p) entrySides[membership[p]]
#define IS_VOTING(p) (state[p] == UNCONFIRMED || state[p] == UNCONFIRMED_COPY || state[p] == CONFIRMED)
#define IS_CURRENT(p) (membership[p] >= committedEntry)

/* The voters of the sides that precede the committed membership, and of no other side. */
#define EARLIER_SIDES (OUTGOING_SIDE(entrySides[committedEntry]) - 1)
#define REMOVED (ALL & ~VOTERS(7 & ~EARLIER_SIDES))

/* By byte value, its highest bit. Constant after init. */
hidden byte highestBits[256];

inline findLastEntry(entries) {
    lastEntry = entries;
    lastEntry = (lastEntry >> 8 != 0 -> 8 + highestBits[lastEntry >> 8] : highestBits[lastEntry])
}

#define findLastMembership(entries) findLastEntry((entries) & membershipEntries)

inline setState(p, newState) {
    state[p] = newState;
    probeAnswers[p] = (state[p] == PROBING || state[p] == COPY -> BIT(p) : 0);
    intactProbeAnswers[p] = 0
}

/* A membership takes effect when it is appended. That of the metadata applies until the log holds its entry. */
inline updateMembership(p) {
    findLastMembership(log[p] & ~unseenEntries[p]);
    storedEntry[p] = (HAS(log[p], storedEntry[p]) -> 0 : storedEntry[p]);
    lastEntry = (storedEntry[p] != 0 -> storedEntry[p] : lastEntry);
#ifdef TRUNCATION_KEEPS_MEMBERSHIP
    lastEntry = (membership[p] > lastEntry -> membership[p] : lastEntry);
#endif
    if
    :: lastEntry != membership[p] && state[p] == UNCONFIRMED_COPY && role[p] != LEADER -> setState(p, COPY)
    :: else
    fi;
    membership[p] = lastEntry
}

inline leaveRole(p) {
    if
    :: role[p] == LEADER -> for (i : 0 .. N - 1) { acknowledged[SLOT(term[p], i)] = 0; gapFree[SLOT(term[p], i)] = 0 }
    :: else
    fi;
    role[p] = FOLLOWER;
    sameEpoch[p] = 0; answered[p] = 0; votes[p] = 0; confirmedVotes[p] = 0; copyVotes[p] = 0; isRefusedByVoter[p] = false;
    hasChangedEpoch[p] = false; intactVoteAnswers[p] = 0; hasRolledBackVote[p] = false
}

inline observeTerm(p, newTerm) {
    if
    :: newTerm > term[p] -> leaveRole(p); term[p] = newTerm; votedFor[p] = NOBODY; joinLog[p] = 0
    :: else
    fi
}

inline changeEpoch(p) {
    for (i : 0 .. N - 1) { sameEpoch[i] = sameEpoch[i] & ~BIT(p) }
}

inline forgetImage(p) {
    recentImages = recentImages & ~BIT(p); agedImages = agedImages & ~BIT(p)
}

inline confirm(p) {
    printf("%d is confirmed\n", p);
    setState(p, CONFIRMED); joinLog[p] = 0;
    lostData = lostData & ~BIT(p);
    forgetImage(p)
}

/*
 * The one assumption: if a probe or an election relies on a RECENT_IMAGE, a majority of replicas that have lost no data
 * answers within the grace period, as far as they are asked. That holds for each side of the committed membership, and
 * of the membership of every intact disk that is not erased.
 */
#if defined(LAGGING_DISK_RUNS)
#define IS_IN_ASSUMPTION(p) (IS_CURRENT(p) || HAS(REMOVED, p))
#elif defined(REMOVED_DISK_RUNS)
#define IS_IN_ASSUMPTION(p) (!HAS(REMOVED, p))
#elif defined(JOINT_DISK_RUNS)
#define IS_IN_ASSUMPTION(p) (IS_CURRENT(p) || (SIDES(p) & entrySides[committedEntry]) == 0)
#else
#define IS_IN_ASSUMPTION(p) true
#endif
inline evaluateGracePeriod(reliesOnRollback, intactAnswers, asked) {
    requiredSides = entrySides[committedEntry];
    for (i : 0 .. N - 1) {
        requiredSides = requiredSides | (state[i] != ERASED && !HAS(lostData, i) && IS_IN_ASSUMPTION(i) -> SIDES(i) : 0)
    }
    isPossible = !(reliesOnRollback) || IS_QUORUM(intactAnswers | (ALL & ~(asked) & ~lostData), requiredSides)
}

/* Elections. */

#if defined(ELECTION_BY_INCOMING_SIDE)
#define ELECTION_SIDES(c) INCOMING_SIDE(SIDES(c))
#elif defined(ELECTION_BY_OUTGOING_SIDE)
#define ELECTION_SIDES(c) OUTGOING_SIDE(SIDES(c))
#else
#define ELECTION_SIDES(c) SIDES(c)
#endif

/* A replica that is no voter of its own membership may have the only log that can win. */
#define IS_VOTER(p) HAS(VOTERS(SIDES(p)), p)
#define WAS_VOTER(p) HAS(VOTERS(entrySides[previousEntry[membership[p]]]), p)
#if defined(OUTGOING_VOTER_NEVER_CAMPAIGNS)
#define IS_ELIGIBLE(c) (IS_VOTER(c) || !WAS_VOTER(c))
#elif defined(LEARNER_NEVER_CAMPAIGNS)
#define IS_ELIGIBLE(c) (IS_VOTER(c) || WAS_VOTER(c))
#else
#define IS_ELIGIBLE(c) true
#endif
#if defined(LEARNER_IGNORES_VOTE_REQUESTS)
#define ANSWERS_CANDIDATE(p, c) (p == c || IS_VOTER(p) || WAS_VOTER(p))
#elif defined(UNKNOWN_CANDIDATE_IGNORED)
#define ANSWERS_CANDIDATE(p, c) (p == c || HAS(VOTERS(SIDES(p)), c))
#else
#define ANSWERS_CANDIDATE(p, c) true
#endif

inline addVote(c, p) {
    votes[c] = votes[c] | BIT(p);
    hasRolledBackVote[c] = hasRolledBackVote[c] || HAS(recentImages, p);
    confirmedVotes[c] = confirmedVotes[c] | (state[p] == CONFIRMED -> BIT(p) : 0);
    copyVotes[c] = copyVotes[c] | (state[p] == UNCONFIRMED_COPY -> BIT(p) : 0)
}

#define MAY_CAMPAIGN(c) (electionCount < ELECTIONS && HAS(CANDIDATES, c) && IS_VOTING(c) && role[c] != LEADER \
    && term[c] < MAX_TERM && IS_ELIGIBLE(c))
inline campaign(c) {
    printf("%d campaigns with sides=%d\n", c, SIDES(c));
    electionCount++;
    observeTerm(c, term[c] + 1);
    role[c] = CANDIDATE; votedFor[c] = c; sameEpoch[c] = VOTERS(SIDES(c)) & ~BIT(c); answered[c] = BIT(c);
    intactVoteAnswers[c] = BIT(c) & ~lostData;
    addVote(c, c)
}

#define MAY_REQUEST_VOTE(c, p) (role[c] == CANDIDATE && HAS(VOTERS(SIDES(c)) & ~answered[c], p) && term[p] <= term[c] \
    && state[p] != PROBING && ANSWERS_CANDIDATE(p, c))
inline requestVote(c, p) {
    printf("%d requests the vote of %d\n", c, p);
    observeTerm(p, term[c]);
    answered[c] = answered[c] | BIT(p);
    hasChangedEpoch[c] = hasChangedEpoch[c] || !HAS(sameEpoch[c], p);
    intactVoteAnswers[c] = intactVoteAnswers[c] | (BIT(p) & ~lostData);
    if
    :: IS_VOTING(p) && (votedFor[p] == NOBODY || votedFor[p] == c) && log[c] >= log[p] ->
        votedFor[p] = c;
        if
        :: HAS(sameEpoch[c], p) -> addVote(c, p)
        :: else
        fi
    :: else -> isRefusedByVoter[c] = isRefusedByVoter[c] || IS_VOTING(p)
    fi;
    sameEpoch[c] = sameEpoch[c] & ~BIT(p)
}

#define HAS_CONFIRMED_QUORUM(c) IS_QUORUM(confirmedVotes[c], ELECTION_SIDES(c))
#ifdef COPY_AWAITS_OUTGOING_SIDE
#define HAVE_ALL_ANSWERED(answers, p) CONTAINS(answers, VOTERS(OUTGOING_SIDE(SIDES(p))))
#else
#define HAVE_ALL_ANSWERED(answers, p) CONTAINS(answers, VOTERS(SIDES(p)))
#endif
#define MAY_WIN(c) (role[c] == CANDIDATE \
    && (HAS_CONFIRMED_QUORUM(c) || (!isRefusedByVoter[c] && IS_QUORUM(votes[c], ELECTION_SIDES(c)))))
inline countVotes(c) {
    evaluateGracePeriod(hasRolledBackVote[c], intactVoteAnswers[c], VOTERS(SIDES(c)));
    if
    :: HAS_CONFIRMED_QUORUM(c) || (HAVE_ALL_ANSWERED(answered[c], c) && !hasChangedEpoch[c]) ||
        (isPossible && IS_QUORUM(votes[c] & ~copyVotes[c], ELECTION_SIDES(c))) ->
        printf("%d becomes the leader\n", c);
        assert(electedLog[term[c]] == 0);
        for (i : 1 .. term[c] - 1) { assert(CONTAINS(log[c], committedLog[i])) }
        leaveRole(c);
        role[c] = LEADER;
        log[c] = log[c] | BIT(FIRST_INDEX(term[c]));
        electedLog[term[c]] = log[c]
    :: else
    fi
}

/* Replication. */

#if defined(COMMIT_BY_INCOMING_SIDE)
#define IS_COMMIT_QUORUM(set, l) IS_QUORUM(set, INCOMING_SIDE(SIDES(l)))
#elif defined(LEARNER_ACKNOWLEDGES)
#define IS_COMMIT_QUORUM(set, l) (IS_QUORUM(set, SIDES(l)) || (SIDES(l) == OLD_SIDE && 2 * COUNT(set) > COUNT(OLD)))
#else
#define IS_COMMIT_QUORUM(set, l) IS_QUORUM(set, SIDES(l))
#endif
#if defined(SKIP_POINT_BY_OUTGOING_SIDE)
#define SKIP_SIDES(l) OUTGOING_SIDE(SIDES(l))
#elif defined(SKIP_POINT_BY_INCOMING_SIDE)
#define SKIP_SIDES(l) INCOMING_SIDE(SIDES(l))
#else
#define SKIP_SIDES(l) SIDES(l)
#endif

/* A leader that its membership omits still leads, and counts in no majority. */
inline commit(l) {
    for (entry : 0 .. highestBits[ENTRIES_OF(log[l], term[l])]) {
        holders = HAS(ENTRIES_OF(log[l], term[l]), entry) << l;
        gapFreeHolders = (gap[l] == 0 -> holders : 0);
        for (i : 0 .. N - 1) {
            holders = holders | HAS(acknowledged[SLOT(term[l], i)], entry) << i;
            gapFreeHolders = gapFreeHolders | HAS(gapFree[SLOT(term[l], i)], entry) << i
        }
        if
        :: IS_COMMIT_QUORUM(holders, l) ->
            committedLog[term[l]] = committedLog[term[l]] | PREFIX(log[l], FIRST_INDEX(term[l]) + entry);
            skipPoint[term[l]] = skipPoint[term[l]] |
                (IS_QUORUM(gapFreeHolders, SKIP_SIDES(l)) -> PREFIX(log[l], FIRST_INDEX(term[l]) + entry) : 0)
        :: else
        fi
    }
    findLastMembership(committedLog[term[l]]);
    committedEntry = (lastEntry > committedEntry -> lastEntry : committedEntry);
    for (i : term[l] + 1 .. MAX_TERM) { assert(electedLog[i] == 0 || CONTAINS(electedLog[i], committedLog[term[l]])) }
    skip
}

#define CAN_APPEND(l) (role[l] == LEADER && ENTRIES_OF(log[l], term[l]) < BIT(TERM_BITS - 1))
#define MAY_APPEND(l) (appendCount < APPENDS && CAN_APPEND(l))
inline extendLog(l) {
    findLastEntry(log[l]);
    lastEntry++;
    log[l] = log[l] | BIT(lastEntry)
}

inline append(l) {
    printf("%d appends\n", l);
    appendCount++;
    extendLog(l)
}

#define MAY_REPLICATE(l, p) (role[l] == LEADER && term[p] <= term[l] && CONTAINS(log[p], gap[l]) \
    && (CONTAINS(log[l], gap[p]) || !HAS(lostData, p)))
inline replicate(l, p) {
    printf("%d replicates log=%d to %d\n", l, sentLog, p);
    observeTerm(p, term[l]);
    leaveRole(p);
    assert(CONTAINS(log[l], gap[p]));
    log[p] = (CONTAINS(log[p], sentLog) -> log[p] : sentLog);
    updateMembership(p);
    if
    :: IS_VOTING(p) ->
        acknowledged[SLOT(term[l], p)] = acknowledged[SLOT(term[l], p)] | ENTRIES_OF(sentLog, term[l]);
        gapFree[SLOT(term[l], p)] = gapFree[SLOT(term[l], p)] | (gap[p] == 0 -> ENTRIES_OF(sentLog, term[l]) : 0);
        commit(l)
    :: else
    fi
}

#define NEEDS_ENTRY(p) (state[p] == STALE || state[p] == COPY)
#define MAY_JOIN(l, p) (role[l] == LEADER && state[p] != CONFIRMED \
    && (term[p] < term[l] || (term[p] == term[l] && joinLog[p] == 0)) && (!NEEDS_ENTRY(p) || MAY_APPEND(l)))
inline join(l, p) {
    printf("%d sets the join index of %d\n", l, p);
    observeTerm(p, term[l]);
    if
    :: NEEDS_ENTRY(p) -> append(l)
    :: else
    fi;
    joinLog[p] = log[l]
}

#define MAY_CONFIRM(p) (state[p] != CONFIRMED && gap[p] == 0 && (role[p] == LEADER \
    || (state[p] != PROBING && joinLog[p] != 0 && CONTAINS(log[p] & committedLog[term[p]], joinLog[p]))))

/* Changes of membership. */

#define HAS_COMMITTED_MEMBERSHIP(l) HAS(committedLog[term[l]], membership[l])
#ifdef INHERITED_SKIP_POINT
#define HAS_JOINT_SKIP_POINT(l) HAS(skipPoint[term[l]] | skipPoint[term[l] - 1], membership[l])
#else
#define HAS_JOINT_SKIP_POINT(l) HAS(skipPoint[term[l]], membership[l])
#endif
#if (FAULT_KINDS & AGED_IMAGE) && !defined(PROMOTION_WITHOUT_WITNESSES)
#define MAY_PROMOTE(learners) CONTAINS(exchangedCounters, learners)
#else
#define MAY_PROMOTE(learners) true
#endif
#define MAY_CHANGE(l) (changeCount < CHANGES && CAN_APPEND(l) && HAS_COMMITTED_MEMBERSHIP(l))
#define MAY_BEGIN_CHANGE(l) (MAY_CHANGE(l) && !IS_JOINT(SIDES(l)) && VOTERS(SIDES(l) << 1) != 0 \
    && MAY_PROMOTE(VOTERS(SIDES(l) << 1) & ~OLD))
#ifdef FINAL_ENTRY_AFTER_COMMIT
#define MAY_FINISH_CHANGE(l) (MAY_CHANGE(l) && IS_JOINT(SIDES(l)))
#else
#define MAY_FINISH_CHANGE(l) (MAY_CHANGE(l) && IS_JOINT(SIDES(l)) && HAS_JOINT_SKIP_POINT(l))
#endif
#ifdef ABORT_AFTER_COMMIT
#define MAY_ABORT_CHANGE(l) (MAY_CHANGE(l) && IS_JOINT(SIDES(l)))
#else
#define MAY_ABORT_CHANGE(l) (MAY_CHANGE(l) && IS_JOINT(SIDES(l)) && HAS_JOINT_SKIP_POINT(l))
#endif
#ifdef NO_JOINT_ENTRY
#define FIRST_SIDES(l) (SIDES(l) << 1)
#else
#define FIRST_SIDES(l) (SIDES(l) | SIDES(l) << 1)
#endif

inline appendMembership(l) {
    printf("%d appends a membership with sides=%d\n", l, newSides);
    changeCount++;
    extendLog(l);
    membershipEntries = membershipEntries | BIT(lastEntry);
    entrySides[lastEntry] = newSides; previousEntry[lastEntry] = membership[l];
    updateMembership(l);
    commit(l)
}

/* The learner stores the counters of all other replicas, and they store its own. */
#define MAY_EXCHANGE_COUNTERS(p) (HAS(ALL & ~OLD & ~exchangedCounters, p) && state[p] == CONFIRMED)
inline exchangeCounters(p) {
    printf("%d exchanges counters\n", p);
    exchangedCounters = exchangedCounters | BIT(p);
    for (i : 0 .. N - 1) {
        witnesses[i] = witnesses[i] | (HAS(OLD, i) -> BIT(p) : 0)
    }
#ifndef LEARNER_COUNTER_STANDS_STILL
    witnesses[p] = ALL;
#endif
    skip
}

/* Skips and snapshots. */

inline chooseEntry(chosenLog) {
    select(chosenTerm : 1 .. MAX_TERM);
    do
    :: chosenLog >> (chosenEntry + 1) != 0 -> chosenEntry++
    :: chosenEntry == 0 || HAS(chosenLog, chosenEntry) -> break
    od;
    skip
}

#define MAY_SKIP(p) (skipCount < SKIPS && state[p] != COPY && state[p] != UNCONFIRMED_COPY && state[p] != ERASED)

/* The point's membership is synced first. Unless `isComplete`, the replica stops before it writes the gap marker. */
inline skipLog(p, isComplete) {
    sentLog = PREFIX(skipPoint[chosenTerm], chosenEntry);
    if
    :: !CONTAINS(log[p], sentLog) ->
        printf("%d skips to log=%d isComplete=%d\n", p, sentLog, isComplete);
        skipCount++;
        observeTerm(p, chosenTerm);
        leaveRole(p);
#ifdef SKIP_WITHOUT_MEMBERSHIP
        unseenEntries[p] = unseenEntries[p] | (isComplete -> sentLog & ~log[p] : 0);
#else
        findLastMembership(sentLog);
        storedEntry[p] = (lastEntry > storedEntry[p] -> lastEntry : storedEntry[p]);
#endif
        gap[p] = (isComplete -> sentLog : gap[p]);
        log[p] = (isComplete -> sentLog : log[p]);
        updateMembership(p)
    :: else
    fi;
    chosenTerm = 0; chosenEntry = 0
}

inline fetchSnapshot(p) {
    sentLog = PREFIX(committedLog[chosenTerm], chosenEntry);
    if
    :: !CONTAINS(log[p], sentLog) || (gap[p] != 0 && CONTAINS(sentLog, gap[p])) ->
        printf("%d fetches a snapshot of log=%d\n", p, sentLog);
        fetchCount++;
        observeTerm(p, chosenTerm);
        gap[p] = 0;
#ifdef SNAPSHOT_WITHOUT_MEMBERSHIP
        unseenEntries[p] = unseenEntries[p] | (sentLog & ~log[p]);
#endif
        if
        :: !CONTAINS(log[p], sentLog) -> leaveRole(p); log[p] = sentLog; updateMembership(p)
        :: else
        fi
    :: else
    fi;
    chosenTerm = 0; chosenEntry = 0
}

/* Restarts. */

inline restart(p, newState) {
    printf("%d restarts\n", p);
    leaveRole(p);
    changeEpoch(p);
    setState(p, newState); joinLog[p] = 0
}

#define STATE_AFTER_CRASH(p) \
    (state[p] == STALE -> STALE : (state[p] == COPY || state[p] == UNCONFIRMED_COPY -> COPY : PROBING))
#ifdef EMPTY_DISK_TRUSTS_SEEDS
#define STATE_AFTER_FAULT(kind) (kind == COPIED_DISK -> COPY : PROBING)
#else
#define STATE_AFTER_FAULT(kind) (kind == EMPTY_DISK -> STALE : (kind == COPIED_DISK -> COPY : PROBING))
#endif

/* No side loses a majority of its disks. */
#define MAY_LOSE_DATA(p) (diskFaultCount < DISK_FAULTS && HAS(FAULTY, p) && state[p] != ERASED \
    && majorities[lostData | BIT(p)] == 0)

/* The disk returns to chosenTerm, without its vote, and to its log through chosenEntry. */
inline loseData(p, kind) {
    diskFaultCount++;
    restart(p, STATE_AFTER_FAULT(kind));
    lostData = lostData | BIT(p);
    forgetImage(p);
    recentImages = recentImages | (kind == RECENT_IMAGE) << p;
    agedImages = agedImages | (kind == AGED_IMAGE) << p;
    for (i : 0 .. N - 1) { witnesses[i] = witnesses[i] & ~BIT(p) }
    term[p] = chosenTerm; votedFor[p] = NOBODY; storedEntry[p] = 0;
    log[p] = PREFIX(log[p], chosenEntry);
    gap[p] = (CONTAINS(log[p], gap[p]) -> gap[p] : 0);
    updateMembership(p);
    printf("%d has lost data: kind=%d term=%d log=%d\n", p, kind, term[p], log[p]);
    chosenTerm = 0; chosenEntry = 0
}

inline chooseImage(p) {
    chosenTerm = term[p];
    do
    :: chosenTerm > 1 -> chosenTerm--
    :: break
    od;
    do
    :: chosenEntry + 1 < FIRST_INDEX(chosenTerm + 1) && log[p] >> (chosenEntry + 1) != 0 -> chosenEntry++
    :: break
    od;
    skip
}

/* A probe also goes to the learners, whose answers count in no quorum. */
#define MAY_PROBE(p, peer) ((state[p] == PROBING || state[p] == COPY) && !HAS(probeAnswers[p], peer))

/* A membership entry shows that its predecessor is committed. The peer may not know of a later commit. */
#define KNOWN_COMMITTED_ENTRY(peer) (storedEntry[peer] != 0 -> storedEntry[peer] : previousEntry[membership[peer]])
#define MAY_KNOW_COMMIT(peer) (membership[peer] != 0 && HAS(committedLog[term[peer]], membership[peer]))
inline probe(p, peer) {
    printf("%d probes %d, which reports sides=%d\n", p, peer, entrySides[reportedEntry]);
    changeEpoch(peer);
    observeTerm(p, term[peer]);
    if
#ifndef PROBE_WITHOUT_MEMBERSHIP
    :: !HAS(log[p], reportedEntry) && reportedEntry > storedEntry[p] -> storedEntry[p] = reportedEntry; updateMembership(p)
#endif
    :: else
    fi;
    probeAnswers[p] = probeAnswers[p] | BIT(peer);
    intactProbeAnswers[p] = intactProbeAnswers[p] | (BIT(peer) & ~lostData);
    if
    :: HAS(agedImages, p) && HAS(witnesses[p], peer) -> forgetImage(p); setState(p, STALE); joinLog[p] = 0
    :: else
    fi
}

#ifdef PROBE_OF_OUTGOING_SIDE
#define PROBE_SIDES(p) OUTGOING_SIDE(SIDES(p))
#else
#define PROBE_SIDES(p) SIDES(p)
#endif
#define MAY_COMPLETE_PROBE(p) ((state[p] == COPY && HAVE_ALL_ANSWERED(probeAnswers[p], p)) \
    || (state[p] == PROBING && IS_QUORUM(probeAnswers[p], PROBE_SIDES(p))))
inline completeProbe(p) {
    evaluateGracePeriod(HAS(recentImages, p), intactProbeAnswers[p], VOTERS(PROBE_SIDES(p)));
    if
    :: isPossible || HAVE_ALL_ANSWERED(probeAnswers[p], p) ->
        printf("%d completes its probe with sides=%d\n", p, SIDES(p));
        setState(p, (state[p] == COPY -> UNCONFIRMED_COPY : UNCONFIRMED))
    :: else
    fi
}

/* Only the assumption tells an erased replica from one that takes no more steps. */
#define MAY_ERASE(p) (HAS(REMOVED, p) && state[p] != ERASED)
inline erase(p) {
    restart(p, ERASED);
    printf("%d is erased\n", p);
    term[p] = 1; votedFor[p] = NOBODY; log[p] = 1; gap[p] = 0; membership[p] = 0; storedEntry[p] = 0
}

/* Progress. */

inline checkElection() {
    isPossible = false;
    for (i : 0 .. N - 1) {
        holders = 0;
        for (j : 0 .. N - 1) { holders = holders | (log[i] >= log[j] && ANSWERS_CANDIDATE(j, i)) << j }
        isPossible = isPossible || (HAS(survivors, i) && IS_ELIGIBLE(i) && IS_QUORUM(holders & survivors, SIDES(i)))
    }
    if
    :: !isPossible -> printf("0 finds no leader among survivors=%d\n", survivors); assert(false)
    :: else
    fi
}

inline checkGaps() {
    sentLog = 0;
    for (i : 0 .. N - 1) { sentLog = sentLog | (HAS(survivors, i) -> gap[i] : 0) }
    isPossible = false;
    for (i : 0 .. N - 1) { isPossible = isPossible || (HAS(survivors, i) && gap[i] == 0 && CONTAINS(log[i], sentLog)) }
    if
    :: !isPossible -> printf("0 finds no holder of log=%d among survivors=%d\n", sentLog, survivors); assert(false)
    :: else
    fi
}

/* Only `survivors` remain: intact replicas that are a quorum of the committed membership and of each later one. */
inline checkSurvivors() {
    requiredSides = entrySides[committedEntry];
    for (i : 0 .. N - 1) {
        findLastMembership(log[i]);
        requiredSides = requiredSides | (lastEntry > committedEntry -> entrySides[lastEntry] : 0)
    }
    for (survivors : 1 .. ALL) {
        if
        :: IS_QUORUM(survivors, requiredSides) && CONTAINS(VOTERS(requiredSides) & ~lostData, survivors) ->
#ifndef WITHOUT_ELECTION_CHECK
            checkElection();
#endif
            checkGaps()
        :: else
        fi
    }
    skip
}

/* The steps that replica `self` takes with one peer. */
proctype Link(byte self; byte peer) {
end:
    do
    :: d_step { state[peer] != ERASED && MAY_REQUEST_VOTE(self, peer) -> requestVote(self, peer) }
    :: d_step { state[peer] != ERASED && MAY_REPLICATE(self, peer) -> sentLog = log[self]; replicate(self, peer) }
#if PARTIAL
    :: d_step {
        state[peer] != ERASED && MAY_REPLICATE(self, peer) ->
        findLastEntry(log[self]); sentLog = log[self] & ~BIT(lastEntry); replicate(self, peer)
    }
#endif
#if FAULT_KINDS || CRASHES
    :: d_step { state[peer] != ERASED && MAY_JOIN(self, peer) -> join(self, peer) }
    :: d_step { state[peer] != ERASED && MAY_PROBE(self, peer) -> reportedEntry = KNOWN_COMMITTED_ENTRY(peer); probe(self, peer) }
    :: d_step { state[peer] != ERASED && MAY_PROBE(self, peer) && MAY_KNOW_COMMIT(peer) -> reportedEntry = membership[peer]; probe(self, peer) }
#endif
    od
}

proctype Replica(byte self) {
end:
    do
    :: d_step { MAY_CAMPAIGN(self) -> campaign(self) }
    :: d_step { MAY_WIN(self) -> countVotes(self) }
    :: d_step { MAY_APPEND(self) -> append(self) }
    :: d_step { MAY_BEGIN_CHANGE(self) -> newSides = FIRST_SIDES(self); appendMembership(self) }
    :: d_step { MAY_FINISH_CHANGE(self) -> newSides = INCOMING_SIDE(SIDES(self)); appendMembership(self) }
    :: d_step { MAY_ABORT_CHANGE(self) -> newSides = OUTGOING_SIDE(SIDES(self)); appendMembership(self) }
    :: d_step { self == 0 -> checkSurvivors() }
#if SKIPS
    :: atomic {
        MAY_SKIP(self) ->
        chooseEntry(skipPoint[chosenTerm]);
        if
        :: d_step { skipLog(self, true) }
        :: d_step { skipLog(self, false) }
        fi
    }
#endif
#if FETCHES
    :: atomic { fetchCount < FETCHES && state[self] != ERASED -> chooseEntry(committedLog[chosenTerm]); d_step { fetchSnapshot(self) } }
#endif
#if FAULT_KINDS || CRASHES
    :: d_step { MAY_CONFIRM(self) -> confirm(self) }
    :: d_step { MAY_COMPLETE_PROBE(self) -> completeProbe(self) }
    :: d_step { crashCount < CRASHES && state[self] != ERASED -> crashCount++; restart(self, STATE_AFTER_CRASH(self)) }
#endif
#if FAULT_KINDS & EMPTY_DISK
    :: d_step { MAY_LOSE_DATA(self) -> chosenTerm = 1; loseData(self, EMPTY_DISK) }
#endif
#if FAULT_KINDS & COPIED_DISK
    :: atomic { MAY_LOSE_DATA(self) -> chooseImage(self); d_step { loseData(self, COPIED_DISK) } }
#endif
#if FAULT_KINDS & RECENT_IMAGE
    :: atomic { MAY_LOSE_DATA(self) -> chooseImage(self); d_step { loseData(self, RECENT_IMAGE) } }
    :: d_step { MAY_ERASE(self) -> erase(self) }
#endif
#if FAULT_KINDS & AGED_IMAGE
    :: d_step { MAY_LOSE_DATA(self) && HAS(OLD | exchangedCounters, self) -> chosenTerm = 1; loseData(self, AGED_IMAGE) }
    :: d_step { MAY_EXCHANGE_COUNTERS(self) -> exchangeCounters(self) }
#endif
    od
}

/* Replica 0, which must be in OLD, leads term 1. Every replica holds its first entry. */
init {
    atomic {
        d_step {
            computeMajorities();
            for (i : 2 .. 255) { highestBits[i] = highestBits[i / 2] + 1 }
            for (i : 0 .. N - 1) {
                acknowledged[i] = (i != 0); gapFree[i] = (i != 0);
                witnesses[i] = ((FAULT_KINDS & AGED_IMAGE) && HAS(OLD, i) -> OLD : 0)
            }
            role[0] = LEADER; entrySides[0] = OLD_SIDE; electedLog[1] = 1; committedLog[1] = 1; skipPoint[1] = 1
        }
        for (chosenEntry : 0 .. N * N - 1) {
            if
            :: chosenEntry / N == chosenEntry % N -> run Replica(chosenEntry / N)
            :: else -> run Link(chosenEntry / N, chosenEntry % N)
            fi
        }
        chosenEntry = 0
    }
}
