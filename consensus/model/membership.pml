/*
 * Changes of membership, with the rules of restart.pml and gaps.pml for gaps, skip points and old and empty disks. The
 * package-info.java of consensus states the rules. Run it with ./check.
 *
 * Checked: a term has at most one leader, and a leader holds every entry committed in an earlier term. Intact replicas
 * that are a quorum of their newest membership know the established one, and include one that can close each gap.
 *
 * It shares the abstractions of restart.pml. It omits the phases LEARNING and LEAVING, whose quorums are those of a stable
 * membership, and promotes a learner however far it lags. Not modelled: unsynced log writes, reads, adopted suffixes and
 * forced votes.
 */
#include "quorums.pml"

#ifndef ELECTIONS
#define ELECTIONS 1
#endif
#ifndef MAX_TERM
#define MAX_TERM (ELECTIONS + 1) /* at most 3 */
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
#ifndef GOSSIP
#define GOSSIP 0 /* 1: any replica may announce its membership at any time, not only just before a peer campaigns */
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

/* A log is a set of entries, as in restart.pml. */
#define TERM_BITS 5
#define FIRST_INDEX(t) (((t) - 1) * TERM_BITS)
#define ENTRIES_OF(log, t) ((log) >> FIRST_INDEX(t))
#define PREFIX(log, entry) ((log) & (BIT((entry) + 1) - 1))

mtype = { FOLLOWER, CANDIDATE, LEADER, PROBING, STALE, COPY, UNCONFIRMED, UNCONFIRMED_COPY, CONFIRMED, ERASED };

/* A membership is the term that stamped it and a stage: OLD, OLD with NEW, NEW, NEW with NEXT, or NEXT. */
#define MEMBERSHIP_ID(t, stage) ((t) * 8 + (stage))
#define INITIAL_MEMBERSHIP MEMBERSHIP_ID(1, 0)
#define STAMP(m) ((m) / 8)
#define STAGE(m) ((m) % 8)
#define SIDES_OF(m) (BIT(STAGE(m) / 2) | BIT((STAGE(m) + 1) / 2))
#define LAST_STAGE (NEXT == 0 -> 2 : 4)

/* On disk. */
byte term[N] = 1;
byte votedFor[N] = NOBODY;
short log[N] = 1;
short gap[N];
byte membership[N] = INITIAL_MEMBERSHIP;
byte witnesses[N]; /* the peers that store a counter above that of the replica's initial disk */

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
byte membershipEntry[MAX_TERM + 1]; /* the entry that the leader appended when it stamped its membership */
byte exchangedCounters; /* the learners that have exchanged counters with the other replicas */

/* History and bounds, which no rule reads, except that a leader knows what it has committed. */
short electedLog[MAX_TERM + 1], committedLog[MAX_TERM + 1];
int createdMemberships = BIT(INITIAL_MEMBERSHIP);
byte established = INITIAL_MEMBERSHIP;
byte lostData;       /* replicas that lost data and are not confirmed yet */
byte recentImages, agedImages; /* those among them that cannot tell */
byte intactProbeAnswers[N], intactVoteAnswers[N];
bool hasRolledBackVote[N];
byte electionCount, appendCount, skipCount, fetchCount, crashCount, diskFaultCount;

/* The choices of one step. They are 0 between steps. */
byte chosenTerm, chosenEntry, chosenMembership;

hidden int i, entry, lastEntry, holders, gapFreeHolders, sentLog, newest, requiredSides, survivors, isPossible;

#define SIDES(p) SIDES_OF(membership[p])
#define IS_VOTING(p) (state[p] == UNCONFIRMED || state[p] == UNCONFIRMED_COPY || state[p] == CONFIRMED)
#define IS_CURRENT(p) (membership[p] >= established)

/* The voters of the sides that precede the established membership, and of no other side. */
#define EARLIER_SIDES (OUTGOING_SIDE(SIDES_OF(established)) - 1)
#define REMOVED (ALL & ~VOTERS(7 & ~EARLIER_SIDES))

/* By byte value, its highest bit. Constant after init. */
hidden byte highestBits[256];

inline findLastEntry(entries) {
    lastEntry = entries;
    lastEntry = (lastEntry >> 8 != 0 -> 8 + highestBits[lastEntry >> 8] : highestBits[lastEntry])
}

inline setState(p, newState) {
    state[p] = newState;
    probeAnswers[p] = (state[p] == PROBING || state[p] == COPY -> BIT(p) : 0);
    intactProbeAnswers[p] = 0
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

#ifdef ORDER_BY_STAGE
#define IS_NEWER(first, second) (STAGE(first) > STAGE(second))
#else
#define IS_NEWER(first, second) ((first) > (second))
#endif

/* Every message carries its sender's membership. A candidate gives its election up, and a leader keeps its own. */
inline observeMembership(p, sender) {
    if
    :: IS_NEWER(membership[sender], membership[p]) && role[p] != LEADER ->
        leaveRole(p);
        membership[p] = membership[sender];
        if
        :: state[p] == UNCONFIRMED_COPY -> setState(p, COPY)
        :: else
        fi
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
 * answers within the grace period, as far as they are asked. That holds for each side of the established membership, and
 * of the membership that an intact disk has now, or had when it answered.
 */
#if defined(LAGGING_DISK_RUNS)
#define IS_IN_ASSUMPTION(p) (IS_CURRENT(p) || HAS(REMOVED, p))
#elif defined(REMOVED_DISK_RUNS)
#define IS_IN_ASSUMPTION(p) (!HAS(REMOVED, p))
#else
#define IS_IN_ASSUMPTION(p) true
#endif
#if defined(LAGGING_DISK_RUNS) || defined(REMOVED_DISK_RUNS) || defined(ANSWER_TIME_IGNORED)
#define ANSWERED_SIDES(p) 0
#else
#define ANSWERED_SIDES(p) SIDES(p) /* the newest among the answers */
#endif
inline evaluateGracePeriod(reliesOnRollback, intactAnswers, asked, answeredSides) {
    requiredSides = SIDES_OF(established) | answeredSides;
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

inline setMembership(l, stageStep, stampEntry) {
    membership[l] = MEMBERSHIP_ID(term[l], STAGE(membership[l]) + stageStep);
    printf("%d stamps sides=%d\n", l, SIDES(l));
    createdMemberships = createdMemberships | BIT(membership[l]);
    membershipEntry[term[l]] = stampEntry
}

inline addVote(c, p) {
    votes[c] = votes[c] | BIT(p);
    hasRolledBackVote[c] = hasRolledBackVote[c] || HAS(recentImages, p);
    confirmedVotes[c] = confirmedVotes[c] | (state[p] == CONFIRMED -> BIT(p) : 0);
    copyVotes[c] = copyVotes[c] | (state[p] == UNCONFIRMED_COPY -> BIT(p) : 0)
}

#define MAY_CAMPAIGN(c) (electionCount < ELECTIONS && HAS(CANDIDATES, c) && IS_VOTING(c) && role[c] != LEADER \
    && term[c] < MAX_TERM && HAS(VOTERS(SIDES(c)), c))
inline campaign(c) {
    printf("%d campaigns with sides=%d\n", c, SIDES(c));
    electionCount++;
    observeTerm(c, term[c] + 1);
    role[c] = CANDIDATE; votedFor[c] = c; sameEpoch[c] = VOTERS(SIDES(c)) & ~BIT(c); answered[c] = BIT(c);
    intactVoteAnswers[c] = BIT(c) & ~lostData;
    addVote(c, c)
}

#define MAY_REQUEST_VOTE(c, p) (role[c] == CANDIDATE && HAS(VOTERS(SIDES(c)) & ~answered[c], p) && term[p] <= term[c] \
    && state[p] != PROBING)
inline requestVote(c, p) {
    printf("%d requests the vote of %d\n", c, p);
    observeTerm(p, term[c]);
    observeMembership(p, c);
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
    sameEpoch[c] = sameEpoch[c] & ~BIT(p);
#ifndef VOTE_WITHOUT_MEMBERSHIP
    observeMembership(c, p);
#endif
    skip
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
    evaluateGracePeriod(hasRolledBackVote[c], intactVoteAnswers[c], VOTERS(SIDES(c)), 0);
    if
    :: HAS_CONFIRMED_QUORUM(c) || (HAVE_ALL_ANSWERED(answered[c], c) && !hasChangedEpoch[c]) ||
        (isPossible && IS_QUORUM(votes[c] & ~copyVotes[c], ELECTION_SIDES(c))) ->
        printf("%d becomes the leader\n", c);
        assert(electedLog[term[c]] == 0);
        for (i : 1 .. term[c] - 1) { assert(CONTAINS(log[c], committedLog[i])) }
        leaveRole(c);
        role[c] = LEADER;
        log[c] = log[c] | BIT(FIRST_INDEX(term[c]));
        electedLog[term[c]] = log[c];
#ifndef CHANGE_WITHOUT_STAMP
        if
        :: IS_JOINT(SIDES(c)) -> setMembership(c, 0, FIRST_INDEX(term[c]))
        :: else
        fi
#endif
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
#ifdef SKIP_POINT_BY_OUTGOING_SIDE
#define SKIP_SIDES(l) OUTGOING_SIDE(SIDES(l))
#else
#define SKIP_SIDES(l) SIDES(l)
#endif

#ifdef ESTABLISHED_BY_COMMIT
#define HAS_PROOF(l) HAS(committedLog[term[l]], membershipEntry[term[l]])
#else
#define HAS_PROOF(l) HAS(skipPoint[term[l]], membershipEntry[term[l]])
#endif
#define IS_ESTABLISHED(l) (STAMP(membership[l]) == term[l] && HAS_PROOF(l))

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
    established = (IS_ESTABLISHED(l) && membership[l] > established -> membership[l] : established);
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
#ifndef APPEND_WITHOUT_MEMBERSHIP
    observeMembership(p, l);
#endif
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
    observeMembership(p, l);
    joinLog[p] = log[l]
}

#define MAY_CONFIRM(p) (state[p] != CONFIRMED && gap[p] == 0 && (role[p] == LEADER \
    || (state[p] != PROBING && joinLog[p] != 0 && CONTAINS(log[p] & committedLog[term[p]], joinLog[p]))))

/* Changes of membership. */

#if (FAULT_KINDS & AGED_IMAGE) && !defined(PROMOTION_WITHOUT_WITNESSES)
#define MAY_PROMOTE(learners) CONTAINS(exchangedCounters, learners)
#else
#define MAY_PROMOTE(learners) true
#endif
#ifdef CHANGE_WITHOUT_STAMP
#define MAY_LEAVE_MEMBERSHIP(l) (IS_ESTABLISHED(l) || STAMP(membership[l]) < term[l])
#else
#define MAY_LEAVE_MEMBERSHIP(l) IS_ESTABLISHED(l)
#endif
#define MAY_CHANGE(l) (CAN_APPEND(l) && STAGE(membership[l]) < LAST_STAGE && MAY_LEAVE_MEMBERSHIP(l) \
    && (IS_JOINT(SIDES(l)) || MAY_PROMOTE(VOTERS(SIDES(l) << 1) & ~OLD)))
/* A leader stamps a stable membership only to begin a change, or to supersede a newer one. */
#define MAY_STAMP(l) (CAN_APPEND(l) && STAMP(membership[l]) < term[l] \
    && (STAGE(membership[l]) < LAST_STAGE || createdMemberships >> (membership[l] + 1) != 0))
#ifdef NO_JOINT_STAGE
#define STAGE_STEP 2
#else
#define STAGE_STEP 1
#endif

inline stampMembership(l, stageStep) {
    extendLog(l);
    setMembership(l, stageStep, lastEntry);
    commit(l)
}

#define MAY_ANNOUNCE(sender, p) (IS_NEWER(membership[sender], membership[p]) && (role[p] != LEADER || term[sender] > term[p]))
inline announce(sender, p) {
    printf("%d announces sides=%d to %d\n", sender, SIDES(sender), p);
    observeTerm(p, term[sender]);
    observeMembership(p, sender)
}

/* The learner stores the counters of the other new voters, and they store its own. An outgoing voter may be down. */
#define MAY_EXCHANGE_COUNTERS(p) (HAS(ALL & ~OLD & ~exchangedCounters, p) && state[p] == CONFIRMED)
inline exchangeCounters(p) {
    printf("%d exchanges counters\n", p);
    exchangedCounters = exchangedCounters | BIT(p);
    for (i : 0 .. N - 1) {
        witnesses[i] = witnesses[i] | (HAS(OLD & NEW, i) -> BIT(p) : 0)
    }
#ifndef LEARNER_COUNTER_STANDS_STILL
    witnesses[p] = NEW;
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

/* Neither a skip point nor a snapshot carries a membership. */
inline skipLog(p) {
    sentLog = PREFIX(skipPoint[chosenTerm], chosenEntry);
    if
    :: !CONTAINS(log[p], sentLog) ->
        printf("%d skips to log=%d\n", p, sentLog);
        skipCount++;
        observeTerm(p, chosenTerm);
        leaveRole(p);
        gap[p] = sentLog; log[p] = sentLog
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
        if
        :: !CONTAINS(log[p], sentLog) -> leaveRole(p); log[p] = sentLog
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

/* The disk returns to chosenTerm, without its vote, to chosenMembership, and to its log through chosenEntry. */
inline loseData(p, kind) {
    diskFaultCount++;
    restart(p, STATE_AFTER_FAULT(kind));
    lostData = lostData | BIT(p);
    forgetImage(p);
    recentImages = recentImages | (kind == RECENT_IMAGE) << p;
    agedImages = agedImages | (kind == AGED_IMAGE) << p;
    for (i : 0 .. N - 1) { witnesses[i] = witnesses[i] & ~BIT(p) }
    term[p] = chosenTerm; votedFor[p] = NOBODY;
    membership[p] = (chosenMembership == 0 -> INITIAL_MEMBERSHIP : chosenMembership);
    log[p] = PREFIX(log[p], chosenEntry);
    gap[p] = (CONTAINS(log[p], gap[p]) -> gap[p] : 0);
    printf("%d has lost data: kind=%d term=%d log=%d sides=%d\n", p, kind, term[p], log[p], SIDES(p));
    chosenTerm = 0; chosenEntry = 0; chosenMembership = 0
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
    chosenMembership = membership[p];
    do
    :: chosenMembership > INITIAL_MEMBERSHIP -> chosenMembership--
    :: STAMP(chosenMembership) <= chosenTerm && HAS(createdMemberships, chosenMembership) -> break
    od;
    skip
}

/* A probe also goes to the learners, whose answers count in no quorum. */
#define MAY_PROBE(p, peer) ((state[p] == PROBING || state[p] == COPY) && !HAS(probeAnswers[p], peer))

inline probe(p, peer) {
    printf("%d probes %d, which has sides=%d\n", p, peer, SIDES(peer));
    changeEpoch(peer);
    observeTerm(p, term[peer]);
#ifndef PROBE_WITHOUT_MEMBERSHIP
    observeMembership(p, peer);
#endif
    probeAnswers[p] = probeAnswers[p] | BIT(peer);
    intactProbeAnswers[p] = intactProbeAnswers[p] | (BIT(peer) & ~lostData);
    if
    :: HAS(agedImages, p) && HAS(witnesses[p], peer) -> forgetImage(p); setState(p, STALE); joinLog[p] = 0
    :: else
    fi
}

#define MAY_COMPLETE_PROBE(p) ((state[p] == COPY && HAVE_ALL_ANSWERED(probeAnswers[p], p)) \
    || (state[p] == PROBING && IS_QUORUM(probeAnswers[p], SIDES(p))))
inline completeProbe(p) {
    evaluateGracePeriod(HAS(recentImages, p), intactProbeAnswers[p], VOTERS(SIDES(p)), ANSWERED_SIDES(p));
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
    term[p] = 1; votedFor[p] = NOBODY; log[p] = 1; gap[p] = 0; membership[p] = INITIAL_MEMBERSHIP
}

/* Progress. */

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

/* Only `survivors` remain: intact replicas that are a quorum of their newest membership, so that they elect a leader. */
inline checkSurvivors() {
    for (survivors : 1 .. ALL) {
        newest = 0; holders = 0;
        for (i : 0 .. N - 1) {
            newest = (HAS(survivors, i) && membership[i] > newest -> membership[i] : newest);
            holders = holders | (state[i] != ERASED && !HAS(lostData, i)) << i
        }
        if
        :: CONTAINS(holders & VOTERS(SIDES_OF(newest)), survivors) && IS_QUORUM(survivors, SIDES_OF(newest)) ->
#ifndef WITHOUT_INVARIANT
            assert(newest >= established);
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
#if GOSSIP
    :: d_step { state[peer] != ERASED && MAY_ANNOUNCE(self, peer) -> announce(self, peer) }
#else
    :: d_step { electionCount < ELECTIONS && IS_VOTING(peer) && MAY_ANNOUNCE(self, peer) ->
        announce(self, peer);
        if
        :: MAY_CAMPAIGN(peer) -> campaign(peer)
        :: else
        fi
    }
#endif
#if PARTIAL
    :: d_step {
        state[peer] != ERASED && MAY_REPLICATE(self, peer) ->
        findLastEntry(log[self]); sentLog = log[self] & ~BIT(lastEntry); replicate(self, peer)
    }
#endif
#if FAULT_KINDS || CRASHES
    :: d_step { state[peer] != ERASED && MAY_JOIN(self, peer) -> join(self, peer) }
    :: d_step { state[peer] != ERASED && MAY_PROBE(self, peer) -> probe(self, peer) }
#endif
    od
}

proctype Replica(byte self) {
end:
    do
    :: d_step { MAY_CAMPAIGN(self) -> campaign(self) }
    :: d_step { MAY_WIN(self) -> countVotes(self) }
    :: d_step { MAY_APPEND(self) -> append(self) }
    :: d_step { MAY_CHANGE(self) -> stampMembership(self, STAGE_STEP) }
    :: d_step { MAY_STAMP(self) -> stampMembership(self, 0) }
    :: d_step { self == 0 -> checkSurvivors() }
#if SKIPS
    :: atomic { MAY_SKIP(self) -> chooseEntry(skipPoint[chosenTerm]); d_step { skipLog(self) } }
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
            role[0] = LEADER; electedLog[1] = 1; committedLog[1] = 1; skipPoint[1] = 1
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
