/*
 * Successive disks of one replica, and the other N - 1 replicas. The operator forces any disk, moves it aside and returns
 * it. package-info.java states the rules under "A forced disk", and force.pml checks images with a second start id and
 * the order of stores and messages. Here a message carries only what is durable. Three properties are checked:
 *
 *  - A forced disk is stale if an answering peer has witnessed that another disk counted after it had learned of the force.
 *    Without WRONG_CLOCK the other disk need not have learned of it, unless the forced disk has counted since, for
 *    lack of such an answer. That is a hidden rollback in restart.pml.
 *  - A forced disk that no other disk has followed counts, if the clock is right.
 *  - It counts with any clock if it was forced after all peers had answered it.
 */
#ifndef N
#define N 3
#endif
#ifndef FORCES
#define FORCES 2
#endif
#ifndef COUNTERS
#define COUNTERS 2
#endif
#ifndef RESTARTS
#define RESTARTS 3
#endif
#define PEERS (N - 1)
#define ALL_PEERS ((1 << PEERS) - 1)
#define DISKS 2
#define NONE 255
#define BIT(force) (1 << (force))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

mtype = { STALE, FORCED, INTACT };

/* `started` and `ended` are the force records, with one bit for each force. */
typedef Disk { mtype state = STALE; byte force, time, started, ended; bit isFollowed, hasHeardAll, isRepeated };
typedef Peer { byte counter, time, started, ended, outdated, outdatedKnown };
Disk disks[DISKS];
Peer peers[PEERS];
byte current = NONE, expectedTime, answered, clock;
#define OWN disks[current]

/* History and bounds. `outdated` has the forces that preceded the last counter, and `outdatedKnown` those that its disk knew. */
byte forceCount, counterCount, restartCount, outdated, outdatedKnown;
bit hasCounter;

inline advanceClock() {
#ifdef WRONG_CLOCK
    select (clock : 1 .. 3)
#else
    clock = clock + 2
#endif
}

inline exchangeRecords(peer) {
    OWN.started = OWN.started | peers[peer].started; peers[peer].started = OWN.started;
    OWN.ended = OWN.ended | peers[peer].ended; peers[peer].ended = OWN.ended;
    OWN.state = (OWN.state == FORCED && (OWN.ended & BIT(OWN.force)) -> STALE : OWN.state)
}

init {
    byte peer, disk, ownForce;
    do
    :: atomic {
        select (peer : 0 .. PEERS - 1);
        select (disk : 0 .. DISKS - 1);
        if
        :: current == NONE && forceCount < FORCES ->
            printf("0 forces disk %d\n", disk);
            advanceClock();
            disks[disk].ended = disks[disk].ended | (disks[disk].state == FORCED -> BIT(disks[disk].force) : 0);
            disks[disk].state = FORCED; disks[disk].force = forceCount; forceCount++;
#ifdef FORCE_FORGETS_TIME
            disks[disk].time = clock;
#else
            disks[disk].time = MAX(disks[disk].time, clock);
#endif
            disks[disk].isFollowed = 0; disks[disk].isRepeated = disks[disk].hasHeardAll
        :: current == NONE && restartCount < RESTARTS ->
            printf("0 starts with disk %d\n", disk);
            restartCount++;
            current = disk; expectedTime = OWN.time;
            disks[1 - disk].isFollowed = 1; disks[1 - disk].hasHeardAll = 0;
            OWN.started = OWN.started | (OWN.state == FORCED -> BIT(OWN.force) : 0)
        :: current != NONE ->
            printf("0 stops\n");
            current = NONE; answered = 0; expectedTime = 0; hasCounter = 0; outdated = 0; outdatedKnown = 0
        :: current != NONE && !(answered & BIT(peer)) ->
            printf("%d answers the probe\n", peer + 1);
            ownForce = (OWN.state == FORCED -> BIT(OWN.force) : 0);
            exchangeRecords(peer);
            answered = answered | BIT(peer);
#ifndef TIME_IGNORED
            OWN.state = (OWN.state == FORCED && peers[peer].time > expectedTime -> STALE : OWN.state);
#endif
            OWN.time = MAX(OWN.time, peers[peer].time);
            OWN.hasHeardAll = (answered == ALL_PEERS && OWN.state == STALE);
            assert(OWN.state == STALE || !(peers[peer].outdatedKnown & ownForce));
            assert(ownForce == 0 || OWN.state == FORCED || OWN.isFollowed || !OWN.isRepeated);
#ifndef WRONG_CLOCK
            assert(OWN.state == STALE || !(peers[peer].outdated & ownForce));
            assert(ownForce == 0 || OWN.state == FORCED || OWN.isFollowed);
#endif
        :: current != NONE && answered != 0 && counterCount < COUNTERS ->
            if
            :: OWN.state == FORCED -> printf("0 counts as forced\n")
            :: printf("0 has caught up\n"); OWN.state = INTACT
            fi;
            counterCount++; hasCounter = 1; OWN.hasHeardAll = 0; OWN.isRepeated = 0;
            advanceClock();
            ownForce = (OWN.state == FORCED -> BIT(OWN.force) : 0);
            OWN.time = (OWN.state == FORCED -> MAX(OWN.time + 1, clock) : clock);
#ifdef ONLY_OWN_FORCE_ENDS
            OWN.ended = OWN.ended | (OWN.state == INTACT -> BIT(OWN.force) & OWN.started : 0);
#else
            OWN.ended = OWN.ended | (OWN.started & ~ownForce);
#endif
            for (peer : 0 .. PEERS - 1) { peers[peer].outdated = peers[peer].outdated & ~ownForce };
            outdated = (BIT(forceCount) - 1) & ~ownForce; outdatedKnown = OWN.started & ~ownForce
        :: current != NONE && hasCounter && (answered & BIT(peer)) && peers[peer].counter < counterCount ->
            printf("%d witnesses the counter\n", peer + 1);
            exchangeRecords(peer);
            peers[peer].counter = counterCount; peers[peer].time = OWN.time;
            peers[peer].outdated = peers[peer].outdated | outdated;
            peers[peer].outdatedKnown = peers[peer].outdatedKnown | outdatedKnown
        :: peers[(peer + 1) % PEERS].started = peers[(peer + 1) % PEERS].started | peers[peer].started;
            peers[(peer + 1) % PEERS].ended = peers[(peer + 1) % PEERS].ended | peers[peer].ended
        fi;
        peer = 0; disk = 0; ownForce = 0
    }
    od
}
