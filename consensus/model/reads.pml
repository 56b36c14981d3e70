/* One read: its index must cover every entry that was committed before it started. Included by restart.pml. */

byte readTerm; /* 0 before the read starts */
byte roundAnswers;
short committedBeforeRead;

#define MAY_START_READ(l) (role[l] == LEADER && readTerm == 0)
inline startRead(l) {
    printf("%d starts a read\n", l);
    readTerm = term[l]; roundAnswers = BIT(l); committedBeforeRead = ALL_COMMITTED
}

#ifdef ANY_REPLICA_CONFIRMS_READS
#define MAY_CONFIRM_READ(p) true
#else
#define MAY_CONFIRM_READ(p) IS_VOTING(p)
#endif
#define MAY_ANSWER_ROUND(l, p) (role[l] == LEADER && term[l] == readTerm && term[p] <= term[l] && MAY_CONFIRM_READ(p))
inline answerRound(l, p) {
    printf("%d answers the read round of %d\n", p, l);
    observeTerm(p, term[l]);
    leaveRole(p);
    roundAnswers = roundAnswers | BIT(p);
    /* The read index is the leader's commit index, once that is in its own term. */
    assert(COUNT(roundAnswers) < QUORUM || committedLog[readTerm] == 0
        || CONTAINS(committedLog[readTerm], committedBeforeRead))
}
