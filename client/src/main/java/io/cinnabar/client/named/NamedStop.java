package io.cinnabar.client.named;

import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** One end of a range. {@code time} is the departure time at its start and the arrival time at its end, if known. */
public record NamedStop(String code, String name, @Nullable Instant time) {}
