package io.cinnabar.client.named;

import static java.util.Objects.requireNonNullElse;

import io.cinnabar.protocol.inventory.BookingReference;
import io.cinnabar.protocol.inventory.BookingStatus;
import io.cinnabar.protocol.inventory.DescribedReceipt;
import io.cinnabar.protocol.inventory.Receipt;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A booking after an accepted command; see {@link Receipt}. Only a hold has an {@code expiryTime}. */
public record NamedReceipt(
        String id,
        String reference,
        BookingStatus status,
        int version,
        @Nullable Instant expiryTime,
        List<NamedLine> addedLines) {
    /** {@code requestedReference} is reported if the booking no longer exists. */
    static NamedReceipt from(
            DescribedReceipt receipt, BookingReference requestedReference, List<NamedLineRequest> requestedLines) {
        List<NamedLine> lines = new ArrayList<>(requestedLines.size());
        for (DescribedReceipt.Line line : receipt.addedLines()) {
            // An exchange can split a line; see NamedExchange.completeLines.
            NamedLineRequest requested = requestedLines.get(lines.size() % requestedLines.size());
            lines.add(NamedLine.from(requested.train(), requested.date(), line).withTerms(line.terms()));
        }
        BookingReference reference = requireNonNullElse(receipt.reference(), requestedReference);
        return new NamedReceipt(
                reference.id().toString(),
                reference.toString(),
                receipt.status(),
                receipt.version(),
                Definitions.toExpiryTime(receipt.status(), receipt.expiryTime()),
                List.copyOf(lines));
    }
}
