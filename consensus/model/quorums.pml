/*
 * Sets of replicas and the quorums of a membership. Included by membership.pml and membership-fence.pml.
 *
 * OLD, NEW and NEXT are successive sets of voters, as bit masks of replicas. A membership is a set of these sides: one,
 * or two while it is joint. A replica of a later side is a learner.
 */
#ifndef OLD
#define OLD 7
#endif
#ifndef NEW
#define NEW 11
#endif
#ifndef NEXT
#define NEXT 0 /* no second change */
#endif

#define OLD_SIDE 1
#define NEW_SIDE 2
#define NEXT_SIDE 4

#define ALL (OLD | NEW | NEXT)
#if ALL < 16
#define N 4
#else
#define N 5
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define CONTAINS(set, subset) (((subset) & ~(set)) == 0)

#define VOTERS(sides) (HAS(sides, 0) * OLD | HAS(sides, 1) * NEW | HAS(sides, 2) * NEXT)
#define IS_JOINT(sides) (((sides) & ((sides) >> 1)) != 0)
#define OUTGOING_SIDE(sides) ((sides) & ~((sides) << 1))
#define INCOMING_SIDE(sides) ((sides) & ~((sides) >> 1))

/* By set of replicas, the sides of which it holds a majority. Constant after computeMajorities(). */
hidden byte majorities[32];
hidden int replicaSet;
#define IS_QUORUM(set, sides) CONTAINS(majorities[set], sides)
#define IS_MAJORITY(set, voters) (2 * COUNT((set) & (voters)) > COUNT(voters))

inline computeMajorities() {
    for (replicaSet : 0 .. 31) {
        majorities[replicaSet] = IS_MAJORITY(replicaSet, OLD) * OLD_SIDE | IS_MAJORITY(replicaSet, NEW) * NEW_SIDE |
            IS_MAJORITY(replicaSet, NEXT) * NEXT_SIDE
    }
}
