package io.cinnabar.cli.inventory;

import io.cinnabar.cli.support.DateConverter;
import io.cinnabar.client.named.NamedSeat;
import io.cinnabar.protocol.inventory.BookingId;
import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.DepartureId;
import io.cinnabar.protocol.inventory.LineSeat;
import java.time.LocalDate;
import java.util.function.Supplier;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parsers of the arguments that name a departure, a booking or a seat. */
final class Converters {
    static final String DEPARTURE_LABEL = "TRAIN@DATE";
    static final String BOOKING_DESCRIPTION = "A booking reference, or ID:TRAIN@DATE.";

    private Converters() {}

    static final class ToDeparture implements ITypeConverter<DepartureId> {
        @Override
        public DepartureId convert(String text) {
            int separatorIndex = text.lastIndexOf('@');
            if (separatorIndex <= 0) {
                throw new TypeConversionException(
                        "'%s' is not of the form TRAIN@DATE, such as 14@2026-03-08".formatted(text));
            }
            LocalDate date = new DateConverter().convert(text.substring(separatorIndex + 1));
            return parse(() -> new DepartureId(text.substring(0, separatorIndex), date));
        }
    }

    static final class ToReference implements ITypeConverter<BookingReference> {
        @Override
        public BookingReference convert(String text) {
            int separatorIndex = text.indexOf(':');
            if (separatorIndex < 0 && !text.startsWith("R")) {
                throw new TypeConversionException(
                        "'%s' is neither a booking reference nor ID:TRAIN@DATE".formatted(text));
            }
            return parse(() -> separatorIndex < 0
                    ? BookingReference.parse(text)
                    : new BookingReference(
                            BookingId.parse(text.substring(0, separatorIndex)),
                            new ToDeparture().convert(text.substring(separatorIndex + 1))));
        }
    }

    static final class ToBookingId implements ITypeConverter<BookingId> {
        @Override
        public BookingId convert(String text) {
            return parse(() -> BookingId.parse(text));
        }
    }

    static final class ToSeat implements ITypeConverter<NamedSeat> {
        @Override
        public NamedSeat convert(String text) {
            return parse(() -> NamedSeat.parse(text));
        }
    }

    static final class ToLineSeat implements ITypeConverter<LineSeat> {
        @Override
        public LineSeat convert(String text) {
            if (text.matches("[0-9]{1,2}:-")) {
                return parse(() -> new LineSeat(Integer.parseInt(text.substring(0, text.length() - 2))));
            }
            if (!text.matches("[0-9]{1,2}:.+")) {
                throw new TypeConversionException(
                        "'%s' is not of the form LINE:COACH/SEAT, such as 0:2/14".formatted(text));
            }
            String[] parts = text.split(":", 2);
            NamedSeat seat = new ToSeat().convert(parts[1]);
            return parse(() -> new LineSeat(Integer.parseInt(parts[0]), seat.coach(), seat.seat()));
        }
    }

    private static <T> T parse(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (IllegalArgumentException e) {
            throw new TypeConversionException(e.getMessage());
        }
    }
}
