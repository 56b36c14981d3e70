/*
 * Raft's election and commit rules with the restart rules of package-info.java. Run it with ./check.
 *
 * Checked: a term has at most one leader, and a leader holds every entry committed in an earlier term. gaps.pml adds the
 * skip point, snapshots and pulled entries, and reads.pml adds the read index, each with its own checks.
 *
 * Abstractions, each of which only adds behaviour:
 *  - A request and its response are one step, and a requester keeps responses however old they get. This covers
 *    delayed votes and acknowledgements, also of earlier incarnations. A partition is a step that is not taken.
 *  - Every pre-vote succeeds, and no timeout has a length.
 *  - The rollback counter is a choice: a peer may expose a rollback at any time, or never.
 *  - The leader's in-memory tail reaches every follower that holds the log through the leader's gap.
 *  - Votes and campaigns depend only on the log, so they include those of a replica without a state or with damaged details.
 * Not modelled: unsynced metadata (no message or log write precedes its sync), and torn writes.
 */

#ifndef N
#define N 3 /* replicas: 3 or 5 */
#endif
#ifndef MAX_TERM
#define MAX_TERM 3 /* 2 to 4 */
#endif
#ifndef ELECTIONS
#define ELECTIONS 2
#endif
#ifndef DISK_FAULTS
#define DISK_FAULTS 1
#endif
#ifndef FAULT_KINDS
/* A sum of 1 (empty or damaged disk), 2 (copy), 4 (block-level rollback) and 8 (damage found while running). */
#define FAULT_KINDS 15
#endif
#ifndef CRASHES
#define CRASHES 0 /* restarts with an intact disk */
#endif
#ifndef APPENDS
#define APPENDS 2 /* entries beside the first of each term */
#endif
#ifndef SKIPS
#define SKIPS 0
#endif
#ifndef FETCHES
#define FETCHES 0 /* snapshots and pulls of committed entries */
#endif
#ifndef SUFFIXES
#define SUFFIXES 0 /* times that a replica adopts the uncommitted end of a peer's log */
#endif
#ifndef READS
#define READS 0 /* 0 or 1 */
#endif
#ifndef STALLS
#define STALLS 0 /* times that a disk stalls, so that its log writes stay unsynced for any number of steps */
#endif
#ifndef PARTIAL
#define PARTIAL 0 /* 1: a leader may send the entries of earlier terms without its own */
#endif
#ifndef STRICT
#define STRICT 0 /* 1: every start is a copy, as with the setting assume-rollback */
#endif

#define QUORUM (N / 2 + 1)
#define MINORITY (N / 2)
#define ALL ((1 << N) - 1)
#define NOBODY N
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/*
 * A log is a set of entries: a term owns TERM_BITS consecutive bits. By the log matching property, the log with the
 * larger number is the more recent one.
 */
#define TERM_BITS 3
#define FIRST_ENTRY(t) BIT(((t) - 1) * TERM_BITS)
#define ENTRIES_OF(log, t) ((log) >> (((t) - 1) * TERM_BITS))
#define CONTAINS(log, entries) (((log) & (entries)) == (entries))

mtype = { FOLLOWER, CANDIDATE, LEADER, PROBING, STALE, COPY, UNCONFIRMED, UNCONFIRMED_COPY, CONFIRMED };

/* On disk. */
byte term[N] = 1;
byte votedFor[N] = NOBODY;
short syncedLog[N] = 1, syncedGap[N];

/* In memory; STALE and COPY also survive a restart. */
short log[N] = 1;
short gap[N]; /* the prefix of the log that the replica has skipped and does not store, or 0 */
bool isStalled[N];
mtype role[N] = FOLLOWER;
mtype state[N] = CONFIRMED;
byte probeAnswers[N];
short joinLog[N]; /* what the replica must hold, committed, to be confirmed in its current term */

/* A candidate's tally, as sets of replicas. */
byte sameEpoch[N], answered[N], votes[N], confirmedVotes[N], copyVotes[N];
bool isRefusedByVoter[N], hasChangedEpoch[N];

/* A leader's acknowledgements: the entries of term t that replica p holds are at [t * N + p]. */
byte acknowledged[(MAX_TERM + 1) * N];
short gapFreeLog[(MAX_TERM + 1) * N]; /* what p has acknowledged without a gap */
short skipPoint[MAX_TERM + 1];        /* the log through the highest skip point of each term */

/* History and bounds, which no rule reads. */
short electedLog[MAX_TERM + 1], committedLog[MAX_TERM + 1];
byte lostData;   /* replicas that lost data and are not confirmed yet */
byte rolledBack; /* those among them that cannot tell */
byte intactProbeAnswers[N], intactVoteAnswers[N];
bool hasRolledBackVote[N];
byte usedCount = 1;
byte electionCount, diskFaultCount, crashCount, appendCount, skipCount, fetchCount, stallCount, suffixCount;
hidden int i, entries, holders, sentLog;

/* What p may acknowledge. The intersection of two logs is their common prefix. */
#ifdef ACKNOWLEDGE_BEFORE_MARKER
#define MATCH(p) (gap[p] == syncedGap[p] -> log[p] & syncedLog[p] : log[p])
#else
#define MATCH(p) (gap[p] == syncedGap[p] -> log[p] & syncedLog[p] : 0)
#endif

inline syncLog(p) {
    syncedLog[p] = log[p]; syncedGap[p] = gap[p]; isStalled[p] = false
}

#define WRITE_LOG(p, newLog) log[p] = newLog; \
    syncedLog[p] = (isStalled[p] -> syncedLog[p] : log[p]); syncedGap[p] = (isStalled[p] -> syncedGap[p] : gap[p])

#ifdef STALE_REPLICA_VOTES
#define IS_VOTING(p) (state[p] != PROBING)
#else
#define IS_VOTING(p) (state[p] == UNCONFIRMED || state[p] == UNCONFIRMED_COPY || state[p] == CONFIRMED)
#endif

/*
 * The one assumption: if a probe or an election relies on a replica whose rollback is hidden, a majority of replicas
 * that have lost no data answers before the grace period ends.
 */
#ifdef UNDECIDABLE_CASE
#define MAY_END_GRACE(answers, reliesOnRollback, intactAnswers) (COUNT(answers) >= QUORUM)
#else
#define MAY_END_GRACE(answers, reliesOnRollback, intactAnswers) \
    (COUNT(answers) >= QUORUM && (!(reliesOnRollback) || COUNT(intactAnswers) >= QUORUM))
#endif

/* Symmetry reduction: replicas that have taken no step are interchangeable, so they are used in order. */
#define MAY_USE(p) (p < N && p <= usedCount)
inline use(p) {
    usedCount = (p == usedCount -> usedCount + 1 : usedCount)
}

inline leaveRole(p) {
    if
    :: role[p] == LEADER -> for (i : 0 .. N - 1) { acknowledged[term[p] * N + i] = 0; gapFreeLog[term[p] * N + i] = 0 }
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

/* A vote of p no longer counts in the elections that have already started. */
inline changeEpoch(p) {
#ifdef NO_RESTART_EPOCH
    skip
#else
    for (i : 0 .. N - 1) { sameEpoch[i] = sameEpoch[i] & ~BIT(p) }
#endif
}

inline setState(p, newState) {
    state[p] = newState;
    probeAnswers[p] = (state[p] == PROBING || state[p] == COPY -> BIT(p) : 0);
    intactProbeAnswers[p] = 0
}

inline confirm(p) {
    printf("%d is confirmed\n", p);
    setState(p, CONFIRMED); joinLog[p] = 0;
    lostData = lostData & ~BIT(p); rolledBack = rolledBack & ~BIT(p)
}

/* Elections. */

inline addVote(c, p) {
    votes[c] = votes[c] | BIT(p);
    hasRolledBackVote[c] = hasRolledBackVote[c] || HAS(rolledBack, p);
    confirmedVotes[c] = confirmedVotes[c] | (state[p] == CONFIRMED -> BIT(p) : 0);
    copyVotes[c] = copyVotes[c] | (state[p] == UNCONFIRMED_COPY -> BIT(p) : 0)
}

#define MAY_CAMPAIGN(c) (IS_VOTING(c) && role[c] != LEADER && term[c] < MAX_TERM && electionCount < ELECTIONS)
inline campaign(c) {
    printf("%d campaigns\n", c);
    electionCount++;
    observeTerm(c, term[c] + 1);
    role[c] = CANDIDATE; votedFor[c] = c; sameEpoch[c] = ALL & ~BIT(c); answered[c] = BIT(c);
    intactVoteAnswers[c] = BIT(c) & ~lostData;
    addVote(c, c)
}

/* A copy may have lost nothing, so it does not answer before it can refuse. */
#ifdef PROBING_COPY_ANSWERS
#define IS_PROBING(p) (state[p] == PROBING)
#else
#define IS_PROBING(p) (state[p] == PROBING || state[p] == COPY)
#endif
#define MAY_REQUEST_VOTE(c, p) (role[c] == CANDIDATE && !HAS(answered[c], p) && term[p] <= term[c] && !IS_PROBING(p))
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
    :: else ->
#if defined(NO_OPPOSITION)
        skip
#elif defined(OPPOSITION_BY_LOG_ONLY)
        isRefusedByVoter[c] = isRefusedByVoter[c] || (IS_VOTING(p) && log[c] < log[p])
#else
        isRefusedByVoter[c] = isRefusedByVoter[c] || IS_VOTING(p)
#endif
    fi;
    sameEpoch[c] = sameEpoch[c] & ~BIT(p)
}

#if defined(COPY_VOTES_AFTER_GRACE)
#define MAY_COUNT_COPIES(c) MAY_END_GRACE(answered[c], hasRolledBackVote[c], intactVoteAnswers[c])
#elif defined(COPY_IGNORES_RESTARTS)
#define MAY_COUNT_COPIES(c) (answered[c] == ALL)
#else
#define MAY_COUNT_COPIES(c) (answered[c] == ALL && !hasChangedEpoch[c])
#endif
#define HAS_UNREFUSED_QUORUM(c) (!isRefusedByVoter[c] && COUNT(votes[c]) >= QUORUM && (MAY_COUNT_COPIES(c) \
    || (COUNT(votes[c] & ~copyVotes[c]) >= QUORUM \
        && MAY_END_GRACE(answered[c], hasRolledBackVote[c], intactVoteAnswers[c]))))
#define IS_ELECTED(c) (role[c] == CANDIDATE && (COUNT(confirmedVotes[c]) >= QUORUM || HAS_UNREFUSED_QUORUM(c)))
#if defined(LEADER_CONFIRMED_WITH_GAP)
#define HOLDS_ELECTED_LOG(l) CONTAINS(MATCH(l), electedLog[term[l]] & ~FIRST_ENTRY(term[l]))
#elif defined(LEADER_CONFIRMED_BEFORE_SYNC)
#define HOLDS_ELECTED_LOG(l) (gap[l] == 0)
#else
#define HOLDS_ELECTED_LOG(l) (gap[l] == 0 && CONTAINS(MATCH(l), electedLog[term[l]] & ~FIRST_ENTRY(term[l])))
#endif
#define MAY_CONFIRM_LEADER(l) (role[l] == LEADER && state[l] != CONFIRMED && HOLDS_ELECTED_LOG(l))
inline becomeLeader(c) {
    printf("%d becomes the leader\n", c);
    assert(electedLog[term[c]] == 0);
    for (i : 1 .. term[c] - 1) { assert(CONTAINS(log[c], committedLog[i])) }
    leaveRole(c);
    role[c] = LEADER;
    WRITE_LOG(c, log[c] | FIRST_ENTRY(term[c]));
    electedLog[term[c]] = log[c];
    if
    :: MAY_CONFIRM_LEADER(c) -> confirm(c)
    :: else
    fi
}

/*
 * A refused candidate ends its campaign and merges a part of the voter's more recent log into its own, which acknowledges
 * and commits nothing. At a conflict it truncates its log, and a crash may leave no more than the common prefix. The
 * model also lets followers do so, without a refusal, and below their commit index.
 */
#ifdef SUFFIX_REPLACES_LOG
#define IS_SUFFIX(c, p) (log[p] != log[c])
#else
#define IS_SUFFIX(c, p) (log[p] > log[c] && CONTAINS(log[p], gap[c]) && CONTAINS(log[c], gap[p]))
#endif
#define HAS_CONFLICT(c, p) (!CONTAINS(log[p], log[c]))
#define MAY_ADOPT_SUFFIX(c, p) (suffixCount < SUFFIXES && role[c] != LEADER && IS_VOTING(c) && IS_VOTING(p) && IS_SUFFIX(c, p))
inline adoptSuffix(c, p) {
    printf("%d adopts log=%d of %d\n", c, sentLog, p);
    suffixCount++;
    observeTerm(c, term[p]);
    leaveRole(c);
    WRITE_LOG(c, sentLog)
}

/* Replication. */

#define MAY_APPEND(l) (role[l] == LEADER && appendCount < APPENDS && ENTRIES_OF(log[l], term[l]) < BIT(TERM_BITS - 1))
inline append(l) {
    printf("%d appends\n", l);
    appendCount++;
    WRITE_LOG(l, log[l] | (ENTRIES_OF(log[l], term[l]) + 1) * FIRST_ENTRY(term[l]))
}

#ifdef GAPS_ATTEST
#define MAY_ATTEST(p) true
#else
#define MAY_ATTEST(p) (gap[p] == 0)
#endif
#ifdef LEADER_WITH_GAP_ATTESTS
#define OWN_GAP_FREE_LOG(l) MATCH(l)
#else
#define OWN_GAP_FREE_LOG(l) (MAY_ATTEST(l) -> MATCH(l) : 0)
#endif
#ifdef SKIP_POINT_NOT_COMMITTED
#define MAY_BE_SKIP_POINT(l, entry) true
#else
#define MAY_BE_SKIP_POINT(l, entry) (BIT(entry) >= FIRST_ENTRY(term[l]))
#endif
#define HIGHEST_SKIP_POINT (skipPoint[1] | skipPoint[2] | skipPoint[MAX_TERM - 1] | skipPoint[MAX_TERM])
#define PREFIX(log, entry) ((log) & (BIT((entry) + 1) - 1))

/* Followers commit through a skip point, so it enters the committed log whether or not the commit rule agrees. */
inline advanceSkipPoint(l) {
    for (entries : 1 .. term[l] * TERM_BITS - 1) {
        holders = HAS(OWN_GAP_FREE_LOG(l), entries);
        for (i : 0 .. N - 1) { holders = holders + HAS(gapFreeLog[term[l] * N + i], entries) }
        if
        :: holders >= QUORUM && MAY_BE_SKIP_POINT(l, entries) ->
            skipPoint[term[l]] = skipPoint[term[l]] | PREFIX(log[l], entries);
            committedLog[term[l]] = committedLog[term[l]] | skipPoint[term[l]]
        :: else
        fi
    }
}

inline commit(l) {
    for (entries : 1 .. ENTRIES_OF(log[l], term[l])) {
        holders = (ENTRIES_OF(MATCH(l), term[l]) >= entries -> 1 : 0);
        for (i : 0 .. N - 1) { holders = holders + (acknowledged[term[l] * N + i] >= entries -> 1 : 0) }
        if
        :: holders >= QUORUM ->
            committedLog[term[l]] = committedLog[term[l]] | electedLog[term[l]] | entries * FIRST_ENTRY(term[l])
        :: else
        fi
    }
#if SKIPS
    advanceSkipPoint(l);
    /* Until the first skip every committed entry is a skip point, and so is each checkpoint of a release without skips. */
    assert(skipCount > 0 || CONTAINS(skipPoint[term[l]] | 1, committedLog[term[l]]));
#endif
    for (i : term[l] + 1 .. MAX_TERM) { assert(electedLog[i] == 0 || CONTAINS(electedLog[i], committedLog[term[l]])) }
}

/*
 * A follower ignores a leader that contradicts its gap. That can happen only after a loss of data: otherwise the term of
 * the skip shuts such a leader out, which replicate() asserts.
 */
#define MAY_REPLICATE(l, p) (role[l] == LEADER && term[p] <= term[l] && CONTAINS(log[p], gap[l]) \
    && (CONTAINS(log[l], gap[p]) || !HAS(lostData, p)))
inline replicate(l, p) {
    printf("%d replicates log=%d to %d\n", l, sentLog, p);
    observeTerm(p, term[l]);
    leaveRole(p);
    assert(CONTAINS(log[l], gap[p]));
    WRITE_LOG(p, (CONTAINS(log[p], sentLog) -> log[p] : sentLog));
    if
    :: IS_VOTING(p) ->
        acknowledged[term[l] * N + p] = acknowledged[term[l] * N + p] | ENTRIES_OF(MATCH(p) & sentLog, term[l]);
        if
        :: SKIPS && MAY_ATTEST(p) -> gapFreeLog[term[l] * N + p] = gapFreeLog[term[l] * N + p] | (MATCH(p) & sentLog)
        :: else
        fi;
        commit(l)
    :: else
    fi
}

#define IS_UNSYNCED(p) (log[p] != syncedLog[p] || gap[p] != syncedGap[p])
inline completeSync(p) {
    printf("%d syncs its log\n", p);
    syncLog(p);
    if
    :: role[p] == LEADER -> commit(p)
    :: else
    fi
}

/* The leader learns of the incarnation of p. A stale one needs an entry that is created now. */
#ifdef RELEASE_WITHOUT_NEW_ENTRY
#define NEEDS_ENTRY(p) false
#else
#define NEEDS_ENTRY(p) (state[p] == STALE || state[p] == COPY)
#endif
#define MAY_JOIN(l, p) (role[l] == LEADER && state[p] != CONFIRMED \
    && (term[p] < term[l] || (term[p] == term[l] && joinLog[p] == 0)) && (!NEEDS_ENTRY(p) || MAY_APPEND(l)))
inline join(l, p) {
    printf("%d sets the join index of %d\n", l, p);
    observeTerm(p, term[l]);
    if
    :: NEEDS_ENTRY(p) -> append(l)
    :: else
    fi;
#ifdef JOIN_AT_COMMIT_INDEX
    joinLog[p] = (NEEDS_ENTRY(p) -> log[l] : committedLog[term[l]])
#else
    joinLog[p] = log[l]
#endif
}

/* The model does not make a stale replica wait for its probe, which only restores the counter. */
#ifdef CONFIRMED_WITH_GAP
#define HOLDS_STATE(p) true
#else
#define HOLDS_STATE(p) (gap[p] == 0)
#endif
#define IS_CAUGHT_UP(p) (state[p] != PROBING && joinLog[p] != 0 && HOLDS_STATE(p) \
    && CONTAINS(MATCH(p), joinLog[p]) && CONTAINS(committedLog[term[p]], joinLog[p]))

/* Restarts. */

inline restart(p, newState) {
    printf("%d restarts\n", p);
    leaveRole(p);
    changeEpoch(p);
#ifdef NO_GAP_MARKER
    syncedLog[p] = (syncedGap[p] != 0 -> 1 : syncedLog[p]); syncedGap[p] = 0;
#endif
    log[p] = syncedLog[p]; gap[p] = syncedGap[p]; isStalled[p] = false;
    setState(p, newState); joinLog[p] = 0
}

#define STATE_AFTER_CRASH(p) \
    (state[p] == STALE -> STALE : (STRICT || state[p] == COPY || state[p] == UNCONFIRMED_COPY -> COPY : PROBING))

/* The disk returns to any term, without its vote, and to any prefix of its log, with or without a gap. */
#define MAY_LOSE_DATA(p) (diskFaultCount < DISK_FAULTS && COUNT(lostData | BIT(p)) <= MINORITY)
inline loseData(p) {
    diskFaultCount++;
    if
    :: FAULT_KINDS & 1 -> state[p] = STALE; rolledBack = rolledBack & ~BIT(p)
    :: FAULT_KINDS & 2 -> state[p] = COPY; rolledBack = rolledBack & ~BIT(p)
    :: FAULT_KINDS & 4 -> state[p] = (STRICT -> COPY : PROBING); rolledBack = rolledBack | BIT(p)
    fi;
    d_step { restart(p, state[p]) }
    lostData = lostData | BIT(p);
    votedFor[p] = NOBODY;
    do
    :: term[p] > 1 -> term[p]--
    :: break
    od;
    log[p] = log[p] & (FIRST_ENTRY(term[p] + 1) - 1);
    do
    :: log[p] > 1 ->
        d_step {
            i = 0;
            do
            :: log[p] >> (i + 1) -> i++
            :: else -> break
            od;
            log[p] = log[p] & ~BIT(i)
        }
    :: break
    od;
    if
    :: gap[p] = 0
    :: gap[p] != 0 && CONTAINS(log[p], gap[p])
    :: skipCount > 0 && (log[p] & HIGHEST_SKIP_POINT) > 1 -> gap[p] = log[p] & HIGHEST_SKIP_POINT
    fi;
    syncLog(p);
    printf("%d has lost data: term=%d log=%d gap=%d state=%d\n", p, term[p], log[p], gap[p], state[p])
}

/*
 * Damage found while running: no restart, and the term and the vote stay. The repair then discards the log. Discarding
 * it at once is equivalent, because a stale replica's log decides nothing.
 */
inline markDamaged(p) {
    printf("%d finds damage\n", p);
    diskFaultCount++;
    leaveRole(p);
#ifndef DAMAGE_KEEPS_EPOCH
    changeEpoch(p);
#endif
    setState(p, STALE); joinLog[p] = 0; log[p] = 1; gap[p] = 0; syncLog(p);
    lostData = lostData | BIT(p); rolledBack = rolledBack & ~BIT(p)
}

#define MAY_PROBE(p, peer) ((state[p] == PROBING || state[p] == COPY) && !HAS(probeAnswers[p], peer))
inline probe(p, peer) {
    printf("%d probes %d\n", p, peer);
    changeEpoch(peer);
#ifndef PROBE_IGNORES_TERM
    observeTerm(p, term[peer]);
#endif
    probeAnswers[p] = probeAnswers[p] | BIT(peer);
    intactProbeAnswers[p] = intactProbeAnswers[p] | (BIT(peer) & ~lostData)
}

#define IS_PROBE_COMPLETE(p) (probeAnswers[p] == ALL \
    || (state[p] == PROBING && MAY_END_GRACE(probeAnswers[p], HAS(rolledBack, p), intactProbeAnswers[p])))
inline completeProbe(p) {
    printf("%d completes its probe\n", p);
    setState(p, (state[p] == COPY -> UNCONFIRMED_COPY : UNCONFIRMED))
}

#include "gaps.pml"
#include "reads.pml"

#define MAY_CONTACT(p) (self < usedCount && MAY_USE(p) && p != self)
#define STEPS_WITH(p) \
    :: d_step { MAY_CONTACT(p) && MAY_REQUEST_VOTE(self, p) -> use(p); requestVote(self, p) } \
    :: d_step { MAY_CONTACT(p) && MAY_REPLICATE(self, p) -> use(p); sentLog = log[self]; replicate(self, p) } \
    :: d_step { \
        PARTIAL && MAY_CONTACT(p) && MAY_REPLICATE(self, p) -> \
        use(p); sentLog = log[self] & (FIRST_ENTRY(term[self]) - 1); replicate(self, p) \
    } \
    :: d_step { MAY_CONTACT(p) && MAY_ADOPT_SUFFIX(self, p) -> use(p); sentLog = log[p]; adoptSuffix(self, p) } \
    :: d_step { \
        MAY_CONTACT(p) && MAY_ADOPT_SUFFIX(self, p) && HAS_CONFLICT(self, p) -> \
        use(p); sentLog = log[p] & log[self]; adoptSuffix(self, p) \
    } \
    :: d_step { \
        PARTIAL && MAY_CONTACT(p) && MAY_ADOPT_SUFFIX(self, p) && HAS_CONFLICT(self, p) -> \
        use(p); sentLog = log[p] & (log[self] | (FIRST_ENTRY(term[p]) - 1)); adoptSuffix(self, p) \
    } \
    :: d_step { READS && MAY_CONTACT(p) && MAY_ANSWER_ROUND(self, p) -> use(p); answerRound(self, p) } \
    :: d_step { MAY_CONTACT(p) && MAY_JOIN(self, p) -> join(self, p) } \
    :: d_step { MAY_CONTACT(p) && MAY_PROBE(self, p) -> use(p); probe(self, p) }

proctype Replica(byte self) {
end:
    do
    :: d_step { MAY_USE(self) && MAY_CAMPAIGN(self) -> use(self); campaign(self) }
    :: d_step { IS_ELECTED(self) -> becomeLeader(self) }
    :: d_step { MAY_APPEND(self) -> append(self) }
    :: d_step {
        MAY_USE(self) && stallCount < STALLS && !isStalled[self] ->
        use(self); stallCount++; isStalled[self] = true; printf("%d stalls\n", self)
    }
    :: d_step { IS_UNSYNCED(self) -> completeSync(self) }
    :: d_step { IS_CAUGHT_UP(self) || MAY_CONFIRM_LEADER(self) -> confirm(self) }
    :: d_step { READS && MAY_START_READ(self) -> startRead(self) }
#if SKIPS
    :: atomic { MAY_USE(self) && MAY_SKIP(self) -> use(self); chooseAndSkip(self) }
    :: d_step { self == 0 && HIGHEST_SKIP_POINT != 0 -> checkGaps() }
#endif
#if FETCHES
    :: atomic { MAY_USE(self) && MAY_FETCH(self) -> use(self); chooseAndFetch(self) }
#endif
    :: d_step { IS_PROBE_COMPLETE(self) -> completeProbe(self) }
    :: d_step {
        MAY_USE(self) && crashCount < CRASHES ->
        use(self); crashCount++; restart(self, STATE_AFTER_CRASH(self))
    }
    :: atomic { MAY_USE(self) && MAY_LOSE_DATA(self) -> use(self); loseData(self) }
    :: d_step { (FAULT_KINDS & 8) && MAY_USE(self) && MAY_LOSE_DATA(self) -> use(self); markDamaged(self) }
    :: d_step { /* A witness exposes the rollback. */
        (FAULT_KINDS & 1) && HAS(rolledBack, self) ->
        rolledBack = rolledBack & ~BIT(self); leaveRole(self); setState(self, STALE); joinLog[self] = 0
    }
    STEPS_WITH(0)
    STEPS_WITH(1)
    STEPS_WITH(2)
#if N == 5
    STEPS_WITH(3)
    STEPS_WITH(4)
#endif
    od
}

/* Replica 0 leads term 1, whose first entry every replica holds. */
init {
    atomic {
        role[0] = LEADER; electedLog[1] = 1; committedLog[1] = 1;
        for (i : 0 .. N - 1) { acknowledged[N + i] = (i == 0 -> 0 : 1); run Replica(i) }
    }
}
