/*
 * The disk of a replica on which force-vote has run, a block-level image of it, and the other N - 1 replicas.
 * package-info.java states the rules under "A forced disk". Two properties are checked:
 *
 *  - The image does not count as forced if a peer that answers it had answered a run that the image lacks the start of,
 *    or had learned that the force has ended.
 *  - A disk that was never replaced keeps its force, whatever crashes and however the records spread.
 *
 * A replica's record of the force is NONE, the id of the force's first start, or ENDED. An image that escapes these
 * rules is a hidden rollback in restart.pml.
 */
#ifndef N
#define N 3
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#define PEERS (N - 1)
#define NONE 0
#define ENDED 255
#define MERGE(a, b) ((a) == NONE || (a) == (b) -> (b) : ((b) == NONE -> (a) : ENDED))

mtype = { FORCED, INTACT, STALE };

mtype disk = FORCED;
byte own, ownStored, image;
bit isRunning;
byte known[PEERS], stored[PEERS];

/* History and bounds, which no rule reads. */
byte answeredStart[PEERS]; /* the first start that the peer has answered */
bit hasSeenEnd[PEERS];
bit isReplaced;
byte startCount, restartCount;

#ifdef ANNOUNCE_BEFORE_STORE
#define MAY_SEND true
#else
#define MAY_SEND (own == ownStored)
#endif
#ifdef ANSWER_BEFORE_STORE
#define MAY_ANSWER(peer) true
#else
#define MAY_ANSWER(peer) (known[peer] == stored[peer])
#endif

init {
    byte peer;
    do
    :: atomic {
        select (peer : 0 .. PEERS - 1);
        if
        :: !isRunning ->
            printf("0 starts\n");
            isRunning = 1;
            startCount++;
            own = (ownStored == NONE -> startCount : ownStored)
        :: isRunning && own != ownStored -> ownStored = own
        :: isRunning && disk == FORCED && restartCount < RESTARTS ->
            printf("0 crashes\n");
            restartCount++;
            isRunning = 0
        :: disk == FORCED && !isReplaced && image != ownStored ->
            printf("0 is imaged\n");
            image = ownStored
        :: restartCount < RESTARTS ->
            printf("0 is replaced by the image\n");
            restartCount++;
            isReplaced = 1; isRunning = 0; disk = FORCED; ownStored = image
        :: isRunning && MAY_SEND ->
            printf("%d receives the record\n", peer + 1);
#ifdef START_NOT_RECORDED
            known[peer] = (own == ENDED -> ENDED : known[peer])
#else
            known[peer] = MERGE(known[peer], own)
#endif
        :: isRunning && MAY_SEND && disk == FORCED && MAY_ANSWER(peer) ->
#ifndef START_NOT_RECORDED
            known[peer] = MERGE(known[peer], own);
#endif
            if
            :: MAY_ANSWER(peer) ->
                printf("%d answers the probe\n", peer + 1);
                own = MERGE(own, known[peer]);
                disk = (own == ENDED -> STALE : FORCED);
                assert(disk == FORCED || isReplaced);
                assert(disk == STALE || (!hasSeenEnd[peer] && (answeredStart[peer] == NONE || answeredStart[peer] == own)));
                answeredStart[peer] = (answeredStart[peer] == NONE -> own : answeredStart[peer])
            :: else
            fi
        :: isRunning && MAY_SEND && disk == FORCED ->
            printf("0 is confirmed\n");
            disk = INTACT;
#ifndef END_NOT_RECORDED
            own = ENDED; ownStored = ENDED
#endif
        :: isRunning && disk == INTACT ->
            printf("%d stores the record of the confirmed replica\n", peer + 1);
            known[peer] = MERGE(known[peer], own); stored[peer] = known[peer]; hasSeenEnd[peer] = 1
        :: stored[peer] != known[peer] -> stored[peer] = known[peer]
        :: stored[peer] != known[peer] && restartCount < RESTARTS ->
            printf("%d restarts\n", peer + 1);
            restartCount++;
            known[peer] = stored[peer]
        :: MAY_ANSWER(peer) -> known[(peer + 1) % PEERS] = MERGE(known[(peer + 1) % PEERS], known[peer])
        fi;
        peer = 0
    }
    od
}
