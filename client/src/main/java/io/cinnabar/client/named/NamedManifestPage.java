package io.cinnabar.client.named;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Bookings of one departure in order of id, with only their lines on it. The last page has no {@code nextCursor}. */
public record NamedManifestPage(
        List<NamedBooking> bookings, @Nullable String nextCursor) {}
