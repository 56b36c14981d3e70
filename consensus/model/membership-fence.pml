/*
 * Two processes with the replica id CLONED during one change of membership. The property is that of fence.pml: the two
 * never complete disjoint quorums. That model orders competing claims, so this one has only the clone's claim.
 *
 * A disk is reduced to the stage of its membership, and elections are single steps. A message carries its sender's
 * membership and table of claims.
 */
#include "quorums.pml"

#ifndef CLONED
#define CLONED 1
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifndef ELECTIONS
#define ELECTIONS 1
#endif

/* Processes 0 to N - 1 are the originals. */
#define CLONE N
#define ID(p) (p == CLONE -> CLONED : p)

#define INITIAL 0
#define LEARNERS 1
#define JOINT 2
#define FINAL 3
#define SIDES(s) (s < JOINT -> OLD_SIDE : (s == JOINT -> OLD_SIDE | NEW_SIDE : NEW_SIDE))

mtype = { ABSENT, COPY, STALE, INTACT };

byte stage[N + 1];
byte knowsClaim, storesClaim; /* sets of original processes */
mtype cloneDisk = ABSENT;
byte answers;                 /* the peers that have answered the clone's probe, or acknowledged its INCARNATION entry */
byte leader;
byte acknowledgements;        /* of the leader's membership, by replica id */
byte restartCount, electionCount;

/* The choices of one step. They are 0 between steps. */
byte chosenVoters;
bool isCloneChosen;

hidden int i, first, second, member, latestStage, isPossible, isFirstPossible;

#ifdef COPY_AWAITS_OUTGOING_SIDE
#define PROBED_VOTERS VOTERS(OUTGOING_SIDE(SIDES(stage[CLONE])))
#else
#define PROBED_VOTERS VOTERS(SIDES(stage[CLONE]))
#endif
#define CLONE_COUNTS (cloneDisk == INTACT || (cloneDisk == COPY && CONTAINS(answers | BIT(CLONED), PROBED_VOTERS)))
#define ORIGINAL_COUNTS (!HAS(knowsClaim, CLONED))
#define COUNTS(p) (p == CLONE -> CLONE_COUNTS : p != CLONED || ORIGINAL_COUNTS)
#define KNOWS_CLAIM(p) (p == CLONE || HAS(knowsClaim, p))
#define IS_RUNNING(p) (p == CLONE -> cloneDisk != ABSENT : p != CLONED || ORIGINAL_COUNTS)
#define HAS_STORED_TABLE(p) (!HAS(knowsClaim & ~storesClaim, p))
#define ARE_CONNECTED(p, q) (ID(p) != ID(q) && IS_RUNNING(p) && IS_RUNNING(q))

#ifdef UNKNOWN_CLAIM_DROPPED
#define KEEPS_CLAIM(p) (HAS(OLD, CLONED) || stage[p] >= LEARNERS)
#elif defined(LEARNER_IGNORES_TABLE)
#define KEEPS_CLAIM(p) HAS(OLD, p)
#else
#define KEEPS_CLAIM(p) true
#endif
#define HAS_MERGED_TABLE(p, sender) (KNOWS_CLAIM(p) || !KNOWS_CLAIM(sender) || (p != CLONED && !KEEPS_CLAIM(p)))

#ifdef LEARNER_ANSWERS_BEFORE_STORE
#define MAY_SEND(p) (HAS_STORED_TABLE(p) || !HAS(OLD, p))
#else
#define MAY_SEND(p) HAS_STORED_TABLE(p)
#endif
#ifdef MEMBERSHIP_BEFORE_STORE
#define MAY_STORE_MEMBERSHIP(p) true
#else
#define MAY_STORE_MEMBERSHIP(p) MAY_SEND(p)
#endif
#define MAY_DELIVER(p, q) (ARE_CONNECTED(p, q) && MAY_SEND(p) && HAS_MERGED_TABLE(q, p) && HAS_MERGED_TABLE(p, q))

inline setStage(p, newStage) {
    answers = (p == CLONE && cloneDisk == COPY && CLONE_COUNTS -> 0 : answers);
    stage[p] = newStage
}

/* Sets isPossible to whether `voters` are a quorum of their latest membership, with `process` as replica CLONED. */
inline evaluateQuorum(voters, process) {
    latestStage = 0;
    for (i : 0 .. N - 1) {
        member = (i == CLONED -> process : i);
        latestStage = (HAS(voters, i) && stage[member] > latestStage -> stage[member] : latestStage)
    }
    isPossible = IS_QUORUM(voters, SIDES(latestStage))
}

inline checkQuorums() {
    for (first : 0 .. ALL) {
        second = ALL & ~first | BIT(CLONED);
        evaluateQuorum(first, CLONED);
        isFirstPossible = isPossible && HAS(first, CLONED) && (first & knowsClaim) == 0;
        evaluateQuorum(second, CLONE);
        if
        :: isFirstPossible && isPossible -> printf("0 finds quorums=%d and %d\n", first, second); assert(false)
        :: else
        fi
    }
    skip
}

inline startClone(disk, initialStage) {
    printf("%d starts with stage=%d isCopy=%d\n", CLONE, initialStage, disk == COPY);
    cloneDisk = disk; stage[CLONE] = initialStage
}

inline elect(c) {
    second = (isCloneChosen -> CLONE : CLONED);
    evaluateQuorum(chosenVoters, second);
    isPossible = isPossible && HAS(chosenVoters, ID(c)) && (ID(c) != CLONED || second == c);
    for (i : 0 .. N - 1) {
        member = (i == CLONED -> second : i);
        isPossible = isPossible && (!HAS(chosenVoters, i) ||
            (COUNTS(member) && (member == c || (MAY_DELIVER(member, c) && MAY_SEND(c)))))
    }
    if
    :: isPossible ->
        printf("%d is elected by voters=%d\n", c, chosenVoters);
        electionCount++;
        leader = c; acknowledgements = BIT(ID(c));
        answers = (cloneDisk == COPY && c != CLONE -> answers : 0);
        cloneDisk = (c == CLONE -> INTACT : cloneDisk)
    :: else
    fi;
    chosenVoters = 0; isCloneChosen = false
}

proctype Link(byte self; byte peer) {
end:
    do
    :: d_step {
        ARE_CONNECTED(self, peer) && KNOWS_CLAIM(self) && !KNOWS_CLAIM(peer) && KEEPS_CLAIM(peer) ->
        printf("%d learns of the claim from %d\n", peer, self);
        knowsClaim = knowsClaim | BIT(peer)
    }
    :: d_step {
        MAY_DELIVER(self, peer) && stage[peer] < stage[self] && MAY_STORE_MEMBERSHIP(peer) ->
        printf("%d adopts stage=%d\n", peer, stage[self]);
        setStage(peer, stage[self])
    }
    :: d_step {
        peer == leader && MAY_DELIVER(self, peer) && MAY_SEND(peer) && stage[self] == stage[peer] && COUNTS(self) ->
        printf("%d acknowledges\n", self);
        acknowledgements = acknowledgements | BIT(ID(self));
        answers = answers | (cloneDisk == STALE && KNOWS_CLAIM(peer) -> BIT(self) | BIT(peer) : 0)
    }
    :: d_step {
        peer == CLONE && cloneDisk == COPY && MAY_DELIVER(self, peer) && !HAS(answers, self) ->
        printf("%d answers the probe\n", self);
#ifndef PROBE_WITHOUT_MEMBERSHIP
        if
        :: stage[self] > stage[CLONE] -> setStage(CLONE, stage[self])
        :: else
        fi;
#endif
        answers = answers | BIT(self)
    }
    od
}

proctype Process(byte self) {
end:
    do
    :: d_step {
        self == leader && IS_RUNNING(self) && MAY_STORE_MEMBERSHIP(self) && stage[self] < FINAL &&
            IS_QUORUM(acknowledgements, SIDES(stage[self])) ->
        printf("%d begins stage=%d\n", self, stage[self] + 1);
        stage[self]++; acknowledgements = BIT(ID(self))
    }
    :: atomic {
        electionCount < ELECTIONS && self != leader && stage[self] == stage[leader] ->
        select(chosenVoters : 1 .. ALL);
        if
        :: isCloneChosen = true
        :: skip
        fi;
        d_step { elect(self) }
    }
    :: d_step {
        restartCount < RESTARTS && !HAS_STORED_TABLE(self) ->
        printf("%d restarts\n", self);
        restartCount++; knowsClaim = knowsClaim & ~BIT(self)
    }
    :: d_step { !HAS_STORED_TABLE(self) -> printf("%d stores its table\n", self); storesClaim = storesClaim | BIT(self) }
    od
}

proctype Clone() {
end:
    do
    :: d_step { cloneDisk == ABSENT -> startClone(COPY, stage[CLONED]) }
    :: d_step { cloneDisk == ABSENT -> startClone(COPY, INITIAL) }
    :: d_step { cloneDisk == ABSENT -> startClone(STALE, INITIAL) }
    :: d_step {
        ((cloneDisk == STALE && IS_QUORUM(answers, SIDES(stage[leader]))) || (cloneDisk == COPY && CLONE_COUNTS)) &&
            stage[CLONE] == stage[leader] && MAY_DELIVER(leader, CLONE) ->
        printf("%d is confirmed\n", CLONE);
        cloneDisk = INTACT; answers = 0
    }
    :: d_step { CLONE_COUNTS && ORIGINAL_COUNTS -> checkQuorums() }
    od
}

init {
    atomic {
        d_step { computeMajorities(); acknowledgements = OLD }
        for (chosenVoters : 0 .. (N + 1) * (N + 1) - 1) {
            if
            :: chosenVoters / (N + 1) == chosenVoters % (N + 1) -> run Process(chosenVoters / (N + 1))
            :: else -> run Link(chosenVoters / (N + 1), chosenVoters % (N + 1))
            fi
        }
        chosenVoters = 0;
        run Clone()
    }
}
