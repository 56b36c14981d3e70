package io.cinnabar.protocol.inventory;

import java.util.List;

/** Seats to sell on one departure, from stop index {@code fromStop} to the later {@code toStop}. */
public sealed interface LineRequest {
    /** Set in the first byte of an encoded line, whose other bits are the index of its declared key. */
    int BEST_AVAILABLE_FLAG = 0x80;

    /** Set in the first byte of an encoded line that has a definition hash. */
    int DEFINITION_HASH_FLAG = 0x40;

    /** Set in the first byte of an encoded line that has options. */
    int OPTIONS_FLAG = 0x20;

    DepartureId departure();

    int fromStop();

    int toStop();

    int seatCount();

    SaleOptions options();

    /** Returns the {@link DepartureDefinition#computeHash hash} of the definition that the indexes refer to, or 0. */
    int definitionHash();

    /** Exactly these distinct seats. Declares only their coaches. */
    record NamedSeats(
            DepartureId departure, int fromStop, int toStop, List<Seat> seats, int definitionHash, SaleOptions options)
            implements LineRequest {
        public NamedSeats {
            options.checkNamedSeats();
            Limits.checkStops(fromStop, toStop);
            Limits.checkRange("seat count", seats.size(), 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
            seats = List.copyOf(seats);
            for (int index = 1; index < seats.size(); index++) {
                if (seats.indexOf(seats.get(index)) < index) {
                    throw new IllegalArgumentException("seats contains %s twice".formatted(seats.get(index)));
                }
            }
        }

        public NamedSeats(DepartureId departure, int fromStop, int toStop, List<Seat> seats, int definitionHash) {
            this(departure, fromStop, toStop, seats, definitionHash, SaleOptions.NONE);
        }

        public NamedSeats(DepartureId departure, int fromStop, int toStop, List<Seat> seats) {
            this(departure, fromStop, toStop, seats, DepartureDefinition.ANY_HASH);
        }

        @Override
        public int seatCount() {
            return seats.size();
        }
    }

    /** Any {@code seatCount} seats of a class, together where possible. Declares every coach. */
    record BestAvailable(
            DepartureId departure,
            int fromStop,
            int toStop,
            int classIndex,
            int seatCount,
            int definitionHash,
            SaleOptions options)
            implements LineRequest {
        public BestAvailable {
            Limits.checkStops(fromStop, toStop);
            Limits.checkRange("classIndex", classIndex, 0, Limits.MAX_COACHES - 1);
            Limits.checkRange("seatCount", seatCount, 1, Limits.MAX_BOOKED_SEATS_PER_DEPARTURE);
        }

        public BestAvailable(
                DepartureId departure, int fromStop, int toStop, int classIndex, int seatCount, int definitionHash) {
            this(departure, fromStop, toStop, classIndex, seatCount, definitionHash, SaleOptions.NONE);
        }

        public BestAvailable(DepartureId departure, int fromStop, int toStop, int classIndex, int seatCount) {
            this(departure, fromStop, toStop, classIndex, seatCount, DepartureDefinition.ANY_HASH);
        }
    }
}
